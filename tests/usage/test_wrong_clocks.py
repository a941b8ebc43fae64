"""A period means what was asked for, and stays as it was exported whatever a clock does."""

import pytest

from ringserve.client.usage import _moment
from ringserve.system.errors import OptionError
from ringserve.usage.expiry import RETENTION_S
from ringserve.usage.gaps import CLOCK
from tests.usage.books import NOW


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
    set_clock(books, 3610)
    books.checkpoint(1)
    assert books.export(**period) == exported
    assert CLOCK not in books.gaps(since=period["until"], until=books.now)
    assert CLOCK in books.gaps(until=NOW + 30)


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
