"""A store on btrfs is upgraded from the release in RINGSERVE_OLD. Then its disk fills.

The old loader is killed, as by an earlier full disk. In the control, it is stopped in order.
Needs root and a loop device.
"""

import os
import signal
import time
import uuid
from collections import Counter

import disks
from rig import CONTROL, RINGSERVE, main


def scenario(rig):
    folder = disks.mount(rig, "loader", "mkfs.btrfs -q")
    rig.boot()
    rig.run("load", rig.plan("one", 1))
    rig.answer(headers={"Idempotency-Key": "first"})
    for name in "gw1", "h1", "h2":
        rig.stop(name)
    rig.stop("loader", signal.SIGTERM if CONTROL else signal.SIGKILL)
    time.sleep(2)
    rig.exe = RINGSERVE
    for name in rig.commands:
        rig.start(name)
    rig.joined(3)
    rig.answer()
    print(disks.sh(f"cd {folder}; lsattr *sqlite*").stdout)
    ends, deaths, end, fill_at = Counter(), [], time.monotonic() + 50, 0
    while time.monotonic() < end and len(deaths) < 3:
        if time.monotonic() > fill_at:
            disks.sh(f"cat /dev/zero >> {folder}/filler; sync -f {folder}", check=False)
            fill_at = time.monotonic() + 2
        ends[rig.ask(headers={"Idempotency-Key": uuid.uuid4().hex})[0]] += 1
        if code := rig.processes["loader"].poll():
            deaths.append(signal.Signals(-code).name if code < 0 else code)
            rig.start("loader")
            time.sleep(2)
    try:
        unload = rig.run("unload", 1, "--timeout", 20, check=False).returncode
    finally:
        (folder / "filler").unlink(missing_ok=True)
    seen = f"the loader's ends: {deaths}; keyed requests: {dict(ends)}; unload exits {unload}"
    return bool(deaths or unload), seen


main(scenario, os.environ["RINGSERVE_OLD"])
