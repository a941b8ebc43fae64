"""The head's epochs and cache, seen in the tables that it writes and the tokens that it sends."""

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.head.core import Head
from ringserve.head.handover import bitmap_of
from ringserve.host.agent import instructions as do
from ringserve.host.agent.core import TICK_S
from ringserve.protocol.plan.schema import Limits
from ringserve.protocol.ring import Alarm, Heartbeat, Lane
from ringserve.protocol.sessions import Cancel, Ended, Open, Tokens
from ringserve.rows import BLOCK_ROWS, PROBE, PROBE_ROWS
from tests.safeguards.rig import GATEWAY, LAPSE_S, LIMITS, RING, Leader

LOST = [Ended(RING, 1, "lost")]
A, B, C = ([letter] * BLOCK_ROWS for letter in (1, 2, 3))


@pytest.fixture
def agent():
    return Leader()


@pytest.fixture
def busy(agent):
    """Session 1 has a batch in the ring."""
    agent.open(1, range(5), max_tokens=3)
    agent.run_stage()
    return agent


def first_position(agent, session, prompt, tenant="t"):
    """Answer a prompt, and return how many of its rows came from the cache."""
    agent.open(session, prompt, tenant)
    return min(agent.finish()["position"], default=None)


def opening(session, prompt):
    return Open(RING, session, bytes(16), "t", np.array(prompt, "<u4").tobytes(), Options(1))


def recover(agent):
    """Play a ring that has dropped its batches, and return the rows that the head then sends."""
    agent.away.clear()
    tables = []
    for _ in range(8):
        agent.heartbeat()
        tables.append(agent.finish())
    table = np.concatenate(tables)
    return table[table["flags"] & PROBE == 0]


def assert_rewound(busy):
    assert busy.head.epoch is None
    assert list(recover(busy)["position"]) == list(range(7))
    assert not busy.take(Ended)


def lose_a_batch(agent):
    agent.hear(Alarm(RING, agent.head.epoch.number))


def block_of(table, position):
    return table["slot"][table["position"] == position][0] // BLOCK_ROWS


@pytest.mark.parametrize("field", ["digest", "parent"])
def test_sessions_end_when_the_survey_finds_that_a_block_has_changed(agent, field):
    agent.open(1, [*A, *B, 0], max_tokens=9)
    block = block_of(agent.run_stage(), BLOCK_ROWS)
    agent.give_back()
    agent.run_stage()
    lose_a_batch(agent)
    stamps = agent.seals.stamps
    stamps[field][block] = stamps[field][block - 1]  # As a rival head might have left it.
    agent.seals.records["stamp"][block] = stamps[block].tobytes()
    assert not len(recover(agent))
    assert agent.take(Ended) == LOST


def test_a_session_with_no_row_in_flight_rewinds_too(agent):
    agent.open(1, range(BLOCK_ROWS + 4), max_tokens=2)
    agent.run_stage()
    agent.now += LAPSE_S
    agent.give_back()
    lose_a_batch(agent)
    assert list(recover(agent)["position"]) == list(range(BLOCK_ROWS, BLOCK_ROWS + 5))


@pytest.mark.parametrize(
    "news",
    [{"ready": False}, {"flight_fingerprint": 1}, {"highest_epoch": 2**62}],
    ids=["down", "lost", "rival"],
)
def test_a_heartbeat_with_news_of_a_lost_batch_rewinds_the_sessions(busy, news):
    busy.heartbeat(**news)
    assert_rewound(busy)


def test_only_an_alarm_of_its_own_epoch_rewinds_the_sessions(busy):
    epoch = busy.head.epoch.number
    busy.hear(Alarm(RING, epoch - 1))
    assert busy.head.epoch
    busy.hear(Alarm(RING, epoch))
    assert_rewound(busy)


def test_a_broken_link_from_the_last_stage_rewinds_the_sessions(busy):
    busy.call("peer_left", "h2")
    assert_rewound(busy)


