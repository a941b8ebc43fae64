"""The fleet's verdicts pass a sound run, and fail each flaw by name."""

import pytest
from msgspec.structs import astuple, replace

from bench.fleet import records
from bench.fleet.clients import Checker, condensed
from bench.fleet.records import Check, Records, Second, Sent
from bench.fleet.verdicts import Scene, judge_answers, judge_scene, judge_usage
from ringserve.backends.stand_in import write_model
from ringserve.proof.bench.traffic import request_body
from ringserve.proof.history import Chunk, Exchange
from ringserve.proof.oracle import Oracle

SWITCH_S = 100
REFUSED = {"status": 429, "error": "overloaded", "tokens": 0, "generation": None}


def run(spoiled=(), **flaw):
    """A request a second for 1,000 s, each open for 10 s. Those due at `spoiled` have the flaw."""
    requests = []
    for due in range(1000):
        sent = Sent(due, due + 10, 0, 0, 50, 100, 200, None, 1 + (due >= SWITCH_S), 16, 100)
        sent = replace(sent, first=due + 0.5, last=due + 10, longest_gap_s=0.125)
        requests.append(replace(sent, **flaw) if due in spoiled else sent)
    checks = [(Check(1, "a", ""), SWITCH_S), (Check(2, "b", ""), 1000 - SWITCH_S)]
    return Records([(0, 1)], requests, checks, [Second(at, 0.5, 0.01) for at in range(1000)])


@pytest.mark.parametrize(
    ("kind", "spoiled", "flaw", "failures"),
    [
        ("steady", range(50, 57), REFUSED, []),
        ("steady", range(50, 59), REFUSED, ["under 99% good"]),
        ("steady", range(800, 830), REFUSED, []),
        ("reload", range(50, 53), {"longest_gap_s": 3}, []),
        ("reload", range(826, 830), {"longest_gap_s": 3}, ["its worst minute was under 95% good"]),
        ("reload", range(1000), {"generation": 1}, ["the new generation never answered"]),
        ("faults", range(200, 280), REFUSED, []),
        ("faults", range(200, 290), REFUSED, ["under 90% good"]),
        ("faults", [15], {"error": "broken"}, ["streams were lost"]),
        ("rollback", [], {}, []),
        ("rollback", [101], {"generation": 1}, ["the rejected weights took new requests"]),
        ("rollback", [990], {"generation": 1}, ["the rejected weights took new requests"]),
        ("rollback", range(100), {"generation": 2}, ["the rejected generation never served"]),
    ],
)
def test_a_scene_fails_just_past_its_target(kind, spoiled, flaw, failures):
    scene = Scene(kind, 20, 800, 2, "b", struck=200, rejected=1)
    assert judge_scene(scene, run(spoiled, **flaw))["failures"] == failures


def test_a_scene_needs_its_sessions_all_through_from_clients_that_kept_up():
    scene = Scene("steady", 20, 800, 2, "b", sessions=9)
    figures = judge_scene(scene, run())
    assert (figures["sessions"], figures["tokens_per_s"]) == pytest.approx((10, 100))
    assert judge_scene(replace(scene, sessions=11), run())["failures"] == ["under 11 sessions"]
    longer = replace(scene, end=1030)
    assert judge_scene(longer, run())["failures"] == ["the load did not last through it"]
    late = replace(run(), seconds=[Second(30, 1, 0.5)])
    assert judge_scene(scene, late)["failures"] == ["the clients were a bottleneck"]


@pytest.mark.parametrize(
    ("change", "failures"),
    [
        ({}, []),
        ({"checks": [(Check(1, "", "it differs"), 1000)]}, ["answers are wrong"]),
        ({"checks": [(Check(2, "a", ""), 1000)]}, ["answers are wrong"]),
        ({"checks": [(Check(3, "a", ""), 1000)]}, ["answers are wrong"]),
        ({"checks": [(Check(1, "a", ""), 999)]}, ["not every answer was checked"]),
        ({"shards": [(0, 2)]}, ["a shard is missing or given twice"]),
        ({"shards": [(0, 2), (0, 2)]}, ["a shard is missing or given twice"]),
    ],
)
def test_every_answer_must_be_that_of_its_generation(change, failures):
    assert judge_answers(replace(run(), **change), {1: "a", 2: "b"})["failures"] == failures


def test_the_checker_names_the_weights_of_an_answer_or_finds_it_wrong(tmp_path):
    folders = [tmp_path / "a", tmp_path / "b"]
    body = request_body("m", [{"role": "user", "content": "hello"}], 3)
    for seed, folder in enumerate(folders):
        write_model(folder, layers=2, seed=seed)
    a, b = (Oracle().answer(str(folder), body, 100).text for folder in folders)
    checker = Checker(folders)

    def check(text, first_generation=1):
        chunks = [Chunk(0, letter, 1, "id") for letter in text]
        chunks[0] = replace(chunks[0], generation=first_generation)
        chunks.append(Chunk(0, "", 1, "id", "length", (3, 0, 3)))
        return checker.check(condensed(Exchange(0, 1, "", body, "complete", tuple(chunks), 200, 1)))

    assert check(b[:-1] + "!").wrong
    assert check(b, first_generation=2).wrong
    assert check(b) == Check(1, "b", "")
    assert check(a).wrong


@pytest.mark.parametrize(
    ("more", "gaps", "abandoned", "passes"),
    [
        (0, [], False, True),
        (-1, [], False, False),
        (-1, ["a host is lost"], False, True),
        (1, ["a host is lost"], False, False),
        (100, [], True, True),
        (101, [], True, False),
    ],
)
def test_usage_equals_the_records_or_names_its_gaps(more, gaps, abandoned, passes):
    line = {"generation": 1, "completed": 2, "prompt_tokens": 100, "cached_tokens": 32}
    report = {"generations": [line | {"completion_tokens": 200 + more}], "accepted_gaps": []}
    requests = run().requests[:2] + abandoned * [Sent(0, 1, 0, 0, 50, 100, 0, "unreachable")]
    verdict = judge_usage(report | {"gaps": gaps}, Records(requests=requests))
    assert (verdict["equal"], not verdict["failures"]) == (not more, passes)


def test_records_that_were_cut_short_keep_every_whole_line_through_a_pack(tmp_path):
    line = b'[1800000000.5,1800000003,0,0,50,9,429,"overloaded",null,null,'
    line += b'0,0,0,0,0,0,null,1,0,"g","r7",0,true]'
    (tmp_path / "requests-0.jsonl").write_bytes(line + b"\n" + line[:30])
    parts = [records.collect(tmp_path), run(), Records()]
    joined = records.unpack([records.pack(part) for part in parts])
    assert (len(joined.requests), joined.checks) == (1001, run().checks)
    for got, sent in zip(joined.requests, parts[0].requests + parts[1].requests, strict=True):
        assert astuple(got) == pytest.approx(astuple(sent), abs=1e-4)


def test_flex_work_is_counted_apart_and_misses_no_target():
    slow = run(range(100, 300, 2), flex=True, longest_gap_s=30)
    figures = judge_scene(Scene("steady", 20, 820, 2, "b"), slow)
    assert (figures["good_share"], figures["failures"]) == (1, [])
    assert figures["flex"]["tokens_per_s"] == pytest.approx(100 * 100 / 800)
