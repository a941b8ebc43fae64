"""Whatever a running ring has taken advances within the longest silence, or is refused."""

from random import Random

import pytest

from ringserve.backends.reference import Reference
from ringserve.backends.stand_in.weights import write_model
from ringserve.head.room import Room
from tests.head.playing import FIXED, play, small
from tests.head.ring import Pipeline
from tests.schedule.model_ring import ModelRing, Shape, offer

SILENCE_S = 120


def test_a_long_prompt_that_has_started_is_read_in_time_beside_a_crowd():
    ring = Pipeline(4, step_s=0.004, row_s=8e-4)
    for _ in range(100):
        ring.ask(20, 600, options=FIXED)
    ring.run(2)
    long = ring.ask(30_000, 2)
    ring.offer(20, SILENCE_S, 20, 600, options=FIXED)
    ring.run(SILENCE_S)
    assert long.finished


def test_an_idle_slow_ring_reads_a_prompt_for_longer_than_the_longest_silence():
    ring = Pipeline(1, row_s=0.01)
    long = ring.ask(30_000, 2)
    ring.run(330)
    assert long.finished and long.longest_standstill(ring.now) < 10


def test_a_prompt_with_time_to_spare_does_not_stand_still_without_room():
    ring = Pipeline(1, step_s=0.1, row_s=0.01, cache_rows=32_000)
    long = ring.ask(30_000, 2)
    ring.run(250)
    other = ring.ask(3000, 5000, options=FIXED, tenant="b")
    ring.run_dry()
    assert long.finished and other.finished and ring.head.report(True, 0).preempted
    assert long.longest_standstill(ring.now) < SILENCE_S


@pytest.mark.parametrize(("tenant", "rows"), [("t", 20), ("other", 120)])
def test_a_long_prompt_shuts_out_no_short_ones(tenant, rows):
    ring = Pipeline(1, step_s=0.005, row_s=0.0024)
    long = ring.ask(30_000, 5)
    ring.run(3)
    short = ring.offer(1, 60, rows, 5, tenant=tenant)
    ring.run(200)
    assert long.finished
    assert all(each.finished and each.times[0] - each.arrived < 10 for each in short)


def test_two_long_prompts_leave_another_tenant_its_share():
    ring = Pipeline(1, step_s=0.005, row_s=0.0024)
    for tenant in "ac":
        ring.ask(30_000, 5, tenant=tenant)
        ring.run(1.5)
    short = ring.offer(1, 60, 90, 5, tenant="b")
    ring.run(300)
    assert all(each.finished and each.times[0] - each.arrived < 10 for each in short)


@pytest.mark.parametrize(("tenants", "streams"), [("aa", 0), ("aa", 60), ("acde", 0), ("bbb", 0)])
def test_long_prompts_that_are_urgent_get_no_short_ones_refused(tenants, streams):
    ring = Pipeline(1, step_s=0.005, row_s=0.0024)
    for _ in range(streams):
        ring.ask(2, 3000, options=FIXED, tenant="a")
    ring.run(3)
    long = [ring.ask(30_000, 5, tenant=tenant, resumed=True) for tenant in tenants]
    ring.run(3)
    for request in long:
        ring.make_urgent(request)
    short = []
    for _ in range(60):
        short.append(ring.ask(70, 2, tenant="b"))
        ring.run(1)
    ring.run(5)
    assert all(each.finished and each.times[0] - each.arrived < 5 for each in short)
    assert all(each.longest_standstill(ring.now) < 5 for each in long)


def test_urgent_prompts_keep_no_other_tenant_from_its_share_of_the_cache():
    ring = Pipeline(1, step_s=0.002, row_s=0.001, cache_rows=61_000)
    long = [ring.ask(30_000, 5, tenant="a") for _ in range(2)]
    ring.run(3)
    for request in long:
        ring.make_urgent(request)
    short = []
    for _ in range(10):
        short.append(ring.ask(1000, 20, options=FIXED, tenant="b"))
        ring.run(5)
    ring.run_dry()
    assert all(each.finished and each.times[0] - each.arrived < 10 for each in short)
    assert all(each.finished and each.longest_standstill(ring.now) < SILENCE_S for each in long)


