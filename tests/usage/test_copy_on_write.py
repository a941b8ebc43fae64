"""A host whose state folder is on a real btrfs, which fills up."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from ringserve.proof.plans import ring
from tests.hosts import conftest
from tests.hosts.conftest import machines  # noqa: F401
from tests.usage.bills import KEY, ask, assert_billed

BTRFS = 'truncate -s 128M "$0.img" && mkfs.btrfs -q "$0.img" && mount -o loop "$0.img" "$0"'
OLD_SPARES = (
    'mkdir -p "$0/usage/log" && for n in 1 2 3 4; do fallocate -l 256K "$0/usage/$n.spare"; done'
)
OLD_INDEXES = 'for each in journal ledger keys; do echo old > "$0/$each.sqlite-shm"; done'
BEFORE = {"upgraded": OLD_SPARES, "compressed": 'btrfs property set "$0" compression zstd'}


@pytest.fixture
def btrfs(tmp_path):
    mount = ["unshare", "--mount", "sh", "-c", BTRFS, tmp_path]
    if not shutil.which("mkfs.btrfs") or subprocess.run(mount, check=False).returncode:
        pytest.skip("it needs btrfs-progs, root and a loop device")
    Path(f"{tmp_path}.img").unlink()


def fill(folder):
    """A sync gives some room back."""
    with open(folder / "filler", "ab", buffering=0) as file:
        size = -1
        while size < (size := file.tell()):
            for block in 1 << 20, 4096:
                with pytest.raises(OSError, match="No space"):
                    while True:
                        file.write(os.urandom(block))
            subprocess.run(["sync", "--file-system", folder], check=True)


@pytest.mark.parametrize("disk", [*BEFORE, "new", "snapshot"])
def test_a_stage_serves_on_when_its_btrfs_is_full(btrfs, machines, monkeypatch, disk):  # noqa: F811
    before = BEFORE.get(disk, "true")
    monkeypatch.setattr(conftest, "SMALL_DISK", f'{BTRFS} && {before} && exec "$@"')
    machines.small_disks = {"h2"}
    keys = machines.write_api_keys({"acme": KEY})
    machines.up(machines.plan(ring("east", "h1 h2", 12)), "--api-keys", keys)
    node = machines.node("h2")
    folder = Path(f"/proc/{node.process.pid}/root{node.state_dir}")
    got = ask(machines, 5)
    stages = {stage.pid for stage in machines.stages()}
    if disk == "snapshot":
        snapshot = ["btrfs", "subvolume", "snapshot", node.state_dir, node.state_dir / "copy"]
        subprocess.run(["nsenter", "-m", "-t", str(node.process.pid), *snapshot], check=True)
    for _ in range(3):
        fill(folder)
        got += ask(machines, 5)
    assert {stage.pid for stage in machines.stages()} == stages
    assert got["completed"] == 20
    assert_billed(machines, got)


@pytest.mark.parametrize("before", ["true", OLD_INDEXES], ids=["new", "after a crash"])
def test_a_loader_unloads_when_its_btrfs_is_full(btrfs, machines, monkeypatch, before):  # noqa: F811
    moved = f'cp -a "$0" "$0.made" && {BTRFS} && cp -a "$0.made/." "$0" && {before}'
    monkeypatch.setattr(conftest, "SMALL_DISK", f'{moved} && exec "$@"')
    machines.small_disks = {"l1"}
    keys = machines.write_api_keys({"acme": KEY})
    machines.up(machines.plan(ring("east", "h1 h2", 12)), "--api-keys", keys)
    node = machines.node("l1")
    folder = Path(f"/proc/{node.process.pid}/root{node.state_dir}")
    for _ in range(3):
        fill(folder)
        ask(machines, 5)
    machines.run("unload", 1, "--timeout", 60)
    assert node.process.is_running() and not machines.stages()
