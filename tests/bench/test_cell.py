"""A cell's scenes, their figures, the check of each bill, and slowed time."""

import os
import subprocess
import sys
import time
from collections import Counter
from importlib.util import find_spec
from random import Random

import pytest

from ringserve.proof.bench import scenes
from ringserve.proof.bench.hosts import SLOWED
from ringserve.proof.bench.record import UNFINISHED, Crowd
from ringserve.proof.bench.score import of_scene
from ringserve.proof.bench.shape import place
from ringserve.proof.bench.traffic import crowded
from ringserve.proof.bench.verify import wrong_bills
from tests.bench.records import request
from tests.bench.sizes import SMALL

RINGS = place([(8,) * 12] * 30, 2)
BILL = {"id": "a", "result": "completed", "rows": 310}
BILL |= {"prompt_tokens": 400, "cached_tokens": 100, "completion_tokens": 11}


def strikes(*names):
    return list(scenes.strikes(names, 45, RINGS, 30, Random(1)))


def test_scenes_follow_each_other_and_strike_other_rings():
    host, head = strikes("lose-host", "lose-head")
    assert (host.at_s, host.node[-2:], head.at_s, head.node[-2:]) == (45, "h3", 60, "h0")
    assert host.node[:-2] != head.node[:-2]
    kinds = Counter(each.kind for each in strikes("lose-tenth"))
    assert kinds == {"reload": 1, "lose": 3, "lose-gateway": 2, "lose-loader": 1}


def test_a_fifth_of_the_rings_pause_for_three_tenths_of_each_second():
    stops = Counter((each.node, int(each.at_s), int(each.at_s + 0.3)) for each in strikes("sick"))
    assert len(stops) == 6 * 50 and all(first == last for _, first, last in stops)


def test_a_crowd_multiplies_the_arrivals_of_its_own_span_alone():
    arrivals = crowded((n / 100 for n in range(1000)), [Crowd(1, 2, 3), Crowd(3, 4, 2)])
    counts = Counter(map(int, arrivals))
    assert [counts[second] for second in range(5)] == pytest.approx([100, 300, 100, 200, 100], 0.02)


def test_a_loss_meets_the_streams_that_moved_and_those_that_stayed_silent():
    running = {"due": 98, "end": 110, "last": 110, "longest_gap_from": 100}
    requests = [
        request(**running),
        request(**running, moved_at=101, longest_gap_s=1),
        request(**running, moved_at=103, longest_gap_s=3),
        request(**running | {"last": 100}, error=UNFINISHED),
        request(**running, moved_at=112, longest_gap_s=12, resumes=1),
        request(**running, longest_gap_s=10, resumes=1),
    ]
    figures = of_scene(requests, 100, scenes.SCENES["lose-host"], 1)
    assert (figures["met"], figures["hidden_share"]) == (3, 1 / 3)
    assert (figures["lost_both"], figures["lost_both_gap_ms"]["max"]) == (1, 12_000)


def test_recovery_counts_from_the_end_of_its_cause():
    requests = [request(due, wait=5 if due < 140 else 1) for due in range(100, 175)]
    assert of_scene(requests, 100, scenes.SCENES["crowd"], 1)["back_s"] == 10


@pytest.mark.parametrize("name", BILL)
def test_any_error_in_a_bill_is_found(name):
    answered = [request(completion="a")]
    assert not list(wrong_bills([BILL], answered))
    assert list(wrong_bills([BILL | {name: BILL[name] * 2}], answered))
    assert list(wrong_bills([BILL, BILL | {"id": "b"}], answered))


def test_every_kind_of_wait_lasts_as_long_as_the_slowed_clock_says():
    program = """if True:
        import asyncio, select, threading, time, uvloop
        for wait in (
            time.sleep,
            threading.Event().wait,
            lambda s: select.select([], [], [], s),
            lambda s: select.poll().poll(1000 * s),
            select.epoll().poll,
            lambda s: uvloop.run(asyncio.sleep(s)),
        ):
            began = time.monotonic()
            wait(0.05)
            assert time.monotonic() - began > 0.048, wait
    """
    variables = {"LD_PRELOAD": find_spec("ringserve.proof.bench._slowed").origin}
    variables[SLOWED] = f"10 {time.monotonic_ns()} {time.time_ns()}"
    began = time.monotonic()
    subprocess.run([sys.executable, "-c", program], env=os.environ | variables, check=True)
    assert time.monotonic() - began > 6 * 0.48


@pytest.mark.slow
def test_a_slowed_cell_loses_a_host_and_no_stream_or_bill(bench):
    size = "--rings", 2, "--rate", 100, "--tail", 1, "--seed", 1, "--batch-ms", 8, "--row-us", 40
    figures = bench("cell", *SMALL, *size, "--warm", 5, "--slowed", 2, "--scene", "lose-host")
    [scene] = figures["scenes"]
    assert scene["met"] > scene["lost"] == 0
    assert figures["usage"] == {"complete": True, "wrong": []}


@pytest.mark.slow
def test_light_rings_play_a_scene():
    argv = [
        "-m",
        "bench.light_cell",
        "--rings",
        "2",
        "--rate",
        "200",
        "--warm",
        "8",
        "--shards",
        "2",
        "lose-host+length_s=5",
    ]
    said = subprocess.check_output([sys.executable, *argv], text=True)
    assert "streams, 0 lost" in said and "streams met" in said