def test_urgent_prompts_pause_no_stream_of_a_tenant_within_its_share():
    ring = Pipeline(1, step_s=0.01, row_s=0.001, cache_rows=61_000)
    ring.offer(20, 1, 20, 1000, 10, tenant="a")  # Most answers are short.
    ring.run(5)
    streams = [ring.ask(100, 700, tenant="b") for _ in range(4)]
    ring.run(1)
    long = [ring.ask(30_000, 10, tenant="a", resumed=True) for _ in range(2)]
    ring.run(3)
    for request in long:
        ring.make_urgent(request)
    ring.run_dry()
    assert all(each.finished and each.longest_gap < 10 for each in streams)
    assert all(each.finished for each in long)


def test_a_long_prompt_is_read_in_time_beside_its_own_crowd_and_another_tenant():
    ring = Pipeline(4, step_s=0.004, row_s=8e-4)
    for _ in range(100):
        ring.ask(20, 600, options=FIXED)
    ring.run(2)
    long = ring.ask(30_000, 2)
    ring.offer(20, SILENCE_S, 20, 600, options=FIXED)
    others = ring.offer(1, 100, 100, 20, tenant="b")
    ring.run(SILENCE_S)
    assert long.finished
    assert all(each.finished and each.longest_gap < 2 for each in others)


@pytest.mark.parametrize("streams", [0, 5])
def test_long_prompts_of_one_generation_leave_the_other_its_share(streams):
    ring = ModelRing(Shape(layers=(1, 1, 1, 1), batch_ms=5, row_us=2400))
    for _ in range(streams):
        ring.ask(2, 3000, tenant="a")
    long = []
    for _ in range(2):
        long.append(ring.ask(30_000, 5, tenant="a"))
        ring.run(1.5)
    ring.load(2)
    ring.run(8)
    short = offer(ring, 1, 100, 90, 2, tenant="b", generation=2)
    ring.run(240)
    assert all(each.count == 2 and each.first - each.arrived < 10 for each in short)
    assert all(each.count == 5 for each in long)


def test_short_prompts_pass_an_answer_that_waits_for_anothers_turn_to_end():
    ring = Pipeline(1, step_s=0.005, row_s=52e-5, cache_rows=33_000, stall_s=10, queue_s=2)
    large = [ring.ask(30_000, 1500, options=FIXED, tenant="a")]
    ring.run(19)
    large += [ring.ask(7000, 1000, options=FIXED, tenant=tenant) for tenant in "bc"]
    short = ring.offer(2, 90, 20, 2, options=FIXED, tenant="e")
    ring.run(120)
    assert all(each.finished for each in (*large, *short))
    assert 10 < max(each.longest_gap for each in large) < 30


def test_an_urgent_prompt_leaves_its_own_tenants_short_ones_a_part():
    ring = Pipeline(1, step_s=0.005, row_s=0.0024)
    long = ring.ask(30_000, 5)
    ring.run(3)
    ring.make_urgent(long)
    short = ring.offer(1, 40, 20, 5)
    ring.run(SILENCE_S)
    assert long.finished and all(each.finished for each in short)


def test_answers_that_take_turns_do_more_than_replay():
    ring = Pipeline(1, step_s=0.03, row_s=0.0033, cache_rows=33_000)
    large = ring.ask(31_000, 600, options=FIXED, tenant="a")
    while not large.times:
        assert not large.ended
        ring.run(1)
    others = [ring.ask(7000, 1000, options=FIXED, tenant=tenant) for tenant in "bcd"]
    ring.run(420)
    assert all(each.finished for each in (large, *others))
    assert all(each.longest_standstill(ring.now) < SILENCE_S for each in (large, *others))


def test_replays_that_outlast_the_longest_silence_are_all_said_to_advance():
    ring = Pipeline(1, row_s=0.01)
    replays = [ring.replay(2000, 5) for _ in range(20)]
    ring.run_dry()
    assert max(each.times[0] - each.arrived for each in replays) > 3 * SILENCE_S
    assert all(each.finished and each.longest_standstill(ring.now) < SILENCE_S for each in replays)


