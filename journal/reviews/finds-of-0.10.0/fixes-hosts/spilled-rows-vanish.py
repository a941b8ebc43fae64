"""Rows are counted only in /dev/shm, which is then emptied. They must be billed, or leave a gap.

The host is killed, with no loader there. The argument is the disk's fault: `frozen`, `thawed`
(before the kill, so no gap is due), `read-only` (ext4), `failing` (btrfs) or `no-files` (the default: it
takes neither rows nor new files). With `--control`, memory is kept.
"""

import json
import sys
import time

from disks import Clients, mount, sh
from rig import CONTROL, main

fault = next((each for each in sys.argv[1:] if each != "--control"), "no-files")


def scenario(rig):
    folder = mount(rig, "h2", "mkfs.btrfs -q" if fault == "failing" else "mkfs.ext4 -q")
    image = rig.root / "h2.img"
    rig.boot(hosts=("h2",))
    rig.run("load", rig.plan("a", 1, hosts=("h2",), settings="load_s = 0\nbatch_ms = 2"))
    clients = Clients(rig)
    clients.during(2)
    rig.stop("loader")
    freeze = f"fsfreeze -f {folder}", f"fsfreeze -u {folder}"
    remount = f"umount {folder}; mount -o loop {image} {folder}"
    files = f"{folder}/usage {folder}/usage/*.record"
    harm, mend = {
        "frozen": freeze,
        "thawed": freeze,
        "read-only": (f"mount -o remount,abort {folder}", remount),
        "failing": (
            f"sync -f {folder}; chattr +i {image}; touch {folder}/a; sync -f {folder} || true",
            f"chattr -i {image}; {remount}",
        ),
        "no-files": (f"chattr +i {files}", f"chattr -i {files}"),
    }[fault]
    sh(harm)
    try:
        clients.during(1.5)
        ended = [usage for _, _, usage in clients.ends if usage]
        clients.going = False
        if fault == "thawed":
            clients.stop()
            sh(mend)
            time.sleep(5)
        sh(f"kill -9 $(pgrep -s {rig.processes['h2'].pid})")
        time.sleep(1)
        if not CONTROL:
            sh("rm -f /dev/shm/ringserve-{spilled,marks,returned}*")
    finally:
        print(sh(mend, check=False).stderr, end="")
    rig.processes.pop("h2").wait()
    rig.start("loader")
    rig.start("h2")
    time.sleep(8)
    report = json.loads(rig.run("usage", "--json", "--by", "stage", check=False).stdout)
    counted = sum(line["rows"] for line in report["stages"])
    rows = sum(e["total_tokens"] - e["prompt_tokens_details"]["cached_tokens"] - 1 for e in ended)
    is_wrong = bool(report["gaps"]) if fault == "thawed" else counted < rows and not report["gaps"]
    return is_wrong, f"{counted} rows counted, at least {rows} run: {report['gaps']}"


main(scenario)
