"""The backup has a canary that was since promoted, and the next canary runs.

The machine with the loader and the only gateway is lost. With `--no-next` there is no next canary.
The control takes the backup before the first canary.
"""

import shutil
import signal
import sys
import time

from restoring import put_back
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "before")
    rig.run("load", rig.plan("b", 2), "--hold", "0%")
    rig.run("backup", "during")
    rig.run("promote")
    if "--no-next" not in sys.argv:
        rig.run("load", rig.plan("c", 3), "--hold", "0%")
    print("before the loss, generation", rig.answer()[1], "answers")
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(rig.state(name))
    rig.state("loader").mkdir()
    put_back(rig, "before" if CONTROL else "during")
    rig.start("loader")
    rig.start("gw1")
    rig.joined(3)
    done = rig.run("recover", "--yes", check=False)
    print(done.stderr, done.stdout)
    if done.returncode:
        return False, "recover refused, and changed nothing"
    time.sleep(5)
    status, body = rig.ask()
    loads = [(e["generation"], e["state"], e.get("outcome")) for e in rig.json("history")["loads"]]
    return status != 200, f"a request gets {status} {body.get('error', '')}; the loads are {loads}"


main(scenario)
