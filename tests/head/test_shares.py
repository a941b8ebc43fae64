"""Tenants keep their shares and their limits beside floods, reloads and moves."""

import pytest
from msgspec.structs import replace

from ringserve.head.line import LOOK_AHEAD
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.sessions import Share
from tests.head.effort import lines_run
from tests.head.playing import FIXED, refused, small
from tests.head.ring import TICK_S, Pipeline
from tests.schedule.model_ring import ModelRing, Shape, offer


@pytest.mark.parametrize(("sessions", "share"), [(5, Share()), (100, Share(sessions=5))])
def test_requests_that_a_gateway_held_keep_to_the_limits_on_sessions(sessions, share):
    ring = small(sessions=sessions)
    held = [ring.ask(10, 5, resumed=True, share=share) for _ in range(20)]
    begun = ring.replay(10, 5, share=share)
    ring.run_dry()
    assert refused(held) == held[5:]
    assert begun.finished


def test_two_floods_leave_sessions_for_further_tenants():
    ring = small(sessions=100)
    for tenant in "ab":
        assert refused([ring.ask(10, 5000, tenant=tenant) for _ in range(120)])
    assert not refused([ring.ask(10, 5000, tenant=tenant) for tenant in "ccde"])


@pytest.mark.parametrize("begun", [False, True])
def test_a_large_request_that_lacks_room_lets_small_ones_of_other_tenants_pass(begun):
    ring = Pipeline(2, cache_rows=32_768)
    for _ in range(3):
        ring.ask(1000, 3500, options=FIXED, tenant="b")
    ring.run(2)
    large = ring.replay(31_000, 5) if begun else ring.ask(31_000, 5, resumed=True)
    tiny = ring.offer(2, 10, 10, 5, tenant="c")
    ring.run(15)
    assert not large.times
    assert all(request.good for request in tiny)


def test_a_tenants_streams_make_room_for_anothers_prompts():
    ring = Pipeline(2, step_s=0.004, row_s=8e-4)
    streams = [ring.ask(1, 3000, options=FIXED) for _ in range(600)]
    ring.run(15)
    prompts = ring.offer(2, 30, 200, 2, tenant="b")
    ring.run(40)
    assert all(request.finished for request in prompts)
    assert max(request.longest_gap for request in streams) < 3


def test_thousands_of_tenants_cost_each_tick_little_and_the_excess_is_refused_at_once():
    ring = Pipeline(2, step_s=0.01, row_s=2e-4)
    requests = [ring.ask(300, 5, tenant=f"t{number}") for number in range(1000)]
    accepted = [request for request in requests if not request.ended]
    assert 100 < len(accepted) < 300
    for number in range(1000):
        ring.ask(300, 5, tenant=f"held{number}", resumed=True)
    assert lines_run(lambda: ring.head.tick(TICK_S, ring.now)) < 1200 * 200


def test_ten_times_the_tenants_with_late_prompts_cost_a_tick_ten_times_and_a_request_no_more():
    def costs(tenants):
        ring = Pipeline(2, step_s=0.01, row_s=2e-3)
        for number in range(2 * tenants):
            ring.ask(2000, 2, tenant=f"t{number // 2}", resumed=True)
        assert all(q.late_rows for q in ring.head.work.devices.waiting.queues.values())
        tick = lines_run(lambda: ring.head.tick(TICK_S, ring.now))
        return tick, lines_run(lambda: ring.ask(20, 2, tenant="t0"))

    few, many = costs(40), costs(400)
    assert many[0] < 11 * few[0] and many[1] < 1.5 * few[1]


def test_a_victim_costs_no_walk_over_all_tenants():
    ring = Pipeline(2, row_s=1e-6)
    for number in range(600):
        ring.ask(20, 2000, tenant=f"t{number}")
    ring.run(2)
    work = ring.head.work
    work.allocator.most_held = work.cache.held // 2
    assert lines_run(work.allocator.make_room) < 4000 * work.allocator.preemptions


def test_a_reload_of_a_crowded_ring_leaves_another_tenant_its_share():
    ring = ModelRing(Shape(layers=(2, 2), stages_per_host=1, batch_ms=2, row_us=400))
    for _ in range(600):
        ring.ask(1, 2000, tenant="a")
    ring.run(15)
    assert ring.is_crowded
    ring.load(2)
    ring.run(5)
    tiny = offer(ring, 1, 20, 10, 5, tenant="b", generation=2)
    ring.run(25)
    assert all(request.count == 5 and not request.late for request in tiny)