def test_batches_that_never_return_are_sent_again(busy):
    epoch = busy.head.epoch
    for _ in range(round(LIMITS.hung_s / TICK_S) + 4):
        busy.heartbeat()
    assert busy.head.epoch is not epoch
    busy.away.clear()
    busy.finish()
    assert len(recover(busy)) == 7


def test_a_rewind_starts_at_a_block_as_a_new_attempt(agent):
    agent.open(1, range(BLOCK_ROWS + 4), max_tokens=2)
    first = agent.run_stage()
    agent.give_back()
    agent.run_stage()
    agent.hear(Alarm(RING, agent.head.epoch.number))
    again = recover(agent)
    assert list(again["position"]) == list(range(BLOCK_ROWS, BLOCK_ROWS + 5))
    assert not set(again["session"]) & set(first["session"])


def test_no_sessions_rows_leave_until_the_probes_are_back(busy):
    busy.hear(Alarm(RING, busy.head.epoch.number))
    busy.heartbeat()
    busy.open(2, range(5))
    busy.heartbeat()
    assert all(busy.run_stage()["flags"] & PROBE)


def test_no_epoch_opens_on_a_heartbeat_that_is_not_ready_or_left_before_the_loss(agent):
    early = agent.send_heartbeat()
    agent.hear(Alarm(RING, agent.head.epoch.number))
    agent.hear(early)
    agent.heartbeat(ready=False)
    assert not agent.take(do.Fill)
    agent.heartbeat()
    assert agent.take(do.Fill)


def new_head(agent, incarnation, **news):
    head = Head(RING, agent.member.ring, LIMITS, incarnation)
    head.heartbeat_returned(Heartbeat(RING, head.next_heartbeat(), None, **news), 0)
    return head


def test_a_new_epoch_is_above_every_other_and_no_other_heads(agent):
    one, other = (new_head(agent, number, highest_epoch=2**40).epoch.number for number in (1, 2))
    assert 2**40 < one != other


def test_a_result_of_another_epoch_gives_no_token(busy):
    busy.give_back(epoch=busy.head.epoch.number - 1)
    assert not busy.take(Tokens)


def test_a_result_out_of_order_gives_no_token_and_rewinds_the_sessions(busy):
    buffer = busy.away[0].buffer
    buffer.batch = replace(buffer.batch, number=buffer.batch.number + 1)
    busy.give_back()
    assert not busy.take(Tokens)
    assert_rewound(busy)


def test_rows_that_return_are_recorded_before_their_tokens_leave(busy):
    busy.out.clear()
    busy.give_back()
    kinds = [type(getattr(order, "message", order)) for order in busy.out]
    assert [kind for kind in kinds if kind in (do.RecordReturned, Tokens)] == [
        do.RecordReturned,
        Tokens,
    ]


def test_a_session_that_the_ring_cannot_run_is_told_so(agent):
    lose_a_batch(agent)
    for _ in range(4):
        agent.heartbeat(ready=False)
    agent.open(1, range(5))
    assert agent.take(Ended) == LOST


def test_a_repeated_open_runs_no_row_twice(busy):
    busy.open(1, range(5), max_tokens=3)
    assert not len(busy.run_stage())


def test_an_answer_runs_no_row_past_its_last_token(busy):
    rows = []
    for _ in range(4):
        if busy.away:
            busy.give_back()
        rows += list(busy.run_stage()["position"])
    assert rows == [5, 6]


@pytest.mark.parametrize("how", ["cancel", "gateway"])
def test_an_abandoned_session_runs_no_more_rows(busy, how):
    if how == "cancel":
        busy.call("from_gateway", GATEWAY, Cancel(RING, 1))
    else:
        busy.core.gateway_left(GATEWAY)
    assert not len(busy.finish())
    assert not busy.take(Tokens)


def test_a_cancelled_session_keeps_its_blocks_and_seat_until_its_rows_are_back(agent):
    agent.open(1, range(5))
    away = agent.run_stage()
    agent.call("from_gateway", GATEWAY, Cancel(RING, 1))
    agent.open(2, range(5))
    beside = agent.run_stage()
    assert len(beside) == 5
    assert not set(away["slot"]) & set(beside["slot"])
    assert not set(away["seat"]) & set(beside["seat"])
    agent.finish()
    assert agent.head.epoch.work.cache.held == 0


