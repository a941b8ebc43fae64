#!/usr/bin/env python3
"""After a backup, an amendment changes a ring's standbys. Every copy of the log is then lost.

`recover --yes` must list the amendment and refuse. The control amends a limit instead.
"""

import shutil

from rig import CONTROL, main, wait_for

NODES = ["h1", "h2", "h3", "h4", "gw1"]


def standbys(rig):
    return [line for line in rig.run("plan", "show").stdout.splitlines() if "standby" in line]


def scenario(rig):
    rig.boot(hosts=NODES[:4])
    rig.run("load", rig.plan("a", 1, standby=["h3"]))
    rig.run("backup", backup := rig.root / "backup")
    if CONTROL:
        plan = rig.plan("a", 1, standby=["h3"], extra="[limits]\nsessions = 7")
    else:
        plan = rig.plan("a", 1, standby=["h4"])
    rig.run("load", plan, "--amend")
    before = standbys(rig)
    rig.stop("loader")
    for file in rig.state("loader").glob("*.sqlite*"):
        file.unlink()
    shutil.copytree(backup, rig.state("loader"), dirs_exist_ok=True)
    for name in NODES:
        rig.stop(name)
        shutil.rmtree(rig.state(name) / "log-copy", ignore_errors=True)
        rig.start(name)
    rig.start("loader")
    rig.joined(len(NODES))
    wait_for("the halt", lambda: rig.problems())
    done = rig.run("recover", "--yes", check=False)
    print(done.stderr, done.stdout)
    if done.returncode and "--take-back" in done.stderr:
        return False, "it refused, and listed the amendment"
    after = standbys(rig)
    return after != before, f"`recover --yes` exits {done.returncode}; {before} became {after}"


main(scenario)
