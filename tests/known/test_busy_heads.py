"""Heartbeats share the head's event loop, so a head that works long in one turn seems lost.

Work is counted in lines and bytes, which a busy machine does not change.
"""

import tracemalloc

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.rows import BLOCK_ROWS
from tests.head.effort import lines_run
from tests.head.ring import Pipeline
from tests.known.marks import given, known


def peak_bytes(action):
    tracemalloc.start()
    try:
        action()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@known("admission walks the tenant's whole queue for each prompt")
def test_the_last_prompt_of_a_burst_costs_about_as_much_as_an_early_one():
    ring, lines = Pipeline(3), []
    for count in 100, 900:
        given(not any(ring.ask(4, 1).ended for _ in range(count)))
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
    given(all(each.finished for each in requests))
    return max(turns)


@known("each choice walks the whole prompt, and all of a step's choices open in one turn")
def test_choices_of_a_long_cached_prompt_hold_the_head_little_longer_than_those_of_a_short_one():
    assert longest_turn_with_choices(120_000) < 5 * longest_turn_with_choices(1000)


@known("a handover builds arrays of all blocks, used or not")
def test_handing_a_large_cache_over_takes_less_than_a_byte_for_each_unused_block():
    rows = 2**26
    ring = Pipeline(3, cache_rows=rows)
    streams = [ring.ask(20, 500) for _ in range(4)]
    ring.run(1)
    given(all(each.tokens and not each.finished for each in streams))

    def hand_over():
        ring.head.hand_over()
        given(ring.head.keeps())

    assert peak_bytes(hand_over) < rows // BLOCK_ROWS
