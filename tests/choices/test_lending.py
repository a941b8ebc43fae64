"""A list runs each block that its prompts have in common once, whatever the timing."""

from random import Random

import pytest

from ringserve.rows import BLOCK_ROWS
from tests.choices.joined import Joined


def one_by_one(prompts):
    """What they would find cached if each waited for the last, and the longest went first."""
    known, cached = set(), 0
    for prompt in sorted(prompts, key=len, reverse=True):
        ends = range(BLOCK_ROWS, len(prompt) + 1, BLOCK_ROWS)
        cached += BLOCK_ROWS * sum(
            tuple(prompt[:end]) in known for end in ends if end < len(prompt)
        )
        known.update(tuple(prompt[:end]) for end in ends)
    return cached


def branching(seed):
    random, prompts = Random(seed), [[]]
    for _ in range(12):
        stem = random.choice(prompts)[: random.choice([16, 48, 70, 200, 400])]
        prompts.append(stem + random.choices(range(65, 90), k=random.choice([1, 16, 32, 150])))
    return prompts[1:]


def variants(count):
    """Of one text, each with another block masked."""
    return [
        [90 if row // BLOCK_ROWS == masked else 65 for row in range(count * BLOCK_ROWS)]
        for masked in range(count)
    ]


LISTS = {
    "variants": variants(8),
    "one ends where others part": [[65] * 32] * 3 + [[65] * 32 + [66] * 20, [65] * 33],
    "one opening": [[65] * 1000 + [end] for end in range(66, 74)],
    "equal": [[65] * 64] * 4,
    "the lender is last of many": [[65] * length for length in range(20, 260, 4)],
    **{f"branching {seed}": branching(seed) for seed in range(3)},
}


@pytest.mark.parametrize("prompts", LISTS.values(), ids=LISTS)
def test_a_list_has_the_cached_count_of_its_prompts_sent_one_by_one(tiny, tmp_path, prompts):
    ring = Joined(tiny, tmp_path)
    body = {"prompt": prompts, "max_tokens": 2, "seed": 1, "ignore_eos": True}
    answer = ring.whole(body)
    assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == one_by_one(prompts)
    assert ring.usage()["rows"] == sum(map(len, prompts)) - one_by_one(prompts) + len(prompts)
    assert answer["choices"] == ring.expected(body)["choices"]


def test_a_list_ends_though_the_cache_holds_little_more_than_one_prompt(tiny, tmp_path):
    ring = Joined(tiny, tmp_path, cache_rows=640)
    body = {"prompt": branching(0) + branching(1), "n": 2, "max_tokens": 20, "seed": 1}
    assert ring.whole(body)["choices"] == ring.expected(body)["choices"]


def seconds_to_answer(ring, lists):
    """By the simulated clock, with all of them sent at once."""
    began = ring.now
    calls = [ring.post({"prompt": prompts, "max_tokens": 1, "seed": 1}) for prompts in lists]
    while ring.running:
        ring.run(0.01)
    assert all(call.answer for call in calls)
    return ring.now - began


@pytest.mark.parametrize("order", [1, -1])
def test_a_list_of_variants_takes_no_trip_for_each(tiny, tmp_path, order):
    ring = Joined(tiny, tmp_path)
    ring.post({"prompt": variants(20)[::order], "max_tokens": 1, "seed": 1})
    sessions = ring.head.work.sessions.values()
    lenders = {each.lender for each in sessions} - {None}
    assert len(sessions) == 20
    assert [each.lender for each in lenders] == [None]


def test_lists_that_await_their_openings_do_not_hold_up_each_other(tiny, tmp_path):
    ring = Joined(tiny, tmp_path, sessions=1024, cache_rows=32768)
    lists = [[[65 + n] * BLOCK_ROWS + [65 + end] for end in range(40)] for n in range(12)]
    unshared = [[[65 + n, 65 + end] for end in range(40)] for n in range(12)]
    assert seconds_to_answer(ring, lists) < 2 * seconds_to_answer(ring, unshared)
