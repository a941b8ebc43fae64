#!/usr/bin/env python3
"""An amendment beside a canary of weights alone fails and is undone, but the serving generation keeps its limits.

It lowers `queue_s`, and adds a ring on a paused host. With --control there is no canary.
"""

import signal

from rig import CONTROL, Broken, main
from scene import model, must, plan, start_loader, tell

TABLES = "[reload]\nplace_s = 10\n"


def scenario(rig):
    start_loader(rig)
    for name in "h1", "h2", "h3":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(4)
    first, second = model(rig, 1), model(rig, 2)
    rig.run("load", plan(rig, "first", first, {"east": ["h1", "h2"]}, TABLES))
    if not CONTROL:
        saved = must(rig, "load", weights=str(second), hold=0.05)
        must(rig, "wait", generation=saved["generation"])
    source = first if CONTROL else second
    rig.processes["h3"].send_signal(signal.SIGSTOP)
    rings, tables = {"east": ["h1", "h2"], "west": ["h3"]}, TABLES + "[limits]\nqueue_s = 3"
    if not tell(rig, "load", plan(rig, "amended", source, rings, tables), "--amend").returncode:
        raise Broken("the amendment did not fail")
    if not CONTROL:
        rig.run("abort")
    [line] = [each for each in rig.run("plan", "show").stdout.splitlines() if each.startswith("queue_s")]
    return line == "queue_s = 3.0", f"after the failed amendment, the serving generation has {line}"


main(scenario)
