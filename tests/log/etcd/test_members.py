"""Real etcd members under the start rule lose no confirmed commit to one old or empty disk."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import closing, suppress
from ipaddress import ip_address
from types import SimpleNamespace

import pytest
from cryptography.x509 import IPAddress

from ringserve.log.etcd import folders, start_rule, wal
from ringserve.log.etcd.client import Credential
from ringserve.log.etcd.member import defragment, start_cold
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.processes import alive, send_signal
from tests.log.etcd.members import ALL, Members

pytestmark = pytest.mark.slow
NO_COMMIT_S = 6
"""Plain etcd elects a leader well within this."""


def commits_nothing(members):
    until = time.monotonic() + NO_COMMIT_S
    while time.monotonic() < until:
        assert not members.try_commit()
        time.sleep(0.1)


def one_lags_and_one_has_an_old_copy(members):
    """Return the only member that will have every commit, the other two, and the old disk."""
    holder = members.leader()
    goes_back, lagging = (holder + 1) % 3, (holder + 2) % 3
    old_disk = members.copy_disk(goes_back)
    members.kill(lagging)
    members.commit(20)
    return holder, goes_back, lagging, old_disk


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_bad_disk_and_a_lagging_member_wait_for_the_paused_holder(members, disk):
    holder, goes_back, lagging, old_disk = one_lags_and_one_has_an_old_copy(members)
    members.signal(signal.SIGSTOP, holder)
    members.kill(goes_back)
    members.put_back(goes_back, old_disk if disk == "old" else None)
    members.start(goes_back, lagging)
    commits_nothing(members)
    members.signal(signal.SIGCONT, holder)
    members.commit()
    members.assert_whole()


def test_after_a_blackout_the_store_waits_for_a_late_holder(members):
    holder, goes_back, lagging, old_disk = one_lags_and_one_has_an_old_copy(members)
    members.kill(holder, goes_back)
    members.put_back(goes_back, old_disk)
    members.start(goes_back, lagging)
    commits_nothing(members)
    members.start(holder)
    members.commit()
    members.assert_whole()


def test_files_that_go_back_under_a_running_member_lose_nothing(members):
    holder, goes_back, lagging, old_disk = one_lags_and_one_has_an_old_copy(members)
    members.signal(signal.SIGSTOP, holder)
    shutil.rmtree(members.disk(goes_back) / "data")
    (old_disk / "data").rename(members.disk(goes_back) / "data")
    send_signal(members.family(goes_back)[1:], signal.SIGKILL)
    members.start(lagging)
    commits_nothing(members)
    members.signal(signal.SIGCONT, holder)
    members.commit()
    members.assert_whole()


def test_a_member_rejoins_running_ones_from_any_folder(members):
    def restart(member, change):
        members.commit(5)
        members.kill(member)
        change()
        members.start(member)
        members.commit()
        members.assert_whole()

    member = (members.leader() + 1) % 3
    old, older = members.copy_disk(member), members.copy_disk(member)
    restart(member, lambda: None)
    assert "from this member's folder" in members.said(member)
    restart(member, lambda: members.put_back(member, old))
    restart(member, lambda: members.put_back(member))
    restart(member, lambda: members.put_back(member, older))  # It has had other ids since.
    restart(member, lambda: (members.disk(member) / "data/member/snap/db").write_text("x" * 9999))


def test_a_cold_start_takes_another_partner_if_one_cannot_run(members):
    members.commit(5)
    members.kill(*ALL)
    latest = {member: wal.read(members.disk(member) / "data").last_entry for member in ALL}
    partner = sorted(ALL, key=latest.get, reverse=True)[1]
    (members.disk(partner) / "data/member/snap/db").write_text("x" * 9999)
    members.start(*ALL)
    members.commit()
    members.assert_whole()


def test_a_woken_leader_of_etcd_loses_nothing(members):
    members.signal(signal.SIGSTOP, leader := members.leader())
    members.commit(3)
    members.signal(signal.SIGCONT, leader)
    members.commit(3)
    members.assert_whole()


def test_a_member_whose_disk_fills_returns_once_it_has_room(members):
    if os.geteuid():
        pytest.skip("mounting a small disk needs root")
    members.kill(0)
    mount = 'mount -t tmpfs -o size=200m tmpfs "$0" && exec "$@"'
    members.start(0, wrapper=["unshare", "--mount", "sh", "-c", mount, members.disk(0)])
    members.assert_whole()
    [guard, etcd] = members.family(0)
    filler = f"/proc/{guard.pid}/root{members.disk(0)}/filler"
    with suppress(OSError), open(filler, "wb", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass
    wait_for(lambda: members.commit(value=bytes(500_000)) or not alive(etcd), "its etcd to fail")
    members.commit(3)
    os.unlink(filler)
    members.assert_whole()


def test_a_store_at_its_quota_commits_again_after_a_restart(members):
    members.kill(*ALL)
    for member in ALL:
        path = members.settings(member) / "etcd.env"
        path.write_text(path.read_text().replace("4294967296", "4000000"))
    members.start(*ALL)
    members.commit()
    wait_for(
        lambda: (
            not all(members.try_commit(bytes(100_000)) for _ in range(50))
            and members.ask(ALL, "maintenance/alarm", action="GET").get("alarms")
        ),
        "the quota",
    )
    members.kill(*ALL)
    members.start(*ALL)

    def commits_after_a_round():
        for member in ALL:
            credential = Credential(members.settings(member) / "member")
            defragment(SimpleNamespace(credential=credential, host=members.hosts[member]))
        return members.try_commit()

    wait_for(commits_after_a_round, "a commit")
    members.assert_whole()


def test_a_peer_may_dial_from_an_address_that_its_certificate_lacks(tmp_path, monkeypatch):
    """On loopback, every member dials from 127.0.0.1."""
    monkeypatch.setattr(folders, "_names", lambda host: [IPAddress(ip_address(host))])
    with closing(Members(tmp_path)) as members:
        members.start(*ALL)
        members.commit()
        members.assert_whole()


def test_two_members_that_can_commit_are_never_stopped_for_the_third(members, monkeypatch):
    """Its etcd cannot start, as on a dead disk."""
    members.kill(2)
    shutil.rmtree(data := members.disk(2) / "data")
    data.touch()
    members.start(2)
    wait_for(lambda: "Not a directory" in members.said(2), "its failure")
    running = members.family(0, 1)
    monkeypatch.setattr(start_rule, "STUCK_S", 0)
    assert not start_cold(Credential(members.settings(0) / "member"), members.hosts)
    assert all(map(alive, running))


def test_the_operator_can_start_two_members_without_a_destroyed_one(members):
    def start_without(member):
        argv = [*RINGSERVE, "store", "start", members.settings(1), "--json"]
        argv += ["--without", members.hosts[member]]
        return subprocess.run(argv, capture_output=True, text=True)

    assert "answers, so the store starts by itself" in "".join(
        (refusal := start_without(0)).stdout + refusal.stderr
    )
    members.kill(2)
    members.commit(5)
    members.kill(0, 1)
    members.put_back(0)
    members.start(1, 2)
    commits_nothing(members)
    assert json.loads(start_without(0).stdout) == {"started": True}
    members.commit()
    members.assert_whole()
    assert json.loads(start_without(0).stdout) == {"started": False}
    members.start(0)
    members.assert_whole()


def test_the_log_is_read_as_etcd_reports_it_and_etcd_takes_a_raised_term(members):
    members.end_other_commits()
    members.commit(140, bytes(500_000))  # Past the first file of 64 MB.
    members.assert_whole()
    status = members.ask([leader := members.leader()], "maintenance/status")
    members.kill(*ALL)
    disk = wal.read(data := members.disk(leader) / "data")
    assert disk.member_id == int(status["header"]["member_id"])
    assert disk.last_entry == (int(status["raftTerm"]), int(status["raftIndex"]))
    assert len(list(data.glob("member/wal/*.wal"))) == 2
    wal.raise_term(data, 1000)
    members.start(*ALL)
    members.assert_whole()
    assert int(members.ask(ALL, "maintenance/status")["raftTerm"]) > 1001


def test_a_torn_record_is_no_part_of_the_log(members):
    members.commit(value=b"last" * 1000)
    members.assert_whole()
    members.kill(*ALL)
    whole = wal.read(data := members.disk(0) / "data")
    [path] = data.glob("member/wal/*.wal")
    with path.open("r+b") as file:
        file.seek((file.read(1 << 20).index(b"last") // 512 + 2) * 512)
        file.write(bytes(512))
    assert wal.read(data).last_entry == (whole.last_entry[0], whole.last_entry[1] - 1)
    members.start(*ALL)
    members.assert_whole()
