#!/usr/bin/env python3
"""After a gateway has gone back to 0.14.0 ($OLD), the ids that it gives on a canary get 403 at 0%.

The canary was saved while all gateways were new, so it is marked as sealed. --control keeps gw2 new.
"""

import json
import os
import time

from rig import CONTROL, Broken, healthy, main, wait_for
from web import call, serve

OLD = os.environ.get("OLD", "ringserve-0.14.0")


def scenario(rig):
    serve(rig, 'a = "sk-a"\n', gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("v2", 2), "--hold", "99%")

    def ask(name, n, headers=None):
        status, _, text = call(rig.addresses[name], "POST", "/v1/completions", {"prompt": f"p{n}", "max_tokens": 4}, "sk-a", headers)
        return status, json.loads(text)

    rig.stop("gw2")
    rig.start("gw2", None if CONTROL else OLD)
    wait_for("gw2", lambda: healthy(rig.addresses["gw2"]))
    time.sleep(3)
    ids = {(name, n): body["id"] for name in ("gw1", "gw2") for n in range(3)
           if (body := ask(name, n)[1])["system_fingerprint"] == "generation-2"}
    if len(ids) < 4:
        raise Broken("the canary drew too few")
    rig.run("promote", "--share", "0%")
    time.sleep(1)
    seen = {(name, to, ask(to, n, {"Idempotency-Key": key})[0]) for (name, n), key in ids.items() for to in ("gw1", "gw2")}
    return any(status != 200 for *_, status in seen), f"(answered by, resent to, status): {sorted(seen)}"


main(scenario)
