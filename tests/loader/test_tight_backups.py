"""`backup` gives a whole copy or an error, however little room the loader's disk has."""

import os
from contextlib import closing
from pathlib import Path

import pytest

from ringserve.log.copy import Copy
from ringserve.proof.plans import ring
from ringserve.protocol.cluster import Cluster
from tests.loader.small_disks import ON_A_SMALL_DISK

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a small disk needs root")


def test_a_backup_from_a_tight_disk_is_whole_or_refused(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)))
    loader = cluster.node("loader")
    loader.argv[:0] = ["unshare", "--mount", "sh", "-c", ON_A_SMALL_DISK, str(loader.state_dir)]
    cluster.restart(loader)
    cluster.run("drain", "--ring", "east", "--force")
    filler, made = Path(f"/proc/{loader.process.pid}/root{loader.state_dir}/filler"), 0
    for free_mib in 7, 5, 3, 1:
        disk = os.statvfs(filler.parent)
        with filler.open("ab") as file:
            file.write(bytes(max(0, disk.f_bavail * disk.f_frsize - (free_mib << 20))))
        folder = cluster.root / f"backup-{free_mib}"
        if (done := cluster.run("backup", folder, check=False)).returncode:
            assert "cannot be copied" in done.stderr and not folder.exists()
            continue
        with closing(Copy(folder, Cluster(cluster.folder).id)) as copy, copy.transaction():
            assert any(b"drain" in row.body for row in copy.page(0, copy.extent().last))
        made += 1
    assert made
