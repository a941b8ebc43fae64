"""What the scripts on the order of loads share: a source whose step-2 is slow to answer."""

import subprocess
import threading

from rig import Broken
from scene import boot_apart, model, plan, publish, web

RING = {"east": ["h1", "h2"]}


def scene(rig, hosts=("h1", "h2"), **options):
    """step-1 serves. Reading step-2 sets `asked`, and then waits for `go`."""
    boot_apart(rig, hosts)
    server = web(rig)
    for step in 1, 2, 3:
        publish(rig, model(rig, step))
    rig.run("load", plan(rig, "plan", f"{server.url}/v1", RING, **options), "--label", "step-1")
    server.asked, server.go = threading.Event(), threading.Event()
    rig.cleanups.append(server.go.set)

    def hook(request):
        if "/v2/" in request.path and not server.go.is_set():
            server.asked.set()
            return 503
        return 0

    server.hook = hook
    return server


def reading(server):
    if not server.asked.wait(60):
        raise Broken("the slow source was never asked")


def command(rig, name, *args):
    return rig.spawn(name, [rig.exe, *args, "--cluster", rig.cluster], )
