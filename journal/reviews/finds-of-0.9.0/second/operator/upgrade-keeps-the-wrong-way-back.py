"""After the upgrade, `rollback` still takes the default that 0.8.0 had noted.

Under 0.8.0: load good, load bad, and load bad on other hosts. Upgrade, and run `rollback`.
With `--unloaded`, bad is also unloaded before the upgrade. The control does all on the new release.
"""

import sys

from rig import CONTROL, RINGSERVE, main
from upgrading import OLD, stop_all


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("good", 1))
    good = rig.answer()[0]
    rig.run("load", rig.plan("bad", 2))
    bad = rig.answer()[0]
    rig.run("load", rig.plan("bad2", 2, hosts=("h2", "h1")))
    if "--unloaded" in sys.argv:
        rig.run("unload", 3)
    stop_all(rig)
    for name in rig.commands:
        rig.start(name)
    rig.joined(3)
    for _ in range(2):
        done = rig.run("rollback", check=False)
        print(done.returncode, (done.stdout + done.stderr).strip())
    if done.returncode:
        return False, "rollback was refused"
    text = rig.answer()[0]
    return text == bad, f"rollback exits 0, and the { {good: 'good', bad: 'bad'}[text] } weights answer"


main(scenario, RINGSERVE if CONTROL else OLD)
