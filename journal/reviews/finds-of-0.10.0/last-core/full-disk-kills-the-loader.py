"""The loader's disk fills under keyed requests, and the loader dies of SIGBUS.

The file system is btrfs, or ext4 with --ext4. --nocow sets `chattr +C` on the state folder first.
--control leaves the disk with room. Needs root and a loop device.
"""

import signal
import sys
import time
import uuid
from collections import Counter

import disks
import rig as rigs

MKFS = "mkfs.ext4 -q -b 4096" if "--ext4" in sys.argv else "mkfs.btrfs -q"


def scenario(rig):
    folder = disks.mount(rig, "loader", MKFS)
    if "--nocow" in sys.argv:
        disks.sh(f"chattr +C {folder}")
    rig.boot(hosts=("h1", "h2", "h3"))
    rig.run("load", rig.plan("one", 1, standby=["h3"]))
    rig.answer()
    ends, deaths, end = Counter(), [], time.monotonic() + 60
    fill_at = 0
    while time.monotonic() < end and len(deaths) < 3:
        if not rigs.CONTROL and time.monotonic() > fill_at:
            disks.sh(f"cat /dev/zero >> {folder}/filler; sync -f {folder}", check=False)
            fill_at = time.monotonic() + 2
        ends[rig.ask(headers={"Idempotency-Key": uuid.uuid4().hex})[0]] += 1
        if code := rig.processes["loader"].poll():
            deaths.append(signal.Signals(-code).name if code < 0 else code)
            print("the loader ended:", deaths[-1])
            rig.start("loader")
            time.sleep(2)
    try:
        unload = rig.run("unload", 1, "--timeout", 20, check=False).returncode
    finally:
        (folder / "filler").unlink(missing_ok=True)
    seen = f"the loader's ends: {deaths}; keyed requests: {dict(ends)}; unload exits {unload}"
    return bool(deaths or unload), seen


rigs.main(scenario)
