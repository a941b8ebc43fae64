"""A late log falls in an exported period if its node is the first to reach a restored loader.

A site, gw2 and h1, is cut off and serves. Its gaps are accepted, and a period is exported.
The store is restored, and the site's link is back 3 s before the others'.
In the control it is back 3 s after theirs.
"""

import time

from desk import accept_all, add_ring, behind_relay, moment, tokens
from restoring import put_back
from rig import CONTROL, main


def billed(rig, *words):
    report = rig.json("usage", "--by", "tenant", *words)
    return sum(line["completion_tokens"] for line in report["tenants"]), report["complete"]


def scenario(rig):
    rig.boot(hosts=(), gateways=())
    near, near_folder = behind_relay(rig, "near")
    far, far_folder = behind_relay(rig, "far")
    for role, name in ("agent", "h2"), ("gateway", "gw3"), ("gateway", "gw1"):
        rig.node(role, name, folder=near_folder)
    rig.node("gateway", "gw2", folder=far_folder)
    rig.node("agent", "h1", folder=far_folder)
    rig.joined(5)
    rig.run("load", add_ring(rig.plan("a", 1, hosts=("h1",)), "west", "h2"))
    sent = tokens(rig, "gw1", 5, "a")
    rig.run("backup", "b")
    far.cut()
    sent += tokens(rig, "gw2", 20, "b")
    print("accepted:", accept_all(rig))
    until = moment()
    exported, _ = billed(rig, "--until", until, "--require-complete")
    rig.stop("loader")
    near.cut()
    put_back(rig, "b")
    first, second = (near, far) if CONTROL else (far, near)
    first.heal()
    rig.start("loader")
    rig.joined(2 if first is far else 3)
    time.sleep(3)
    second.heal()
    rig.joined(5)
    time.sleep(3)
    rig.run("recover", "--yes")
    time.sleep(5)
    print("accepted:", accept_all(rig))
    again, later = billed(rig, "--until", until), billed(rig, "--since", until)
    return exported + later[0] != sent, (
        f"{sent} tokens sent, {exported} exported, next period {later}, the export again {again}"
    )


main(scenario)
