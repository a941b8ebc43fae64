#!/usr/bin/env python3
"""A cluster was recovered once under 0.10.0, converted by 0.14.0, and now runs $RINGSERVE.
The loader's disk (with --backup: the backup) is put back to before the conversion. All three
holders are sound and running, so the loader must catch up from them.

RINGSERVE_0_10 and RINGSERVE_0_14 name those releases. --control leaves out the early recovery.
"""

import os
import shutil
import sys
import time

from rig import CONTROL, OLD, RINGSERVE, Broken, healthy, main, wait_for

NODES = ["gw1", "h1", "h2"]
KEY = {"Idempotency-Key": "order-1"}


def start_all(rig, program):
    rig.exe = program
    for name in "loader", *NODES:
        rig.start(name)
    rig.joined(3)


def restore(rig, backup):
    for file in rig.state("loader").glob("*.sqlite*"):
        file.unlink()
    shutil.copytree(backup, rig.state("loader"), dirs_exist_ok=True)


def loads(rig):
    return [load["generation"] for load in rig.json("history")["loads"]]


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("v1", 1))
    rig.answer()
    if not CONTROL:
        rig.run("backup", first := rig.root / "first")
        rig.stop("loader")
        restore(rig, first)
        rig.start("loader")
        rig.joined(3)
        rig.run("recover", "--yes")
        for gap in rig.usage()["gap_details"]:
            rig.run("usage", "--accept", gap["id"])
    rig.run("backup", backup := rig.root / "before-the-upgrade")
    rig.stop_all([*NODES, "loader"])
    shutil.copytree(rig.state("loader"), image := rig.root / "image")

    start_all(rig, os.environ["RINGSERVE_0_14"])
    rig.answer()
    if not CONTROL:
        rig.run("recover", "--accept-keys", check=False)
    wait_for("the conversion", lambda: rig.problems() == {} and len(rig.status()["holders"]) == 3)
    rig.stop_all([*NODES, "loader"])
    start_all(rig, RINGSERVE)
    generation = rig.json("load", rig.plan("v2", 2))["generation"]
    rig.answer(headers=KEY)
    wait_for("a sound cluster", lambda: rig.problems() == {})
    before = loads(rig)

    rig.stop("loader")
    if "--backup" in sys.argv:
        restore(rig, backup)
    else:
        shutil.rmtree(rig.state("loader"))
        shutil.copytree(image, rig.state("loader"))
    rig.start("loader")
    end = time.monotonic() + 30
    while time.monotonic() < end:
        if rig.problems() == {} and loads(rig) == before:
            return False, f"the loader caught up, and has the generations {before}"
        time.sleep(1)
    print("problems:", rig.problems(), "holders:", rig.status()["holders"], "history:", loads(rig))
    done = rig.run("recover", "--yes", check=False)
    print("recover --yes:", done.returncode, done.stdout, done.stderr)
    done = rig.run("recover", "--plan", rig.plan("v2", 2), "--accept-keys", check=False)
    print("recover --plan:", done.returncode, done.stderr[-200:])
    print("the confirmed key, with another prompt, gets", rig.ask(prompt="Other", headers=KEY)[0])
    return True, f"history had {before}, with three sound holders; it now has {loads(rig)}"


main(scenario, OLD)
