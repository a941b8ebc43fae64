"""The loader's machine is stolen. The operator rotates twice, restores a backup and recovers.

With `--no-backup` the journal is made empty. The control rotates once.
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
    rig.run("backup", "nightly")
    rig.run("load", rig.plan("b", 2))
    rig.run("unload", 1)
    rig.stop("loader", signal.SIGKILL)
    time.sleep(2)
    shutil.rmtree(rig.state("loader"))
    for _ in range(1 if CONTROL else 2):
        rig.run("credentials", "rotate", "--all")
        time.sleep(4)
    print("before the recovery, generation", rig.answer()[1], "answers")
    if "--no-backup" in sys.argv:
        rig.run("recover", "--state-dir", rig.state("loader"))
    else:
        rig.state("loader").mkdir()
        put_back(rig, "nightly")
    rig.start("loader")
    time.sleep(10)
    done = rig.run("recover", "--yes", check=False)
    print(done.stderr, done.stdout)
    time.sleep(15)
    print(rig.status()["problems"])
    status, body = rig.ask()
    loads = [(each["generation"], each["state"]) for each in rig.status()["loads"]]
    return done.returncode == 0 and (2, "serving") not in loads, (
        f"recover exits {done.returncode}; the loads are {loads}; "
        f"a request gets {status} {body.get('system_fingerprint') or body}"
    )


main(scenario)