class Move:
    """Two heads on one cache, with what their hosts would tell each of the other."""

    def __init__(self, old, **limits):
        old.head.hand_over()
        self.old = old
        self.new = Pipeline(2, checks=True, taken=lambda: old.head.keeps()[1], **limits)
        self._add_to_heartbeats(self.new.head, lambda: {"drainers": old.head.claims()})
        self._add_to_heartbeats(old.head, lambda: {"may_keep": self.new.head.leaves()})

    def _add_to_heartbeats(self, head, fields):
        returned = head.heartbeat_returned
        head.heartbeat_returned = lambda beat, *rest: returned(replace(beat, **fields()), *rest)

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.old.run(TICK_S)
            self.new.run(TICK_S)


@pytest.mark.parametrize("tenant", "ab")
def test_in_a_live_move_only_a_tenant_within_its_share_gets_room_from_the_old_head(tenant):
    old = Pipeline(2, step_s=0.04, cache_rows=24_000, checks=True)
    long = [old.ask(3000, 900, options=FIXED, tenant="a") for _ in range(6)]
    old.run(10)
    move = Move(old, cache_rows=24_000)
    move.run(1)
    request = move.new.ask(7000, 5, tenant=tenant)
    move.run(12)
    sent_back = [each for each in long if each.ended == "lost"]
    assert (request.finished, len(sent_back)) == ((True, 1) if tenant == "b" else (False, 0))


def test_an_answer_that_waits_for_the_old_heads_room_shows_progress_and_gets_its_turn():
    old = Pipeline(2, step_s=0.1, cache_rows=4000, checks=True)
    holder = old.ask(1000, 2500, options=FIXED, tenant="b")
    old.run(2)
    move = Move(old, cache_rows=4000)
    paused = move.new.replay(3500, 5)
    move.run(60)
    assert len(paused.progress) > 40 and not holder.ended
    move.run(60)
    assert paused.finished and holder.ended == "lost"


def test_a_prompt_that_has_had_one_turn_is_not_passed_for_ever_by_new_tenants():
    ring = Pipeline(2, step_s=0.01, row_s=2e-4)
    for number in range(1500):
        ring.after(number / 30, lambda name=f"t{number}": ring.ask(300, 1, tenant=name))
    ring.run(50)
    assert max(ring.now - request.arrived for request in ring.running) < 25


def test_an_answer_advances_while_the_old_head_reads_the_replay_that_has_its_room():
    old = Pipeline(1, row_s=0.1, cache_rows=4000)
    holder = old.replay(3000, 5, tenant="b")
    old.run(2)
    move = Move(old, cache_rows=4000)
    paused = move.new.replay(3500, 5)
    move.run(330)
    assert holder.times and paused.finished
    assert paused.times[0] - paused.arrived > 180 > paused.longest_standstill(move.new.now)


def test_a_tenant_that_waits_in_two_generations_has_one_share_of_the_prefill():
    ring = ModelRing(Shape(layers=(1, 1), batch_ms=2, row_us=1000))
    ring.load(2)
    ring.run(5)
    clients = [("a", 1), ("a", 2), ("b", 2), ("b", 2)] * 3
    asked = [[ring.ask(500, 2, tenant=tenant, generation=number)] for tenant, number in clients]
    for _ in range(600):
        ring.run(0.1)
        for (tenant, number), requests in zip(clients, asked, strict=True):
            if requests[-1].count == 2 or requests[-1].refused <= ring.now:
                requests.append(ring.ask(500, 2, tenant=tenant, generation=number))
    answered = {"a": 0, "b": 0}
    for (tenant, _), requests in zip(clients, asked, strict=True):
        answered[tenant] += sum(each.count == 2 for each in requests)
    assert 0.45 < answered["b"] / sum(answered.values()) < 0.55


