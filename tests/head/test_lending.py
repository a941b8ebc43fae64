"""A prompt waits for another that is reading its blocks."""

from ringserve.backends.answer import Options
from ringserve.protocol.sessions import Cancel
from tests.head.playing import small
from tests.head.ring import RING, Pipeline, Request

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


def documents(count=12, rows=3000):
    return [list(range(rows * each, rows * (each + 1))) for each in range(count)]


def replay_of(ring, document):
    request = Request([*document, 1], Options(5), ring.now, {"tenant": "t"}, tokens=[0])
    ring.open(request, resumed=True)
    return request


def test_a_replay_lends_its_right_to_start_to_the_new_prompt_that_it_waits_for():
    ring = Pipeline(2, step_s=0.004, row_s=1e-4, checks=True)
    for _ in range(6):
        ring.ask(20, 10_000)
    ring.run(1)
    prompts = [ring.ask([*each, 2], 5) for each in documents()]
    replays = [replay_of(ring, each) for each in documents()]
    ring.run(10)
    assert all(each.finished for each in replays + prompts)
    assert ring.rows_run < 1.2 * 12 * 3000


def test_replays_do_not_wait_for_room_for_a_longer_prompt_with_the_same_opening():
    ring = Pipeline(2, checks=True, cache_rows=20_000)
    ring.ask(8000, 3000)
    ring.run(2)
    [document] = documents(1)
    longer = ring.ask([*document, *range(12_000)], 5, resumed=True)
    before = ring.rows_run
    replays = [replay_of(ring, document) for _ in range(3)]
    ring.run(3)
    assert all(each.finished for each in replays) and not longer.tokens
    assert ring.rows_run - before < 1.5 * len(document)
