"""After `recover` with no backup, `load` completes while a cut-off gateway and ring serve old weights.

A new machine has taken the cut-off host's name. Nobody forgets the gateway. The control keeps the store.
`--forget` keeps it too, and ends `awaiting_marks` by forgetting that host.
"""

import shutil
import sys
import time

from desk import behind_relay
from rig import CONTROL, main


def scenario(rig):
    forgets = "--forget" in sys.argv and not CONTROL
    loses = not (forgets or CONTROL)
    idle = ("h2",) if forgets else ("h2", "h3")  # With two, most nodes stay in contact.
    rig.boot(hosts=idle)
    relay, folder = behind_relay(rig)
    rig.node("gateway", "gw2", folder=folder)
    rig.node("agent", "h1", folder=folder)
    rig.joined(len(idle) + 3)
    rig.run("load", rig.plan("a", 1, hosts=("h1",)))
    rig.answer("gw2")
    rig.stop("loader", 9)
    relay.cut()
    if loses:
        shutil.rmtree(rig.state("loader"))
        rig.run("recover", "--state-dir", rig.state("loader"))
    rig.start("loader")
    rig.joined(len(idle) + 1)
    if loses:
        print("absent at the recovery:", rig.json("recover", "--yes")["absent"])
    if forgets:
        print(rig.status()["problems"][0]["text"])
        rig.run("forget", "agent", "h1")
    rig.spawn("new", [
        rig.exe, "agent", "--name", "h1", "--listen", rig.address("new"),
        "--cluster", rig.cluster, "--state-dir", rig.state("new"),
    ])
    rig.joined(len(idle) + 2)
    plan = rig.plan("b", 2, hosts=("h1",), extra="[reload]\ndrain_s = 3")  # Or it takes 180 s.
    done = rig.run("load", plan, "--timeout", 30, check=False)
    time.sleep(3)
    status, body = rig.ask("gw2")
    got = body.get("system_fingerprint", status)
    said = (done.stdout or done.stderr).strip().splitlines()[-3:]
    seen = f"`load` exited {done.returncode} with {said}; a later request to gw2 got {got}"
    return done.returncode == 0 and got == "generation-1", seen


main(scenario)
