#!/usr/bin/env python3
"""After a gateway's reboot and a ring's move, `--until serving` returns while a cut-off gateway gives old weights.

gw1 is killed and starts with another boot id. The ring's only host is replaced. gw2 then loses only its link to
the loader, while a long answer runs. The loader reaches the old ring throughout, and should wait for it to close.
With --control gw1 keeps its boot id. With --lost h1 is killed, and its standby h2 takes over.
With --address h1 stays, and comes back on another port.
With --forget nothing reboots, but a third gateway is killed and forgotten.
"""

import json
import shutil
import signal
import sys
import threading
import time

from boots import rebooted
from bucket import Relay
from rig import CONTROL, Broken, main, post, wait_for
from scene import hosts_in_use, model, plan, start_loader, tell

TABLES = "[stand_in]\nbatch_ms = 5"


def scenario(rig):
    start_loader(rig)
    relay = Relay(rig, "relay", rig.address("loader"))
    shutil.copytree(rig.cluster, folder := rig.root / "gw2")
    settings = json.loads((folder / "cluster.json").read_text()) | {"loaders": [relay.address]}
    (folder / "cluster.json").write_text(json.dumps(settings))
    for name in "h1", "h2":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.node("gateway", "gw2", folder=folder)
    if forgets := "--forget" in sys.argv:
        rig.node("gateway", "gw3")
    rig.joined(4 + forgets)
    first, second = model(rig, 1), model(rig, 2)
    host = "h1" if "--address" in sys.argv else "h2"
    rig.run("load", plan(rig, "first", first, {"east": ["h1"]}, TABLES, standby=["h2"] * ("--lost" in sys.argv)))
    rig.stop("gw1", signal.SIGKILL)
    argv = [rig.exe, *rig.commands["gw1"]]
    rig.spawn("gw1", argv if CONTROL or forgets else rebooted(rig, argv))
    if forgets:
        rig.stop("gw3", signal.SIGTERM if CONTROL else signal.SIGKILL)
        time.sleep(3)
        if not CONTROL:
            rig.run("forget", "gateway", "gw3")
    rig.answer()
    if "--lost" in sys.argv:
        rig.stop("h1", signal.SIGKILL)
        wait_for("the standby", lambda: hosts_in_use(rig) == ["h2"], step=1)
    elif "--address" in sys.argv:
        rig.stop("h1")
        del rig.addresses["h1"]
        rig.node("agent", "h1")
        time.sleep(5)
    else:
        rig.run("replace", "h1", "--with", "h2")
    rig.answer("gw2")
    time.sleep(3)
    relay.is_cut = True
    time.sleep(12)
    long = threading.Thread(target=rig.ask, kwargs={"max_tokens": 1000, "ignore_eos": True}, daemon=True)
    long.start()
    time.sleep(2)
    if not long.is_alive():
        raise Broken("the long answer has ended")
    done = tell(rig, "load", plan(rig, "second", second, {"east": [host]}, TABLES), "--until", "serving")
    if done.returncode:
        raise Broken("the load failed")
    old = 0
    for number in range(10):
        try:
            _, body = post_briefly(rig, number)
        except OSError:
            continue
        old += body.get("system_fingerprint", "").split("-")[1:2] == ["1"]
    return old > 0, f"{old} of 10 new requests got generation 1 after `--until serving` had returned"


def post_briefly(rig, number):
    return post(rig.addresses["gw2"], {"model": "m", "prompt": f"new {number}", "max_tokens": 3}, timeout=1.5)


main(scenario)
