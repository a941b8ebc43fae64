import itertools
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.usage.accounting import RANKED, Request, by_stage
from tests.usage.model import RINGS, expected, histories


def stage_counts(requests):
    counts = Counter()
    for request in requests:
        for (name, layer, measure), amount in request.counts().items():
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
            request.attempts.append(shed.pop(run.session))
        layer = RINGS[run.ring].stages[index].last_layer
        request.learn(run.session, run.ring, run.start, run.began, layer, end, run.began + end)
        if random.random() < 0.3:
            shed.update((attempt.session, attempt) for attempt in request.shed_repeats())
    for run in runs:
        if run.session in shed:
            requests[run.request].attempts.append(shed[run.session])
    assert stage_counts(requests.values()) == expected(runs)


def test_a_replay_that_gets_further_takes_the_credit_from_another_split():
    request = Request(0, 0, 0)
    request.learn(1, "east", 0, 1, 11, 10, at=1)
    request.learn(1, "east", 0, 1, 5, 11, at=1)  # Position 10 died after east's second stage.
    request.learn(2, "west", 4, 2, 11, 15, at=2)
    counts = stage_counts([request])
    assert [counts["east", index, "rows"] for index in range(4)] == [10, 10, 10, 10]
    assert [counts["east", index, "repeated_rows"] for index in range(4)] == [1, 1, 0, 0]
    assert [counts["west", index, "rows"] for index in range(3)] == [5, 5, 5]
    assert [counts["west", index, "repeated_rows"] for index in range(3)] == [6, 6, 6]


def sent(result, tokens, cached=2):
    return (0, RANKED.index(result), *((8, cached, tokens) if tokens else (0, 0, 0)))


BILLS = {
    "the last word holds": ([sent("unknown", 1), sent("cancelled", 5)], ("cancelled", 2, 5)),
    "a refusal has no tokens": ([sent("unknown", 0), sent("refused", 0)], ("refused", 0, 0)),
    "a resend that got further counts": (
        [sent("cancelled", 1), sent("completed", 200)],
        ("completed", 2, 200),
    ),
    "a resend makes nothing cached": (
        [sent("cancelled", 1, cached=0), sent("completed", 200, cached=7)],
        ("completed", 0, 200),
    ),
    "a shorter resend takes nothing away": (
        [sent("completed", 7), sent("refused", 0), sent("cancelled", 3, cached=1)],
        ("completed", 1, 7),
    ),
}


def bill(request):
    counts = {name: amount for (_, _, name), amount in request.counts().items()}
    return request.result(1), counts.get("cached_tokens", 0), counts.get("completion_tokens", 0)


@pytest.mark.parametrize(("claims", "billed"), BILLS.values(), ids=BILLS)
def test_sendings_give_one_bill_in_any_order(claims, billed):
    for order in itertools.permutations(claims * 2):
        request = Request(0, 0, 0)
        for claim in order:
            request.claim(claim)
        assert bill(request) == billed


def test_a_request_that_was_sent_once_is_billed_the_cached_count_that_it_was_told():
    request = Request(0, 0, 0)
    request.learn(1, "solo", 0, 1, 11, 2, at=0)
    request.learn(2, "solo", 6, 2, 11, 10, at=0)
    request.claim(sent("completed", 3, cached=6))
    assert bill(request) == ("completed", 6, 3)
