"""Heartbeats share the head's event loop, so a head that works long in one turn seems lost.

Work is counted in lines and bytes, which a busy machine does not change.
"""

import tracemalloc

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.head import effort, group
from ringserve.protocol.sessions import Cancel
from ringserve.rows import BLOCK_ROWS
from tests.head.effort import lines_run
from tests.head.ring import RING, Pipeline


def peak_bytes(action):
    tracemalloc.start()
    try:
        action()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_the_last_prompt_of_a_burst_costs_about_as_much_as_an_early_one():
    ring, lines = Pipeline(3), []
    for count in 100, 900:
        assert not any(ring.ask(4, 1).ended for _ in range(count))
        lines.append(lines_run(lambda: ring.ask(4, 1)))
    early, last = lines
    assert last < 3 * early


def longest_turn_with_choices(rows):
    """The most lines run in a millisecond, while 10 requests get 16 choices of a cached prompt."""
    ring, prompt = Pipeline(3, context_tokens=131_072, token_gap_ms=1000), list(range(rows))
    ring.ask(prompt, 1)
    ring.run_dry()
    choices = Choices((rows,), (Options(2),), 16)
    requests = [ring.ask(prompt, 2, choices=choices) for _ in range(10)]
    turns = []
    while ring.running and len(turns) < 30_000:
        turns.append(lines_run(lambda: ring.run(0.001)))
    assert all(each.finished for each in requests)
    return max(turns)


def test_choices_of_a_long_cached_prompt_hold_the_head_little_longer_than_those_of_a_short_one():
    assert longest_turn_with_choices(120_000) < 5 * longest_turn_with_choices(1000)


def test_handing_a_large_cache_over_takes_less_than_a_byte_for_each_unused_block():
    rows = 2**26
    ring = Pipeline(3, cache_rows=rows)
    streams = [ring.ask(20, 500) for _ in range(4)]
    ring.run(1)
    assert all(each.tokens and not each.finished for each in streams)

    def hand_over():
        ring.head.hand_over()
        assert ring.head.keeps()

    assert peak_bytes(hand_over) < rows // BLOCK_ROWS


def ask_for_choices(ring, rows, n, **fields):
    return ring.ask(list(range(rows)), 1, choices=Choices((rows,), (Options(1),), n), **fields)


def test_choices_open_a_few_at_a_time_and_keep_their_seats_until_then():
    ring = Pipeline(2, sessions=1024, checks=True)
    requests, work = [ask_for_choices(ring, 20, 128) for _ in range(8)], ring.head.work
    while not work.tenants.awaited:
        opened = len(work.sessions)
        ring.run(0.001)
        assert len(work.sessions) - opened <= effort.MOST_TOKENS // effort.SESSION_TOKENS
    assert ask_for_choices(ring, 20, 128).ended == "overloaded"
    ring.head.cancel(Cancel(RING, requests[-1].session))
    del ring.requests[requests.pop().session]
    ring.run_dry()
    assert all(len(each.tokens) == 128 for each in requests)
    assert not (work.tenants or work.tenants.sessions)


def test_admission_counts_the_choices_copies_of_their_prompts(monkeypatch):
    monkeypatch.setattr(group, "MAX_COPIED_TOKENS", 100_000)
    ring = Pipeline(2)
    own = [ask_for_choices(ring, 1000, 31) for _ in range(3)]
    assert [each.ended for each in own] == ["", "", "overloaded"]
    assert not ask_for_choices(ring, 1000, 31, tenant="other").ended
    ring.run_dry()
    assert not ask_for_choices(ring, 1000, 31).ended


def test_a_prefix_whose_last_block_has_gone_to_another_is_not_taken_for_that_one():
    ring = Pipeline(1, cache_rows=160, checks=True)
    for rows in [17, 33, 49, 65, 145] * 8:
        first = ring.ask(rows, 1)
        ring.run_dry()
        again = ring.ask(first.prompt, 1)
        ring.run_dry()
        assert again.cached == rows - 1
