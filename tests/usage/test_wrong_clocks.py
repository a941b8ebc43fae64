"""A period means what was asked for, and stays as it was exported whatever a clock does."""

import re

import pytest
from msgspec.structs import replace

from ringserve.client.usage import _moment
from ringserve.protocol.usage import Closed
from ringserve.system.errors import OptionError
from ringserve.usage import rewind, tables
from ringserve.usage.expiry import RETENTION_S
from ringserve.usage.gaps import CLOCK
from ringserve.usage.search import OPEN_DAY
from tests.usage.books import NOW, ended


def set_clock(books, by_s):
    books.now += by_s
    books.ledger.follow_clock(lambda: books.now)


def test_accepting_a_fast_clock_s_gap_reopens_no_export(books):
    books.answer(1)
    books.checkpoint(60)
    end = books.now
    exported = books.export("tenant", until=end)
    set_clock(books, -30)
    books.accept_all()
    books.answer(2)
    books.checkpoint(60)
    assert books.export("tenant", until=end) == exported
    assert (books.bill(since=end), books.gaps(since=end)) == ([(10, 3, 1)], "")


def test_a_start_with_a_slow_clock_changes_no_export(books):
    books.answer(1)
    books.silent.add("h6")
    books.checkpoint(60)
    books.accept_all()
    period = {"by": "tenant", "since": NOW, "until": books.now}
    exported = books.export(**period)
    assert [gap.accepted for gap in exported[1]] == [True]
    books.silent.add("h5")
    set_clock(books, -3600)
    assert books.export(**period) == exported
    set_clock(books, 3610)
    books.checkpoint(1)
    assert books.export(**period) == exported
    assert CLOCK not in books.gaps(since=period["until"], until=books.now)
    assert CLOCK in books.gaps(until=NOW + 30)


def load_under_a_fast_clock(books):
    books.checkpoint(86_400)
    assert not books.gaps()
    books.generations[2] = "m", books.now
    books.share()
    set_clock(books, -86_390)
    books.accept_all()
    books.checkpoint(1)


def test_a_generation_that_was_loaded_under_a_fast_clock_keeps_its_name(books):
    load_under_a_fast_clock(books)
    books.deliver(replace(ended(1, "completed", began=books.now), generation=2))
    books.checkpoint(1)
    lines, gaps = books.export("model", since=books.now - 1, until=books.now)
    assert [each["model"] for each in lines] == ["m"] and all(gap.accepted for gap in gaps)


def test_a_generation_that_was_loaded_under_a_fast_clock_keeps_its_gaps(books):
    load_under_a_fast_clock(books)
    books.now += 1
    books.report("g", skip=10)
    books.checkpoint(1)
    assert "no longer has a part of its log" in books.gaps(generation=2)


def test_a_gap_that_grows_after_a_fast_clock_has_accepted_it_is_open_again(books):
    books.now += 3600
    books.report("g", skip=10)
    books.checkpoint(1)
    books.accept_all()
    set_clock(books, -3000)
    books.now += 1
    books.report("g", skip=10)
    books.checkpoint(1)
    assert "no longer has a part of its log" in books.gaps()


@pytest.mark.parametrize("last", ["a new request", "a resend", "a request of a run that has ended"])
def test_a_clock_that_goes_back_less_than_checkpoints_trail_makes_a_gap(books, last):
    books.deliver(ended(1, "cancelled", tokens=1))
    books.now += 60
    books.deliver(ended(1 if last == "a resend" else 2, "completed", began=books.now, born=NOW))
    if "ended" in last:
        books.report("g", closed=(Closed(books.runs["g"], 0, True),))
        del books.runs["g"]
    set_clock(books, -50)
    books.checkpoint(1)
    assert books.gaps(until=books.now) == CLOCK
    books.accept_all()
    set_clock(books, 1)
    books.checkpoint()
    assert not books.gaps(until=books.now)


def test_each_time_in_the_ledger_is_taken_back_or_has_a_reason_to_stay():
    stays = {
        "final periods and booked facts keep their dates": "ledger.closed ledger.upgraded "
        "final.since final.until requests.began requests.latest spared.latest left_out.since "
        "left_out.until unproven.until",
        "expiry takes these back, and what is gone stays gone": "ledger.horizon ledger.confirmed "
        "ledger.confirmed_at ledger.cleared ledger.expired absences.since",
        "a later time only keeps details for longer": "absences.until absences.bound",
        "it follows `closed`, or the next fact": "generations.since tenants.since",
        "it is a name": "ledger.recovered",
    }
    taken = [f"{table}.{each}" for table, names in rewind.TAKEN_BACK.items() for each in names]
    times = [
        f"{table}.{column}"
        for table, columns in tables.TABLES.items()
        for column in re.findall(rf"(\w+) {tables.TIME}", columns)
    ]
    assert sorted(times) == sorted([*taken, *" ".join(stays.values()).split()])


def test_days_that_a_fast_clock_has_called_complete_stay_final(books):
    books.answer(1)
    books.checkpoint(86_400)
    assert books.gaps(by="day") == OPEN_DAY
    period = {"by": "day", "until": books.now // 86_400 * 86_400}
    days = books.ask("day")[0]
    set_clock(books, -86_390)
    books.accept_all()
    books.answer(2)
    books.checkpoint(86_400)
    assert books.ask(**period)[0] == days


def test_a_start_with_a_fast_clock_moves_no_horizon(books):
    for now in NOW, NOW + 8 * 86_400:
        assert books.ledger.open(now) == NOW - RETENTION_S


def test_a_period_that_has_all_its_details_is_exact_though_its_hour_has_not(books):
    books.pass_minutes(30)
    period = {"since": books.now, "until": books.now + 2}
    books.answer(1)
    books.checkpoint(2)
    assert books.head().expired > NOW
    assert (books.bill(**period), books.gaps(**period)) == ([(10, 3, 1)], "")


@pytest.mark.parametrize("text", ["2020-01-01+05:30", "2020-01-01-08:00", "20200101+0530"])
def test_a_zone_after_a_date_is_not_read_as_a_time_of_day(text):
    with pytest.raises(OptionError, match="is not a time"):
        _moment(text, 0)


@pytest.mark.parametrize("text", ["2020-01-01T05:30+05:30", "2020-01-01 00:00Z", "20200101T0000Z"])
def test_a_zone_after_a_time_counts(text):
    assert _moment(text, 0) == 1_577_836_800
