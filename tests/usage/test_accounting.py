from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.protocol.usage import Outcome
from ringserve.usage.accounting import Request, by_stage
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
            request.recall(shed.pop(run.session))
        layer = RINGS[run.ring].stages[index].last_layer
        fact = run.session, run.ring, layer, run.start, end, run.began
        if not request.knows(*fact):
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


def test_only_an_ending_with_no_key_shows_when_a_request_began():
    first = Outcome(b"r", 1, "", 5, "failed")
    resend = Outcome(b"r", 1, "", 9, "completed", keyed=True)
    for endings in [], [resend], [resend, resend], [first, resend], [resend, first]:
        request = Request(0, 9, 9)
        for ending in endings:
            request.learn_outcome(ending, ending.began)
        assert request.dated == (first in endings)
        assert not endings or request.outcome.result == "completed"
