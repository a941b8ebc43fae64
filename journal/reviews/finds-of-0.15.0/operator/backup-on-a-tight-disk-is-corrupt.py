#!/usr/bin/env python3
"""`backup` while the loader's disk has 6 MiB free, some 200 times the log's size. Then every disk is lost.

With --control the disk has 40 MiB free. Needs root, for a tmpfs in a private mount namespace.
The product is right if `backup` fails, or if what it wrote restores the cluster.
"""

import os
import shutil
import subprocess
import sys
import time

if "PRIVATE_MOUNTS" not in os.environ:
    os.environ["PRIVATE_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

from rig import CONTROL, main

NODES = ["gw1", "h1", "h2"]


def tokens(rig):
    return sum(line["completion_tokens"] for line in rig.usage()["tenants"])


def scenario(rig):
    (disk := rig.state("loader")).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "disk", disk], check=True)
    rig.cleanups.append(lambda: subprocess.run(["umount", "-l", disk]))
    rig.boot()
    rig.run("load", rig.plan("plan", 1))
    for number in range(6):
        rig.answer(prompt=f"question {number}")
    billed = tokens(rig)
    with open(disk / "other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - ((40 if CONTROL else 6) << 20))
    done = rig.run("backup", backup := rig.root / "backup", check=False)
    print(done.stdout, done.stderr, "problems:", rig.problems())
    if done.returncode:
        return False, "`backup` failed, and said so"

    rig.stop_all([*NODES, "loader"])
    for name in NODES:
        shutil.rmtree(rig.state(name))
    for file in [*disk.glob("*.sqlite*"), disk / "other-data"]:
        file.unlink()
    shutil.copytree(backup, disk, dirs_exist_ok=True)
    for name in "loader", *NODES:
        rig.start(name)
    time.sleep(12)
    done = rig.run("recover", "--yes", check=False)
    print(done.stdout, done.stderr, rig.log("loader").splitlines()[-1])
    if done.returncode:
        return True, f"`backup` exited 0, but the cluster cannot be recovered from it: {done.stderr[-300:]}"
    time.sleep(4)
    loads, left = len(rig.json("history")["loads"]), tokens(rig)
    return (loads, left) != (1, billed), (
        f"`backup` exited 0 with 1 load and {billed} billed tokens; restored, there are {loads} loads and {left} tokens"
    )


main(scenario)