def test_a_prompt_that_only_waits_is_not_said_to_advance():
    ring = Pipeline(2, step_s=0.1, cache_rows=4000)
    ring.ask(3000, 900, options=FIXED)
    ring.run(5)
    waiting = ring.ask(3000, 5, resumed=True)
    ring.run(30)
    assert waiting.progress and not waiting.advances


def test_a_short_answer_whose_prompt_will_find_no_room_is_refused_at_once():
    ring = Pipeline(2, cache_rows=16_000)
    ring.ask(11_000, 4000, options=FIXED)
    ring.run(5)
    assert ring.ask(6000, 20).ended == "overloaded"
    assert not ring.ask(3000, 20).ended


def test_replays_are_resumed_in_time_beside_two_floods_that_still_get_something():
    ring = Pipeline(4, step_s=0.004, row_s=5e-4)
    replays = [ring.replay(1000, 5000) for _ in range(150)]
    floods = [ring.offer(3, SILENCE_S, 600, 2, tenant=tenant) for tenant in "bc"]
    ring.run(SILENCE_S / 2)
    assert all(sum(request.finished for request in flood) > 5 for flood in floods)
    ring.run(SILENCE_S / 2)
    assert all(request.times and request.longest_gap < 5 for request in replays)


@pytest.mark.parametrize("tenants", ["aa", "ab"])
def test_answers_that_cannot_fit_together_take_turns(tenants):
    ring = Pipeline(2, step_s=0.2, cache_rows=4000)
    ring.offer(2, 10, 5, 3000, 5)  # These teach the head to expect short answers.
    ring.run(15)
    large = ring.ask(2500, 1400, tenant=tenants[0])
    ring.run(2)
    other = ring.ask(500, 1500, tenant=tenants[1])
    ring.run_dry()
    assert large.finished and other.finished
    assert 30 < max(large.longest_gap, other.longest_gap) < SILENCE_S


def test_many_answers_that_outgrow_the_cache_all_have_their_turns():
    ring = small(cache_rows=20_000)
    ring.offer(4, 10, 5, 8000, 5)
    ring.run(12)
    requests = [ring.ask(20, 8000, natural_length=1500) for _ in range(100)]
    ring.run_dry()
    assert all(request.finished for request in requests)
    assert 60 < max(request.longest_gap for request in requests) < SILENCE_S


@pytest.mark.parametrize("seed", range(3))
def test_taking_turns_changes_no_answer(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(Room, "would_overflow", lambda *_: False)  # So that it must preempt.
    monkeypatch.setattr(Room, "will_fit", lambda *_: True)
    write_model(tmp_path, 3, seed=1)
    limits = {"cache_rows": 400, "queue_s": 0.1, "stall_s": 0.5}
    ring = Pipeline(3, row_s=4e-4, folder=tmp_path, checks=True, **limits)
    begun = [request for request in play(ring, Random(seed), dict) if request.tokens]
    reference = Reference(tmp_path)
    for request in begun:
        expected = [token for token, _, _ in reference.generate(request.prompt, request.options)]
        assert request.tokens == expected[: len(request.tokens) if request.ended else None]
        assert request.ended in ("", "cancelled")
    assert ring.head.report(True, 0).preempted


def outgrow(tokens, answers=4, **limits):
    """Answers that defy the forecast and fill the cache, on a ring that reads 50 rows a second."""
    ring = Pipeline(1, step_s=0.1, row_s=0.02, **{"cache_rows": tokens + 1000} | limits)
    ring.offer(1, 20, 5, tokens, 5)
    ring.run(30)
    requests = [ring.ask(5, tokens) for _ in range(answers)]
    ring.run_dry(6000)
    return ring, requests


@pytest.mark.parametrize("tokens", [1400, 2000, 5000])
def test_answers_that_outgrow_a_slow_rings_cache_together_do_not_pause_for_minutes(tokens):
    """Each of these answers alone could be computed again within the longest silence."""
    _, requests = outgrow(tokens, cache_rows=6000)
    assert max(each.longest_gap for each in requests) < SILENCE_S
    assert requests[0].finished and all(each.finished or not each.tokens for each in requests)


@pytest.fixture(scope="module")
def outgrown():
    return outgrow(1400, answers=16, cache_rows=6000, token_gap_ms=1000)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="admission adds up the turns of only four answers"
)
def test_many_answers_that_outgrow_a_slow_rings_cache_do_not_pause_for_minutes(outgrown):
    _, requests = outgrown
    assert max(each.longest_gap for each in requests) < 180


