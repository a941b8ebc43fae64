#!/usr/bin/env python3
"""A URL's credentials expire, and the loader goes on giving them to hosts that have good ones of their own.

The operator moves the password from the plan's URL to each machine's netrc, and loads the plan again.
A host then loses its disk. With --control the first URL has no credentials either.
With --rollback the second load has --force, so it makes a generation. Other weights follow, and a rollback returns to it.
"""

import base64
import shutil
import sys
import time

from rig import CONTROL, healthy, main
from scene import boot_apart, disk, model, plan, publish, tell, web

RING, TABLES = {"east": ["h1", "h2"]}, "[reload]\nplace_s = 15"


def scenario(rig):
    (netrc := rig.root / "netrc").write_text("machine 127.0.0.1 login user password lasting\n")
    netrc.chmod(0o600)
    boot_apart(rig, ["h1", "h2"])
    server, valid, refused = web(rig), {"user:brief", "user:lasting"}, []

    def hook(request):
        login = base64.b64decode(request.headers.get("Authorization", "").removeprefix("Basic ")).decode()
        return 0 if login in valid else refused.append(login) or 401

    server.hook = hook
    for step in 1, 2:
        publish(rig, model(rig, step, layer_mb=1))
    url = server.url if CONTROL else server.url.replace("//", "//user:brief@")
    rig.run("load", plan(rig, "first", f"{url}/v1", RING, TABLES))
    valid.remove("user:brief")
    bare = plan(rig, "bare", f"{server.url}/v1", RING, TABLES)
    rolls_back = "--rollback" in sys.argv
    tell(rig, "load", bare, *["--force"] * rolls_back)
    if rolls_back:
        rig.run("load", plan(rig, "second", f"{server.url}/v2", RING, TABLES))
        rig.run("rollback")
    rig.stop("h2")
    shutil.rmtree(rig.state("h2"))
    shutil.rmtree(disk(rig, "h2") / "ringserve-weights")
    rig.start("h2")
    time.sleep(8)
    tell(rig, "load", bare)
    end = time.monotonic() + 30
    while time.monotonic() < end and not healthy(rig.addresses["gw1"]):
        time.sleep(1)
    tell(rig, "status")
    is_up = healthy(rig.addresses["gw1"])
    return not is_up, f"the model is {'up' if is_up else 'down'}, and the source has refused {len(refused)} requests by {set(refused)}"


main(scenario)