def test_a_sessions_rows_are_never_in_both_lanes(agent):
    work = agent.head.work
    agent.now += LAPSE_S  # With no lease the agent takes no rows itself.
    agent.open(1, range(100))
    assert work.batcher.take_prefill(work.devices.waiting, 10, Lane.PREFILL, agent.now)
    assert not work.batcher.take_prefill(work.devices.waiting, 10, Lane.DECODE, agent.now)


def test_no_session_is_given_the_blocks_that_probes_write(agent):
    agent.open(1, range(40))
    assert min(agent.finish()["slot"]) >= PROBE_ROWS


def test_a_cache_is_no_larger_than_the_smallest_stages(agent):
    assert new_head(agent, 1, blocks=10).work.cache.size == 10 - PROBE_ROWS // BLOCK_ROWS


def test_tenants_share_no_cache(agent):
    assert first_position(agent, 1, [*A, 0], "ann") == 0
    assert first_position(agent, 2, [*A, 0], "ann") == BLOCK_ROWS
    assert first_position(agent, 3, [*A, 0], "bob") == 0


def test_a_block_is_reused_only_for_the_same_tokens_after_the_same_prefix(agent):
    first_position(agent, 1, [*A, *B, 0])
    first_position(agent, 2, [*C, 0])
    assert first_position(agent, 3, [*C, *B, 0]) == BLOCK_ROWS
    assert first_position(agent, 4, [*A[:-1], 9, 0]) == 0


def test_the_last_row_of_a_cached_prompt_still_runs(agent):
    first_position(agent, 1, [*A, *B, 0])
    agent.now += LAPSE_S
    agent.open(2, A + B)
    assert agent.head.work.sessions[2].sent == BLOCK_ROWS


def test_a_block_is_not_reused_before_every_stage_has_it(agent):
    agent.open(1, [*A, 0])
    agent.run_stage()
    agent.open(2, [*A, 0])
    assert min(agent.run_stage()["position"]) == 0


def test_a_block_that_a_cancelled_prompt_never_filled_is_not_reused(agent):
    prompt = range(20_000)
    agent.open(1, prompt)
    ran = len(agent.run_stage())
    agent.call("from_gateway", GATEWAY, Cancel(RING, 1))
    agent.finish()
    agent.open(2, prompt)
    assert min(agent.run_stage()["position"]) <= ran < len(prompt)


def test_an_evicted_block_is_forgotten_and_before_its_parent():
    agent = Leader(Limits(cache_rows=3 * BLOCK_ROWS))
    first_position(agent, 1, [*A, *B, 0])
    first_position(agent, 2, [*C, 0])
    agent.now += LAPSE_S
    agent.open(3, [*A, *B, 0])
    assert agent.head.work.sessions[3].sent == BLOCK_ROWS


@pytest.mark.parametrize("lost", range(4))
def test_only_the_blocks_before_a_lost_one_are_reused(agent, lost):
    prompt = [*A, *B, *C, 0]
    agent.open(1, prompt)
    block = block_of(agent.finish(), lost * BLOCK_ROWS)
    agent.seals.records["stamp"][block] = b""
    lose_a_batch(agent)
    agent.recover()
    assert first_position(agent, 2, prompt) == lost * BLOCK_ROWS


def restarted(old):
    """A new agent on the same stages."""
    new = Leader(old.head.limits)
    new.seals.records[:] = old.seals.records
    new.seals.used = old.seals.used
    new.head.close()
    return new


def test_a_new_head_finds_the_cache_and_evicts_its_oldest_blocks_first():
    old = Leader(Limits(cache_rows=5 * BLOCK_ROWS))
    first_position(old, 1, [*A, *B, 0])
    first_position(old, 2, [*C, *B, 0])
    agent = restarted(old)
    agent.recover()
    assert first_position(agent, 3, [*B, 0]) == 0
    assert first_position(agent, 4, [*C, *B, 0]) == 2 * BLOCK_ROWS
    assert first_position(agent, 5, [*A, *B, 0]) == BLOCK_ROWS


