"""One member's database has a flipped bit, which etcd does not notice."""

import signal
from contextlib import closing

import msgspec
import pytest

from ringserve.log.errors import StoreError
from ringserve.log.etcd import tail, wal
from ringserve.log.etcd.requests import Etcd
from ringserve.log.etcd.store import create
from ringserve.log.records import Record
from ringserve.proof.local import wait_for
from tests.log.etcd.members import ALL
from tests.log.stores import CLUSTER_ID

pytestmark = pytest.mark.slow
RECORD = Record().followed_by(1, "journal", b"generation 2")


def with_damage(members, damage):
    """Commit `RECORD`, change the first member's file, and return the true head."""
    create(members.url, CLUSTER_ID)
    with closing(Etcd(members.url, CLUSTER_ID)) as etcd:
        for change in tail.commit(etcd.read_head(), [RECORD]):
            etcd.apply(change)
    path = members.disk(0) / "data/member/snap/db"
    sound, changed = damage(etcd.head)
    members.commit(value=(last := b"a later commit"))
    wait_for(lambda: last in path.read_bytes(), "the file to have it")
    members.commit(value=(last := b"and the next, so that those are synced"))
    wait_for(lambda: last in path.read_bytes(), "the file to have it")
    members.kill(0)
    path.write_bytes(path.read_bytes().replace(sound, changed))
    members.start(0)
    members.assert_whole()
    return etcd.head


def test_a_damaged_head_is_not_believed_and_its_member_joins_anew(members):
    def damage(head):
        return map(msgspec.msgpack.encode, (head, msgspec.structs.replace(head, beat=3)))

    head = with_damage(members, damage)
    with closing(Etcd(members.url, CLUSTER_ID)) as etcd:
        assert etcd.read_head() == head
        etcd.apply(tail.beat(head, "leader"))
    wait_for(lambda: "as a new member" in members.said(0).partition("is damaged")[2], "the mend")
    members.assert_whole()


def test_a_damaged_record_is_read_from_another_member(members):
    with_damage(members, lambda head: (b"generation 2", b"generation 3"))
    with closing(Etcd(members.url, CLUSTER_ID)) as etcd:
        with pytest.raises(StoreError, match="damaged"):
            etcd.records_after(0)
        assert etcd.records_after(0) == [RECORD]


def test_after_a_blackout_two_sound_members_start_without_a_later_one_that_cannot_run(members):
    members.commit(3)
    leader = members.leader()
    members.signal(signal.SIGSTOP, *(each for each in ALL if each != leader))
    assert not members.ask([leader], "kv/put", key=b"never confirmed")
    members.kill(*ALL)
    last = max(ALL, key=lambda each: wal.read(members.disk(each) / "data").last_entry)
    with (members.disk(last) / "data/member/snap/db").open("r+b") as file:
        file.write(bytes(8192))
    members.start(*ALL)
    members.assert_whole()
