"""A gateway and its ring are cut off from the loader. The gateway crashes, restarts and serves.

Their gaps are accepted, and the period is exported. A backup is then restored, and every node is
back before `recover`, the cut ones last. In the control the gateway does not crash.
"""

import signal
import time

from desk import accept_all, behind_relay, moment, tokens
from restoring import restore
from rig import CONTROL, main


def billed(rig, *words):
    report = rig.json("usage", "--by", "tenant", *words)
    return sum(line["completion_tokens"] for line in report["tenants"]), report["complete"]


def scenario(rig):
    rig.boot(hosts=("h1", "h2"))
    relay, folder = behind_relay(rig)
    rig.node("agent", "h3", folder=folder)
    rig.node("gateway", "gw2", folder=folder)
    rig.joined(5)
    rig.run("load", rig.plan("a", 1, hosts=("h3",)))
    sent = tokens(rig, "gw2", 5, "before")
    rig.run("usage")
    rig.run("backup", "b")
    relay.cut()
    if not CONTROL:
        rig.stop("gw2", signal.SIGKILL)
        rig.start("gw2")
    time.sleep(5)
    sent += tokens(rig, "gw2", 20, "cut off")
    one = moment()
    print("accepted:", accept_all(rig))
    first, _ = billed(rig, "--until", one, "--require-complete")
    restore(rig, "b", 3)
    time.sleep(5)
    relay.heal()
    rig.joined(5)
    time.sleep(5)
    rig.run("recover", "--yes")
    time.sleep(5)
    print("accepted:", accept_all(rig))
    second = billed(rig, "--since", one, "--until", moment())
    again = billed(rig, "--until", one)
    return first + second[0] != sent, (
        f"{sent} tokens sent, {first} exported, and {second} in the next period; "
        f"the export again: {again}"
    )


main(scenario)
