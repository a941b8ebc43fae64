#!/usr/bin/env python3
"""A paused gateway's last count of a tenant's sessions stops its flex work at a healthy gateway.

A reload moves the ring's first host, while the tenant (`sessions = 2`) has two answers on the old
one. An idle gateway is paused. The answers end, and the tenant sends flex work to the other gateway.
With --control no gateway is paused.
"""

import signal
import time

from rig import CONTROL, Broken, main, wait_for
from streams import Stream
from web import serve, write_keys

SETTINGS = "load_s = 0\nbatch_ms = 5"


def scenario(rig):
    keys = write_keys(rig, 'a = { key = "sk-a", sessions = 2 }\nb = "sk-b"\n', 0)
    rig.boot(("h1", "h2", "h3", "h4"), ("gw1", "gw2"), gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("v1", 1, settings=SETTINGS))
    address = rig.addresses["gw1"]
    rig.answer(headers={"Authorization": "Bearer sk-a"})
    old = [Stream(address, "sk-a", f"p{n}", 350) for n in range(2)]
    rig.run("load", rig.plan("v2", 2, hosts=("h3", "h4"), settings=SETTINGS), "--until", "serving")
    time.sleep(2)
    if any(s.done or s.error for s in old):
        raise Broken("the old answers ended too early")
    if not CONTROL:
        rig.processes["gw2"].send_signal(signal.SIGSTOP)
    wait_for("the old answers", lambda: all(s.done for s in old))
    time.sleep(1)
    began = time.monotonic()
    own, other = (Stream(address, key, "flex", 5, service_tier="flex") for key in ("sk-a", "sk-b"))
    own.join(75)
    waited = time.monotonic() - began
    print(rig.run("status", check=False).stdout[:900])
    if not other.done:
        raise Broken(f"another tenant's flex work did not run: {other.error}")
    rig.stop("gw1", 9)
    return waited > 10, f"with no session on an idle ring, its flex request took {waited:.0f} s (done: {own.done}) {own.error}"


main(scenario)
