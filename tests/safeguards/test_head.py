"""The head's epochs and cache, seen in the tables that it writes and the tokens that it sends."""

import pytest

from ringserve.agent import instructions as do
from ringserve.agent.core import TICK_S
from ringserve.head.core import Head
from ringserve.plan.schema import Limits
from ringserve.protocol.ring import Alarm, Lane, Lap
from ringserve.protocol.sessions import Cancel, Ended, Tokens
from ringserve.rows import BLOCK_ROWS, PROBE_ROWS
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


@pytest.mark.parametrize(
    "news",
    [{"ready": False}, {"fingerprint": 1}, {"highest_epoch": 2**62}],
    ids=["down", "restarted", "rival"],
)
def test_a_lap_with_news_of_a_loss_ends_the_sessions(busy, news):
    busy.lap()
    assert not busy.take(Ended)
    busy.lap(**news)
    assert busy.take(Ended) == LOST


def test_only_an_alarm_of_its_own_epoch_ends_the_sessions(busy):
    epoch = busy.head.epoch.number
    busy.hear(Alarm(RING, epoch - 1))
    assert not busy.take(Ended)
    busy.hear(Alarm(RING, epoch))
    assert busy.take(Ended) == LOST


def test_a_broken_link_from_the_last_stage_ends_the_sessions(busy):
    busy.call("peer_left", "h2")
    assert busy.take(Ended) == LOST


def test_batches_that_never_return_end_the_sessions(busy):
    for _ in range(round(LIMITS.hung_s / TICK_S) + 4):
        busy.lap()
    assert busy.take(Ended) == LOST


def test_no_epoch_opens_on_a_lap_that_is_not_ready_or_left_before_the_loss(agent):
    early = agent.send_lap()
    agent.hear(Alarm(RING, agent.head.epoch.number))
    agent.hear(early)
    agent.lap(ready=False)
    assert not agent.take(do.Fill)
    agent.lap()
    assert agent.take(do.Fill)


def test_a_new_epoch_is_above_every_other_and_no_other_heads(agent):
    def opened_by(incarnation):
        head = Head(RING, agent.member.ring, LIMITS, incarnation)
        head.lap_returned(Lap(RING, (incarnation, 1), None, highest_epoch=2**40))
        return head.epoch.number

    assert 2**40 < opened_by(1) != opened_by(2)


def test_a_result_of_another_epoch_gives_no_token(busy):
    busy.give_back(epoch=busy.head.epoch.number - 1)
    assert not busy.take(Tokens)


def test_a_result_out_of_order_gives_no_token_and_ends_the_sessions(busy):
    busy.away[0].batch.number += 1
    busy.give_back()
    assert not busy.take(Tokens)
    assert busy.take(Ended) == LOST


def test_rows_that_return_are_recorded_before_their_tokens_leave(busy):
    busy.out.clear()
    busy.give_back()
    kinds = [type(getattr(order, "message", order)) for order in busy.out]
    assert [kind for kind in kinds if kind in (do.RecordReturned, Tokens)] == [
        do.RecordReturned,
        Tokens,
    ]


def test_a_session_that_no_epoch_can_take_is_told_so(agent):
    agent.hear(Alarm(RING, agent.head.epoch.number))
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
    assert agent.head.epoch.work.cache.used == 0


def test_a_sessions_rows_are_never_in_both_lanes(agent):
    work, pace = agent.head.epoch.work, agent.head.pace
    agent.now += LAPSE_S  # With no lease the agent takes no rows itself.
    agent.open(1, range(100))
    assert work.take_prompts(10, Lane.BULK, pace, agent.now)
    assert not work.take_prompts(10, Lane.EXPRESS, pace, agent.now)


def test_no_session_is_given_the_blocks_that_probes_write(agent):
    agent.open(1, range(40))
    assert min(agent.finish()["slot"]) >= PROBE_ROWS


def test_a_cache_is_no_larger_than_the_smallest_stages(agent):
    head = Head(RING, agent.member.ring, LIMITS, 1)
    head.lap_returned(Lap(RING, (1, 1), None, blocks=10))
    assert head.epoch.work.cache.size == 10 - PROBE_ROWS // BLOCK_ROWS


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
    assert agent.head.epoch.work.sessions[2].cached == BLOCK_ROWS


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
    assert agent.head.epoch.work.sessions[3].cached == BLOCK_ROWS


def test_a_cache_does_not_outlive_its_epoch(agent):
    first_position(agent, 1, [*A, 0])
    agent.hear(Alarm(RING, agent.head.epoch.number))
    agent.recover()
    assert first_position(agent, 2, [*A, 0]) == 0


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
