import itertools
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.protocol.usage import Outcome
from ringserve.usage.accounting import Request, by_stage
from tests.usage.model import RINGS, expected, histories


def stage_counts(requests):
    counts = Counter()
    for request in requests:
        for (name, layer, measure), amount in request.counts():
            layers = [stage.last_layer for stage in RINGS[name].stages]
            for index, count in enumerate(by_stage(layers, {layer: amount})):
                counts[name, index, measure] += count
    return +counts


@settings(max_examples=300, deadline=None)
@given(histories(), st.randoms())
def test_any_order_of_reports_gives_the_row_by_row_count(history, random):
    runs, reports = history
    requests, shed = {}, {}
    for run, index, end in reports:
        request = requests.setdefault(run.request, Request(0, run.began, run.began))
        if run.session in shed:
            request.recall(shed.pop(run.session))
        layer = RINGS[run.ring].stages[index].last_layer
        fact = run.session, run.ring, layer, run.start, end, run.began
        request.learn(*fact)
        if random.random() < 0.3:
            shed.update((attempt.session, attempt) for attempt in request.shed_repeats())
    assert stage_counts(requests.values()) == expected(runs)


def test_a_replay_that_gets_further_takes_the_credit_from_another_split():
    request = Request(0, 0, 0)
    request.learn(1, "east", 11, 0, 10, began=1)
    request.learn(1, "east", 5, 0, 11, began=1)  # Position 10 died after east's second stage.
    request.learn(2, "west", 11, 4, 15, began=2)
    counts = stage_counts([request])
    assert [counts["east", index, "rows"] for index in range(4)] == [10, 10, 10, 10]
    assert [counts["east", index, "repeated_rows"] for index in range(4)] == [1, 1, 0, 0]
    assert [counts["west", index, "rows"] for index in range(3)] == [5, 5, 5]
    assert [counts["west", index, "repeated_rows"] for index in range(3)] == [6, 6, 6]


def said(result, made, *, exchange=1, streamed=True, **fields):
    return Outcome(b"r", 1, "", exchange, result, 8, 2, made, "id", streamed, exchange, **fields)


RUNNING = said("unknown", 1)
BILLS = {
    "the gateway's word holds": (
        [RUNNING, said("failed", 6), said("cancelled", 5, final=True)],
        ("cancelled", 8, 5),
    ),
    "the head's does without it": ([RUNNING, said("completed", 7)], ("completed", 8, 7)),
    "a replay goes on from a loss": (
        [said("failed", 4), said("unknown", 3), said("completed", 7, attempts=2)],
        ("completed", 8, 7),
    ),
    "a refusal has no tokens": (
        [said("completed", 1), said("refused", 1, final=True)],
        ("refused", 0, 0),
    ),
    "nor has a prompt that was cancelled": (
        [said("cancelled", 0, final=True)],
        ("cancelled", 0, 0),
    ),
    "nor a failure that sent nothing": ([said("failed", 4, streamed=False)], ("failed", 0, 0)),
    "nor a draft that started over": ([RUNNING, said("unknown", 1, final=True)], ("unknown", 0, 0)),
    "rows show a stream that nobody ended": ([RUNNING], ("unknown", 8, 5)),
    "a resend that got further counts": (
        [said("cancelled", 2, final=True), said("failed", 6, exchange=2)],
        ("failed", 8, 6),
    ),
    "also if nobody ended it": (
        [said("cancelled", 2, final=True), said("unknown", 1, exchange=2)],
        ("unknown", 8, 5),
    ),
    "tokens that wait for a key do not": ([said("completed", 7, held=True)], ("unknown", 0, 0)),
    "until it is bound": ([said("completed", 7, held=True), RUNNING], ("completed", 8, 7)),
    "a refused resend takes nothing away": (
        [said("completed", 7), said("refused", 0, exchange=2, final=True)],
        ("completed", 8, 7),
    ),
}


@pytest.mark.parametrize(("outcomes", "bill"), BILLS.values(), ids=BILLS)
def test_outcomes_give_one_bill_in_any_order(outcomes, bill):
    for order in itertools.permutations(outcomes * 2):
        request = Request(0, 0, 0, last_layer=11)
        request.learn(1, "solo", 11, 2, 12, 0)
        for outcome in order:
            request.learn_outcome(outcome, 0)
        billed = request.outcome
        assert (billed.result, billed.prompt_tokens, billed.completion_tokens) == bill


def test_a_resent_request_is_whole_once_every_sending_is():
    request = Request(0, 0, 0)
    for sending in (1, 2):
        request.learn_outcome(said("completed", 5, exchange=sending, attempts=1, final=True), 0)
        request.last_layer = 11
        assert not request.is_whole
        request.learn(sending, "east", 5, 0, 12, began=sending)
        assert not request.is_whole
        request.learn(sending, "east", 11, 0, 12, began=sending)
        assert request.is_whole
    request.learn_outcome(said("cancelled", 1, exchange=3, attempts=1, final=True), 0)
    request.learn(3, "east", 11, 0, 8, began=3)
    assert not request.is_whole