def keep_asking(ring, seconds, rows, tenant, clients=3):
    """Return the rows that were answered in each 15 s."""
    asked = [ring.ask(rows, 2, tenant=tenant) for _ in range(clients)]
    answered = [0] * (seconds // 15)
    for tick in range(int(seconds / TICK_S)):
        ring.run(TICK_S)
        for client, request in enumerate(asked):
            if request.finished or request.ended:
                answered[int(tick * TICK_S / 15)] += rows * request.finished
                asked[client] = ring.ask(rows, 2, tenant=tenant)
    return answered


def test_a_tenants_answer_and_prompts_that_fill_the_cache_leave_another_its_share():
    ring = Pipeline(2, step_s=0.01, row_s=0.001, cache_rows=141_000, context_tokens=65_536)
    ring.offer(20, 1, 20, 10, tenant="a")  # Most answers are short.
    ring.run(3)
    answer = ring.ask(20_000, 5000, tenant="a")
    while not answer.times:
        ring.run(0.1)
    prompts = []
    for _ in range(2):
        prompts.append(ring.ask(60_000, 10, tenant="a"))
        ring.run(10)
    assert min(keep_asking(ring, 300, 1000, "b")) >= 4000
    assert all(each.finished and each.longest_gap < 5 for each in prompts)
    assert all(each.longest_standstill(ring.now) < 120 for each in (answer, *prompts))


def test_of_two_prompts_that_were_paused_only_one_keeps_its_room_from_a_tenant_within_its_share():
    ring = Pipeline(1, step_s=0.01, row_s=0.001, cache_rows=61_000)
    long = [ring.ask(30_000, 5, tenant=tenant) for tenant in "ac"]
    ring.run(3)
    short = []
    for _ in range(20):
        short.append(ring.ask(1500, 2, tenant="b"))
        ring.run(6)
    ring.run_dry()
    assert all(each.finished and each.times[0] - each.arrived < 10 for each in short)
    assert all(each.finished and each.longest_standstill(ring.now) < 120 for each in long)


def test_a_tenant_that_waited_for_room_has_not_saved_up_its_share_of_the_prefill():
    ring = Pipeline(1, step_s=0.01, row_s=0.001, cache_rows=40_000)
    ring.ask(1, 2000, options=FIXED, tenant="b")
    held = ring.ask(18_000, 200, options=FIXED, tenant="a")
    while not held.times:
        ring.run(0.1)
    waiting = ring.ask(24_000, 2, tenant="a", resumed=True)
    assert min(keep_asking(ring, 120, 500, "b")) >= 4000
    assert held.finished and waiting.finished


def test_a_prompt_that_nearly_fills_the_cache_leaves_another_tenant_its_share():
    ring = Pipeline(1, step_s=0.01, row_s=0.001, cache_rows=32_000)
    long = ring.ask(30_000, 5, tenant="a")
    ring.run(3)
    short = []
    for _ in range(8):
        short.append(ring.ask(3000, 2, tenant="b"))
        ring.run(8)
    ring.run_dry()
    assert [each.ended for each in short if not each.finished] == []
    assert long.finished and long.times[0] - long.arrived < 120


def test_a_prompt_that_a_turn_pauses_sends_no_more_rows_in_that_step():
    limits = {"cache_rows": 67_300, "stall_s": 12, "queue_s": 2}
    ring = Pipeline(2, step_s=0.02, row_s=0.001, **limits)
    requests = [ring.ask(5, 400, tenant="a") for _ in range(5)]
    for rows in 34_000, 30_000:
        ring.run(1)
        requests.append(ring.ask(rows, 5, tenant="a"))
    ring.run(1)
    requests.append(paused := ring.ask(2000, 300, tenant="a"))
    while not (paused.tokens or paused.ended):
        ring.run(0.02)
    requests.append(ring.ask(1700, 1000, tenant="b"))
    ring.run_dry()
    assert all(each.finished for each in requests)


def test_short_prompts_of_a_lost_ring_do_not_pass_another_tenants_streams():
    ring = small()
    streams = [ring.ask(20, 60, tenant="b") for _ in range(6)]
    ring.run(1)
    for _ in range(500):
        ring.ask(30, 1, tenant="a", resumed=True)
    ring.run_dry()
    assert max(each.longest_gap for each in streams) < 1


def test_prompts_that_lack_room_in_one_generation_hide_none_of_the_next():
    ring = ModelRing(Shape(layers=(1, 1), batch_ms=10, limits=Limits(cache_rows=4000)))
    ring.ask(3000, 900)
    ring.load(2)
    ring.run(3)
    for _ in range(2 * LOOK_AHEAD):
        ring.ask(1500, 2, generated=1)
    replay = ring.ask(2000, 2, generation=2, generated=1)
    ring.run(1)
    assert replay.count == 2
