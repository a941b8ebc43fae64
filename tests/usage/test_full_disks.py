"""Usage that was served on full disks outlives the ledger."""

import shutil
import signal

import pytest

from ringserve.log import holder
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from tests.hosts import conftest
from tests.hosts.conftest import machines  # noqa: F401
from tests.usage.bills import KEY, ask, assert_billed, recover, serves

TWICE_ON_A_SMALL_DISK = 'mount -t tmpfs -o size=64m tmpfs "$0" && "$@"; exec "$@"'


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
@pytest.mark.parametrize("copies", ["kept", "lost"])
def test_a_restored_backup_has_what_was_served_on_full_disks(machines, monkeypatch, how, copies):  # noqa: F811
    monkeypatch.setattr(conftest, "SMALL_DISK", TWICE_ON_A_SMALL_DISK)
    machines.small_disks = {"h1", "gw1"}
    keys = machines.write_api_keys({"acme": KEY})
    machines.up(machines.plan(ring("east", "h1 h2", 12)), "--api-keys", keys)
    got = ask(machines, 40)
    backup = machines.json("backup", machines.root / "backup")["folder"]

    def named():
        for name in "h1", "gw1":  # A holder that is replaced deletes its copy, which frees room.
            machines.fill_disk(name)
        problems = machines.json("status")["problems"]
        return {each["subject"] for each in problems if each["kind"] == "disk_full"}

    with machines.full_disk("h1"), machines.full_disk("gw1"):
        wait_for(lambda: named() >= {"h1", "gw1"}, "status to name the full disks")
        got += ask(machines, 200)
        wait_for(lambda: named() >= {"h1", "gw1"}, "status to name the full disks")
        for name in "gw1", "h1":
            (first,) = machines.node(name).process.children()
            first.send_signal(how)
            first.wait(60)
        machines.wipe("l1")
        shutil.copytree(backup, machines.node("l1").state_dir, dirs_exist_ok=True)
        if copies == "lost":
            for node in machines.role("agent") + machines.role("gateway"):
                folder = f"/proc/{node.process.pid}/root{node.state_dir}"
                shutil.rmtree(f"{folder}/{holder.NAME}", ignore_errors=True)
        with machines.network.on("l1"):
            machines.restart("l1")
        if copies == "lost":
            recover(machines)
        wait_for(lambda: serves(machines), "the ring")
        assert got["completed"] == 240
        assert_billed(machines, got)
