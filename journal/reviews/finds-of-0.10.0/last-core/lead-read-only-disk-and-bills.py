"""A gateway and the ring's first host share a disk, which turns read-only while no loader runs.

Both then crash and restart on it. Their answers must be billed, or the report must name a gap.
--control leaves the disk sound. --term stops them in order. --remount repairs the disk first.
Needs root and a loop device.
"""

import signal
import sys
import time

import disks
import rig as rigs

NODES = "gw1", "h1"


def scenario(rig):
    folder = disks.mount(rig, "shared", "mkfs.ext4 -q -b 4096")
    usual = rig.state
    rig.state = lambda name: folder / name if name in NODES else usual(name)
    rig.boot()
    rig.run("load", rig.plan("one", 1))
    rig.answer()
    clients = disks.Clients(rig)
    clients.during(4)
    rig.stop("loader")
    clients.during(3)
    if not rigs.CONTROL:
        disks.sh(f"mount -o remount,abort {folder}")
    print("answers with that disk:", clients.during(10))
    clients.stop()
    for name in NODES:
        rig.stop(name, signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
    if "--remount" in sys.argv:
        time.sleep(2)
        disks.sh(f"umount {folder}; mount -o loop {rig.root}/shared.img {folder}")
    for name in *NODES, "loader":
        rig.start(name)
    rig.joined(3)
    time.sleep(8)
    sent = 8 + sum(usage["completion_tokens"] for _, _, usage in clients.ends if usage)
    report = rig.json("usage", "--by", "tenant")
    billed = sum(line["completion_tokens"] for line in report["tenants"])
    seen = f"sent {sent} tokens, billed {billed}; complete={report['complete']} {report['gaps']}"
    return report["complete"] and billed < sent, f"{seen} {report['tenants']}"


rigs.main(scenario)
