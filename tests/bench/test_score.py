"""Which requests count as good, and how records add up."""

import pytest

from ringserve.proof.bench.record import UNFINISHED, Load, Record, Traffic, merge
from ringserve.proof.bench.report import summary
from ringserve.proof.bench.score import miss, score
from ringserve.system.errors import RingserveError
from tests.bench.records import request


def record(requests, shard=0, shard_count=1, seed=1, workload="chat", **cluster):
    traffic = Traffic(seed, warm_s=90, window_s=120, tail_s=240, rate=100)
    return Record(workload, traffic, 0, [shard], shard_count, [Load(requests)], 1, [], cluster)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({}, None),
        ({"wait": 2.099}, None),
        ({"wait": 2.101}, "first token"),
        ({"wait": 9.99, "prompt_tokens": 32_000}, None),
        ({"gap": 0.199}, None),
        ({"gap": 0.201}, "mean gap"),
        ({"longest_gap_s": 1.99}, None),
        ({"longest_gap_s": 2.01}, "longest gap"),
        ({"status": 429, "error": "overloaded", "tokens": 0}, "refused"),
        ({"error": "cut"}, "error"),
        ({"error": UNFINISHED}, UNFINISHED),
    ],
)
def test_each_limit_makes_a_miss(changes, cause):
    assert miss(request(**changes)) == cause


def test_only_the_window_is_scored_but_a_failure_counts_whenever_it_came():
    outside = [request(89.9, error="broken"), request(210, wait=50)]
    figures = score(record([request(90), request(209.9, wait=5), *outside]))
    assert (figures["requests"], figures["good_share"], figures["failed"]) == (2, 0.5, 1)
    assert figures["offered_tokens_per_s"] == pytest.approx(22 / 120)
    assert figures["cached_share"] == 0.25


def test_a_bad_spell_and_starved_long_prompts_show():
    requests = [request(due, wait=9 if 150 <= due < 155 else 1) for due in range(90, 210)]
    figures = score(record([*requests, request(100, wait=20, prompt_tokens=5000)]))
    assert figures["good_share"] > 0.95
    assert figures["worst_10_s"] == {"good_share": 0.5, "from_s": 145}
    assert figures["by_prompt_tokens"][4096]["misses"] == {"first token": 1}


def test_a_whole_reload_judges_an_answer_that_still_runs_by_what_it_has_delivered():
    running = request(200, error=UNFINISHED)
    silent = request(200, error=UNFINISHED, end=240)
    waiting = request(200, error=UNFINISHED, end=240, tokens=0)
    reload = {"at_s": 90, "took_s": 90, "generation": 2, "whole": True}
    requests = [request(75, wait=9), request(100), running, silent, waiting]
    figures = score(record(requests, reload=reload))
    assert (figures["requests"], figures["misses"]) == (4, {"longest gap": 1, "first token": 1})
    assert (figures["first_120_s"]["requests"], figures["first_120_s"]["good_share"]) == (2, 0.5)


def test_an_overloads_goodput_counts_the_answers_that_are_still_on_target_at_its_end():
    requests = [request(200, error=UNFINISHED), request(200, error=UNFINISHED, end=240)]
    figures = score(record(requests, workload="overload"))
    assert figures["good_tokens_per_s"] == pytest.approx(11 / 120)
    assert "good_tokens_per_s=" in summary(figures).splitlines()[-1]


FAULT = {"at_s": 110, "kind": "kill-host", "victims": ["h"]}


def test_trouble_lasts_until_every_later_five_seconds_are_good():
    def trouble(*bad):
        requests = [request(due, wait=9 if due in bad else 1) for due in range(90, 210)]
        fault = score(record(requests, workload="fault", fault=FAULT))["fault"]
        return fault["trouble_s"], fault["recovered"]

    assert trouble(100) == (0, True)
    assert trouble(110, 114) == (5, True)
    assert trouble(110, 141) == (35, True)
    assert trouble(209) == (100, False)


def test_a_kill_is_judged_by_the_streams_that_it_interrupted():
    stalled = request(108.5, longest_gap_from=110.1, longest_gap_s=7, end=130)
    requests = [stalled, request(108.5), request(108.5, error="broken"), request(150)]
    figures = score(record(requests, workload="failover", fault=FAULT))
    kill = figures["fault"]
    assert (kill["streaming"], kill["interrupted"], kill["lost"]) == (3, 1, 1)
    assert kill["first_resumed_after_s"] == pytest.approx(7.1)
    assert "fault.longest_gap_ms.p99=7000" in summary(figures).splitlines()[-1]


def test_a_stream_that_never_resumed_has_the_longest_gap():
    stuck = request(108.5, error=UNFINISHED, end=140.5)
    fault = score(record([stuck], workload="fault", fault=FAULT))["fault"]
    assert fault["longest_gap_ms"]["max"] == pytest.approx(30_000)


def test_a_request_that_the_runs_end_cut_short_is_trouble_only_if_it_was_late():
    def trouble_s(**changes):
        cut_short = request(112, error=UNFINISHED, **changes)
        return score(record([cut_short], workload="fault", fault=FAULT))["fault"]["trouble_s"]

    assert (trouble_s(), trouble_s(tokens=0, end=113), trouble_s(tokens=0, end=120)) == (0, 0, 5)


def test_every_miss_of_a_long_swap_counts_against_one_window():
    requests = [request(due, wait=9 if due > 280 else 1) for due in range(101, 341)]
    reload = {"at_s": 100, "took_s": 230, "generation": 2}
    assert score(record(requests, workload="swap", reload=reload))["swap"]["good_share"] == 0.5


def test_shards_add_up_only_if_they_are_all_of_one_run():
    good, late = record([request()], 0, 2), record([request(wait=5)], 1, 2)
    assert score(merge([late, good]))["good_share"] == 0.5
    for records in ([good], [good, good], [good, record([], 1, 2, seed=2)]):
        with pytest.raises(RingserveError):
            merge(records)
