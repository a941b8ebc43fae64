#!/usr/bin/env python3
"""An amendment beside a canary of weights alone leaves the serving generation with its own host as its standby.

It swaps a stage's host with the ring's standby. After `abort` the ring's last host is killed, and the model stays down.
With --control there is no canary.
"""

import signal
import time

from rig import CONTROL, healthy, main
from scene import hosts_in_use, model, must, plan, start_loader, tell

TABLES = "[reload]\nplace_s = 10\n"


def scenario(rig):
    start_loader(rig)
    for name in "h1", "h2", "h3":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(4)
    first, second = model(rig, 1), model(rig, 2)
    rig.run("load", plan(rig, "first", first, {"east": ["h1", "h2"]}, TABLES, standby=["h3"]))
    if not CONTROL:
        saved = must(rig, "load", weights=str(second), hold=0.05)
        must(rig, "wait", generation=saved["generation"])
    source = first if CONTROL else second
    rig.run("load", plan(rig, "amended", source, {"east": ["h1", "h3"]}, TABLES, standby=["h2"]), "--amend")
    if not CONTROL:
        rig.run("abort")
    print(rig.run("plan", "show").stdout.partition("[[rings]]")[2])
    print(rig.run("status").stdout.splitlines()[0])
    victim = hosts_in_use(rig)[-1]
    rig.stop(victim, signal.SIGKILL)
    time.sleep(8)
    end = time.monotonic() + 40
    while time.monotonic() < end and not healthy(rig.addresses["gw1"]):
        time.sleep(1)
    tell(rig, "status")
    is_up = healthy(rig.addresses["gw1"])
    return not is_up, f"after the loss of {victim}, the model is {'up' if is_up else 'down for 48 s'}"


main(scenario)
