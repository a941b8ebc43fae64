"""After the backup, `load --amend` puts a new ring in the place of the old, whose host is given up.

With `--share`, `promote --share 0%` takes a canary out of traffic instead. The machine with the
loader and the only gateway is then lost. The control takes the backup before the load.
"""

import shutil
import signal
import sys
import time
from collections import Counter

from restoring import put_back
from rig import CONTROL, main

SHARE = "--share" in sys.argv


def replies(rig):
    answers = (rig.ask(prompt=f"{number} {time.time()}") for number in range(30 if SHARE else 2))
    return Counter(body.get("system_fingerprint", status) for status, body in answers)


def scenario(rig):
    rig.boot()
    rig.run("backup", "before")
    rig.run("load", rig.plan("a", 1, hosts=("h1",)))
    if SHARE:
        rig.run("load", rig.plan("b", 2, hosts=("h1",)), "--hold", "50%")
        rig.run("backup", "after")
        rig.run("promote", "--share", "0%")
    else:
        rig.run("backup", "after")
        plan = rig.plan("b", 1, hosts=("h2",))
        plan.write_text(plan.read_text().replace("east", "west"))
        rig.run("load", plan, "--amend")
        rig.stop("h1")
    time.sleep(3)
    before = replies(rig)
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(rig.state(name))
    rig.state("loader").mkdir()
    put_back(rig, "before" if CONTROL else "after")
    rig.start("loader")
    rig.start("gw1")
    rig.joined(2 + SHARE)
    done = rig.run("recover", "--yes", check=False)
    print(done.stderr, done.stdout)
    if done.returncode:
        return False, "recover refused, and changed nothing"
    time.sleep(15)
    stages = [(s["generation"], s["ring"], s["host"], s["state"]) for s in rig.status()["stages"]]
    after = replies(rig)
    return before != after, f"replies were {dict(before)}, and are {dict(after)}; stages: {stages}"


main(scenario)