def test_answers_that_outgrow_a_slow_rings_cache_all_finish_and_pause_for_a_stated_time(outgrown):
    ring, requests = outgrown
    requests = [each for each in requests if each.tokens]
    assert len(requests) > 8
    assert all(len(each.tokens) == 1400 and each.finished for each in requests)
    assert max(each.longest_standstill(ring.now) for each in requests) < SILENCE_S
    read_s = 1405 * 0.02
    assert max(each.longest_gap for each in requests) < read_s + 15 * 2.5 * read_s


def test_a_slow_ring_takes_no_answers_whose_turns_would_outlast_the_gateways_patience():
    _, requests = outgrow(7000)
    assert max(each.longest_gap for each in requests) < 180
    assert [each.ended for each in requests] == ["", *["overloaded"] * 3]


@pytest.mark.parametrize("stages", [1, 4])
@pytest.mark.parametrize("generated", [0, 5])
def test_what_leads_in_one_generation_leaves_the_other_its_tokens(stages, generated):
    ring = ModelRing(Shape(layers=(2,) * stages, batch_ms=10, row_us=1500))
    streams = [ring.ask(5, 2000) for _ in range(5)]
    ring.load(2)
    ring.run(5)
    long = ring.ask(22_000, 2, generation=2, generated=generated)
    ring.run(30)
    short = ring.ask(20, 2, tenant="other" * bool(generated))
    own = ring.ask(20, 2)  # A tenant's replay goes before its prompts in every generation.
    ring.run(SILENCE_S - 30)
    assert long.count == short.count == 2
    assert short.first - short.arrived < 15
    assert (own.refused if generated else own.first) - own.arrived < (0.1 if generated else 15)
    assert max(stream.longest_gap for stream in streams) < 15


@pytest.mark.parametrize("rows", range(3000, 3200, 50))
def test_a_prompt_stays_urgent_to_its_last_row(rows):
    ring = Pipeline(4, step_s=0.004, row_s=8e-4)
    long = ring.ask(rows, 1)
    ring.make_urgent(long)
    ring.run(10)
    assert long.finished


def test_a_begun_answer_within_its_share_does_not_wait_for_an_urgent_prompt_s_room():
    ring = Pipeline(1, step_s=0.005, row_s=0.0024, cache_rows=40_000)
    long = ring.ask(30_000, 2, tenant="a")
    ring.run(1)
    ring.make_urgent(long)
    paused = ring.replay(12_000, 2, tenant="f")
    ring.run(60)
    assert paused.finished
    ring.run_dry()
    assert long.finished and long.longest_standstill(ring.now) < SILENCE_S


def prompt_and_paused_answer_in_a_flood(answer_of):
    ring = Pipeline(1, step_s=0.005, row_s=0.0024, cache_rows=40_000)
    long = ring.ask(30_000, 2, tenant="a")
    ring.run(1)
    ring.make_urgent(long)
    for tenant in "bcde":
        ring.offer(1, 200, 150, 2, tenant=tenant)
    paused = ring.replay(12_000, 2, tenant=answer_of)
    ring.run(210)
    return ring, long, paused


@pytest.mark.parametrize("answer_of", "af")
def test_a_prompt_that_gave_its_room_to_an_answer_is_still_read_in_a_flood(answer_of):
    ring, long, paused = prompt_and_paused_answer_in_a_flood(answer_of)
    assert paused.finished and paused.times[0] - paused.arrived < SILENCE_S
    ring.run_dry()
    at_its_share_s = 5 * 30_000 * 0.0024
    assert long.times[0] - paused.times[-1] < at_its_share_s / 2
    assert long.finished and long.longest_standstill(ring.now) < SILENCE_S


def test_a_stream_that_lost_its_ring_is_not_refused_however_long_it_waits():
    ring = Pipeline(1, step_s=0.005, row_s=0.0024)
    for _ in range(4):
        ring.replay(10_000, 5)
    lost, new = (ring.ask(20_000, 5, resumed=True, lost_ring=each) for each in (True, False))
    ring.run_dry()
    assert new.ended == "overloaded" and lost.finished
