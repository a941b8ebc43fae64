"""After the backup, one amendment removes ring west, and another brings it back on a new host.

The second also removes east. West's old host is switched off, and the machine with the loader and
the only gateway is then lost. The control gives the returning ring a new name.
"""

import shutil
import signal
import time

from restoring import put_back
from rig import CONTROL, main


def plan(rig, **rings):
    path = rig.plan("a", 1, hosts=("h1",))
    text = path.read_text().partition("[[rings]]")[0]
    for name, host in rings.items():
        text += f'[[rings]]\nname = "{name}"\nstages = [{{ host = "{host}", layers = "0-7" }}]\n'
    path.write_text(text)
    return path


def stages(rig):
    return [(each["ring"], each["host"], each["state"]) for each in rig.status()["stages"]]


def scenario(rig):
    rig.boot(("h1", "h2", "h3"))
    rig.run("load", plan(rig, east="h1", west="h2"))
    rig.run("backup", "copy")
    rig.run("load", plan(rig, east="h1"), "--amend")
    rig.run("load", plan(rig, **{"north" if CONTROL else "west": "h3"}), "--amend")
    time.sleep(3)
    rig.stop("h2")
    rig.answer()
    before = stages(rig)
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(rig.state(name))
    rig.state("loader").mkdir()
    put_back(rig, "copy")
    rig.start("loader")
    rig.start("gw1")
    rig.joined(3)
    rig.run("recover", "--yes")
    time.sleep(15)
    status = rig.ask()[0]
    return (
        status != 200,
        f"a request gets {status}; the stages were {before}, and are {stages(rig)}",
    )


main(scenario)
