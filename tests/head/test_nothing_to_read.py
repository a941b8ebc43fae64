"""A head that has nothing left to prefill sizes its steps without a crash."""

from types import SimpleNamespace

from ringserve.head.pace import Pace
from ringserve.head.schedule.costs import Cost
from ringserve.head.tables import size_of


def test_a_session_that_was_rewound_to_its_start_has_no_rows_in_flight():
    size = size_of([(SimpleNamespace(choice=None), 0, 0)])
    assert Cost(row_s=1e-5, read_s=1e-8).plain_rows(size) == 0


def test_a_queue_whose_sum_was_rounded_to_below_zero_counts_as_empty():
    empty, rounded = Pace(), Pace()
    empty.size_prefill(0, 0)
    rounded.size_prefill(0.3 - 0.1 - 0.2, 0)
    assert rounded.step_rows == empty.step_rows
