#!/usr/bin/env python3
"""A source answers 404 to a request with no credentials, as many private ones do. It refuses the plan's with 403 for 8 s.

The host then tries the bare URL, takes the 404 for a missing file, and the load fails with that cause.
With --control the source answers 401 to a request with no credentials. With --expired the refusals last.
"""

import sys
import time

from rig import CONTROL, main
from scene import boot_apart, model, plan, publish, tell, web


def scenario(rig):
    boot_apart(rig, ["h1"])
    server, first, bare = web(rig), [], []

    def hook(request):
        if not request.headers.get("Authorization"):
            bare.append(request.path)
            return 401 if CONTROL else 404
        if not first and '"the load is saved"' in rig.log("loader"):
            first.append(time.monotonic())
        return 403 if first and ("--expired" in sys.argv or time.monotonic() < first[0] + 8) else 0

    server.hook = hook
    publish(rig, model(rig, 1, layer_mb=1))
    url = server.url.replace("//", "//user:secret@")
    done = tell(rig, "load", plan(rig, "first", f"{url}/v1", {"east": ["h1"]}, "[reload]\nplace_s = 30"))
    is_wrong = "403" not in done.stderr if "--expired" in sys.argv else done.returncode != 0
    return is_wrong, f"the load exits with {done.returncode}; refusals began: {bool(first)}; {len(bare)} bare requests"


main(scenario)
