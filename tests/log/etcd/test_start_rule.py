"""Which members a cold start picks, and when there is one."""

import pytest

from ringserve.log.etcd.start_rule import (
    MOST_FAILURES,
    STUCK_S,
    ColdStart,
    Disk,
    Permit,
    Stopped,
    choose,
    keeps_folder,
    needs_cold_start,
)

EMPTY = Disk()


def swept(**disks):
    return {host: Stopped(Permit(host, 1), disk) for host, disk in disks.items()}


def choices(**disks):
    return {choose(swept(**disks), swept(**disks), attempt) for attempt in range(6)}


def test_the_latest_log_starts_above_every_term_with_any_partner():
    longer, later = Disk(1, (2, 90), 7), Disk(2, (3, 10), 3)
    assert choices(a=longer, b=later, c=Disk(3, (3, 9), 3)) == {
        ColdStart("b", "a", 8),
        ColdStart("b", "c", 8),
    }


def test_an_empty_member_is_no_partner():
    assert choices(a=EMPTY, b=Disk(2, (2, 5), 2), c=Disk(3, (2, 4), 2)) == {ColdStart("b", "c", 3)}
    assert choices(a=EMPTY, b=Disk(2, (2, 5), 2), c=EMPTY) == {None}


def test_a_store_is_new_only_if_no_member_has_seen_a_leader():
    interrupted = Disk(1, (1, 3), 1)
    assert {each.term for each in choices(a=interrupted, b=EMPTY, c=EMPTY)} == {0}
    assert choices(a=interrupted, b=Disk(2, (2, 4), 2), c=EMPTY) == {ColdStart("b", "a", 3)}


def test_nothing_starts_if_a_member_ran_between_the_sweeps():
    first = swept(a=Disk(1, (2, 5), 2), b=Disk(2, (2, 5), 2), c=Disk(3, (2, 5), 2))
    assert choose(first, first | {"c": Stopped(Permit("other", 1), first["c"].disk)}, 0) is None


@pytest.mark.parametrize(
    ("waits_s", "is_needed"),
    [
        ([None, None, None], False),
        ([None, None, STUCK_S - 1], False),
        ([None, None, STUCK_S], True),
        ([None, 0, 0], True),
    ],
)
def test_a_cold_start_is_for_a_store_that_cannot_commit(waits_s, is_needed):
    assert needs_cold_start(waits_s) == is_needed


def test_a_warm_start_keeps_only_a_working_folder_of_the_listed_member():
    assert keeps_folder(Disk(5), [5], has_failed=False)
    assert not keeps_folder(Disk(5), [5], has_failed=True)
    assert not keeps_folder(Disk(4), [5], has_failed=False)
    assert not keeps_folder(EMPTY, [], has_failed=False)


def test_the_latest_log_is_passed_over_only_if_its_etcd_alone_keeps_failing():
    def firsts(b=None, **failures):
        disks = {"a": Disk(1, (3, 10), 7), "b": b or Disk(2, (3, 9), 3), "c": Disk(3, (3, 8), 3)}
        sweep = {h: Stopped(Permit(h, 1), d, failures=failures.get(h, 0)) for h, d in disks.items()}
        return {choose(sweep, sweep, attempt) for attempt in range(6)}

    assert firsts(a=MOST_FAILURES) == {ColdStart("b", "c", 8)}
    for as_ever in firsts(a=MOST_FAILURES - 1), firsts(a=9, c=1), firsts(EMPTY, a=9):
        assert {each.first for each in as_ever} == {"a"}
