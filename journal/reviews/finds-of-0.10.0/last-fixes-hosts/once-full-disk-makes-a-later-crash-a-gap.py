"""A host's disk has no room for a file for a while, and is then cleared. Later its agent crashes.

No row is lost, so the report must be complete once the agent is back. Needs root and a loop device.
The disk is ext4, out of inodes, and stalls for 1 s. With --btrfs it is a btrfs that is only full.
--control leaves room on the disk.
"""

import itertools
import shutil
import signal
import sys
import time
from contextlib import suppress

import disks
import rig as rigs

BTRFS = "--btrfs" in sys.argv


def fill(folder, junk):
    for at in range(3 * BTRFS):
        disks.sh(f"dd if=/dev/zero of={junk}/big{at} bs=64k; true", check=False)
        disks.sh(f"sync -f {folder}", check=False)
    names = itertools.count()
    for data in b"x" * 1500 * BTRFS, b"":
        with suppress(OSError):
            for at in names:
                (junk / f"{at:0200}").write_bytes(data)


def scenario(rig):
    folder = disks.mount(rig, "h2", "mkfs.btrfs -q" if BTRFS else "mkfs.ext4 -q -N 2000")
    rig.boot()
    rig.run("load", rig.plan("one", 1))
    clients = disks.Clients(rig, tokens=100)
    clients.during(3)
    (junk := folder / "junk").mkdir()
    if not rigs.CONTROL:
        fill(folder, junk)
    if not BTRFS:
        disks.sh(f"fsfreeze -f {folder}; sleep 1; fsfreeze -u {folder}")
    print("full:", clients.during(12 if BTRFS else 3))
    shutil.rmtree(junk)
    print("cleared:", clients.during(20), "problems:", disks.problems(rig))
    print("intact:", bool(list(folder.glob("usage/log/*/intact"))))
    rows = clients.stop()
    if not rig.json("usage")["complete"]:
        raise rigs.Broken("the report had a gap before the crash")
    time.sleep(5)
    rig.stop("h2", signal.SIGKILL)
    rig.start("h2")
    time.sleep(10)
    report = rig.json("usage", "--by", "stage")
    counted = [line["rows"] for line in report["stages"]]
    return not report["complete"], f"{rows} rows ran, {counted} are counted; {report['gaps']}"


rigs.main(scenario)