def test_a_new_head_restores_no_block_that_an_older_one_keeps(agent):
    agent.open(1, [*A, *B, 0])
    kept = bitmap_of([], [block_of(agent.finish(), BLOCK_ROWS)])
    agent = restarted(agent)
    for _ in range(8):
        agent.hear(replace(agent.send_heartbeat(), taken=kept))
        agent.finish()
    agent.now += LAPSE_S
    session = agent.head.work.prepare(GATEWAY, opening(2, [*A, *B, 0]), 0)
    assert session.sent == BLOCK_ROWS


def test_salts_share_no_cache(agent):
    def first_position_with(session, salt):
        tokens = np.array([*A, 0], "<u4").tobytes()
        request = Open(RING, session, bytes(16), "t", tokens, Options(1, cache_salt=salt))
        agent.call("from_gateway", GATEWAY, request)
        return min(agent.finish()["position"])

    found = [first_position_with(n, salt) for n, salt in enumerate([b"x", b"x", b"y", b""], 1)]
    assert found == [0, BLOCK_ROWS, 0, 0]


def test_a_prefix_that_was_computed_twice_is_reused_whole_from_either_copy(agent):
    agent.open(1, [*A, *B, 0])
    first = agent.run_stage()
    agent.open(2, [*A, *C, 0])
    agent.finish()
    assert first_position(agent, 3, [*A, *C, 0]) == 2 * BLOCK_ROWS
    agent.open(4, [*A, *B, 0])
    linked = list(first["slot"][: 2 * BLOCK_ROWS : BLOCK_ROWS] // BLOCK_ROWS)
    assert agent.head.work.sessions[4].blocks[:2].tolist() == linked


def test_a_prompt_that_can_never_fit_and_a_session_too_many_are_refused():
    agent = Leader(Limits(cache_rows=2 * BLOCK_ROWS, sessions=1))
    agent.now += LAPSE_S
    agent.open(1, A + B + C)
    agent.open(2, A)
    agent.open(3, B)
    refusals = [(ended.session, ended.reason) for ended in agent.take(Ended)]
    assert refusals == [(1, "too_large"), (3, "overloaded")]


def test_a_shared_block_is_not_evicted_while_it_is_in_use():
    agent = Leader(Limits(cache_rows=3 * BLOCK_ROWS))
    first_position(agent, 1, [*A, 0])
    first_position(agent, 2, [*B, 0])
    agent.open(3, [*A, 0])
    shared = agent.run_stage()["previous"][0]
    agent.open(4, C)
    slots = agent.run_stage()["slot"]
    assert len(slots) and shared not in slots


def test_a_prompt_that_would_wait_too_long_is_refused_at_once():
    agent = Leader(Limits(queue_s=0.01))
    agent.open(1, range(30_000))
    agent.open(2, A)
    assert [(ended.session, ended.reason) for ended in agent.take(Ended)] == [(2, "overloaded")]


def test_a_clock_that_rounding_runs_back_does_not_put_a_head_in_service(agent):
    agent.head.close()
    agent.head.tick(-1e-13, agent.now)
    assert not agent.head.serving


def test_a_preempted_prompt_counts_as_cached_what_another_ran_meanwhile(agent, monkeypatch):
    prompt = [*A, *B, *C, 0]
    work = agent.head.work
    agent.open(1, prompt)
    request = Open(RING, 2, b"2" * 16, "t", np.array(prompt, "<u4").tobytes(), Options(1))
    second = work.prepare(GATEWAY, request, 0)
    work.add(second)
    assert work.allocator.start(second) and second.sent == 0
    work.allocator.preempt(second)
    with monkeypatch.context() as patch:
        patch.setattr(work.cache, "has_room", lambda session, prefix: False)
        agent.finish()
    agent.tick()
    agent.finish()
    assert second.saved == 3 * BLOCK_ROWS
