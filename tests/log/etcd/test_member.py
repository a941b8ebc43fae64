"""A member's process decides on one thread, while another keeps trying to start it warm."""

import errno
from unittest.mock import Mock

import pytest

from ringserve.log.etcd import folders, member

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def test_a_warm_start_that_begins_during_a_cold_start_removes_no_running_member(
    tmp_path, monkeypatch
):
    own = stopped_member(tmp_path, monkeypatch)
    urls = [own.settings["ETCD_INITIAL_ADVERTISE_PEER_URLS"]]
    own._others = Mock(**{"ask.return_value": {"members": [{"ID": "7", "peerURLs": urls}]}})
    own.worker = Mock()

    def spawn(*_, **__):
        if not own.worker.submit.called:
            own.start_warm()
        return Mock(**{"poll.return_value": None})

    monkeypatch.setattr(member.subprocess, "Popen", spawn)
    seen = own.sweep()
    assert own.start_cold(seen.permit, seen.disk, 0, "a new store")
    [join] = own.worker.submit.call_args.args
    join()
    assert [call.args[0] for call in own._others.ask.call_args_list] == ["kv/put"]


def stopped_member(tmp_path, monkeypatch):
    folders.write(tmp_path / "store", HOSTS, in_place=True)
    monkeypatch.setattr(member, "etcd_program", lambda: "etcd")
    return member.Member(tmp_path / "store" / HOSTS[0], tmp_path / "state")


@pytest.mark.parametrize(("serves", "failures"), [(False, 3), (True, 1)])
def test_crashes_count_against_a_folder_only_since_its_etcd_last_served(
    tmp_path, monkeypatch, serves, failures
):
    own, etcd = stopped_member(tmp_path, monkeypatch), Mock()
    monkeypatch.setattr(member.subprocess, "Popen", lambda *_, **__: etcd)
    asking = Mock(side_effect=None if serves else member.NoAnswerError("no quorum"))
    monkeypatch.setattr(member.Client, "ask", asking)
    seen = own.sweep()
    for _ in range(3):
        assert own.start_cold(seen.permit, seen.disk, 0, "")
        etcd.poll.return_value = None
        own.forgive()
        etcd.poll.return_value = 1
        seen = own.sweep()
    assert seen.failures == failures


def test_a_folder_whose_term_cannot_be_raised_counts_as_failing(tmp_path, monkeypatch):
    own = stopped_member(tmp_path, monkeypatch)
    monkeypatch.setattr(member.wal, "raise_term", Mock(side_effect=OSError(errno.EROFS, "")))
    seen = own.sweep()
    with pytest.raises(OSError):
        own.start_cold(seen.permit, seen.disk, 5, "")
    assert own.sweep().failures == 1
