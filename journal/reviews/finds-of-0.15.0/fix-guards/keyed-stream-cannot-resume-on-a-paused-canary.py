#!/usr/bin/env python3
"""A stream with its own Idempotency-Key gets 403 when it is resumed on a canary whose share is now 0.

http.md: at 0% a key "may resend only what that generation drew, and with its own Idempotency-Key if
it had one". The canary draws a keyed stream, the operator sets the share to 0 and replaces a host
of the canary, and the stream's gateway is killed and started again. The client resumes with its key and Last-Event-ID.
With --control no host is replaced.
"""

import time

from rig import CONTROL, Broken, healthy, main, wait_for
from streams import Stream
from web import write_keys

SETTINGS = "load_s = 0\nbatch_ms = 5"


def scenario(rig):
    keys = write_keys(rig, 'a = "sk-a"\n', 0)
    rig.boot(("h1", "h2", "h3", "h4", "h5"), ("gw1",), gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("v1", 1, settings=SETTINGS))
    rig.run("load", rig.plan("v2", 2, hosts=("h3", "h4"), settings=SETTINGS), "--hold", "99%")
    time.sleep(1)
    key = {"Idempotency-Key": "order-17"}
    first = Stream(rig.addresses["gw1"], "sk-a", "Hello", 600, key)
    wait_for("tokens", lambda: first.event_id)
    if first.first["system_fingerprint"] != "generation-2":
        raise Broken("the stream did not draw the canary")
    rig.run("promote", "--share", "0%")
    rig.stop("gw1", 9)
    first.join()
    if first.done:
        raise Broken("the stream ended too early")
    if not CONTROL:
        rig.run("replace", "h4", "--with", "h5")
    rig.start("gw1")
    wait_for("the gateway", lambda: healthy(rig.addresses["gw1"]))
    time.sleep(1)
    rest = Stream(rig.addresses["gw1"], "sk-a", "Hello", 600, key | {"Last-Event-ID": first.event_id})
    wait_for("the rest", lambda: rest.times or rest.error)
    again = Stream(rig.addresses["gw1"], "sk-a", "Hello", 600, key)
    wait_for("a resend", lambda: again.times or again.error)
    rig.stop("gw1", 9)
    return rest.status != 200, f"the resume got {rest.status} {rest.error[:130]}; a resend from the start got {again.status}"


main(scenario)
