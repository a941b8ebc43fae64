"""A prompt waits for another that is reading its blocks."""

from ringserve.protocol.sessions import Cancel
from tests.head.playing import small
from tests.head.ring import RING, Pipeline

OPENING = list(range(6000))


def crowd(ring, count=20, **fields):
    requests = []
    for number in range(count):
        requests.append(ring.ask([*OPENING, *[number] * 20], 2, **fields))
        ring.run(0.1)
    return requests


def test_a_new_opening_is_read_once_and_none_of_its_prompts_is_refused():
    ring = small(checks=True)
    requests = crowd(ring)
    ring.run_dry()
    assert all(each.finished and each.times[0] - each.arrived < 4 for each in requests)
    assert ring.rows_run < 1.1 * len(OPENING)
    assert [each.cached for each in requests] == [0, *[len(OPENING)] * 19]


def test_another_prompt_takes_over_from_a_reader_that_is_cancelled():
    ring = small(checks=True)
    first, *others = crowd(ring, 10)
    first.ended = "cancelled"
    ring.head.cancel(Cancel(RING, first.session))
    ring.run_dry(10)
    assert all(each.finished for each in others)
    assert ring.rows_run < 1.2 * len(OPENING)  # Its rows in flight run again.


def test_prompts_that_wait_for_a_reader_lose_nothing_with_a_link():
    ring = small(checks=True)
    requests = crowd(ring, 10)
    ring.break_link()
    ring.run_dry(10)
    assert all(each.finished for each in requests)


def test_no_prompt_waits_for_another_tenants_or_for_flex_work():
    ring = Pipeline(checks=True)
    ring.ask([*OPENING, 1], 1, flex=True)
    requests = [ring.ask([*OPENING, 2], 1, tenant=tenant) for tenant in "tu"]
    ring.run_dry()
    assert all(each.good and each.cached < len(OPENING) / 2 for each in requests)


def test_a_short_opening_is_not_worth_a_trip():
    ring = Pipeline()
    first, second = (ring.ask([*OPENING[:300], number], 1) for number in range(2))
    ring.run_dry()
    assert second.cached == 0 and second.times[0] < first.times[0] + 0.1
