#!/usr/bin/env python3
"""A loader of 0.14.0 ($OLD) that takes over starts a queued checkpoint on a plan from before a confirmed amendment.

An operator adds the ring west by amendment, after the trainer's step-3 was queued behind step-2, and sets queue_s.
With --control the loader restarts in the same release.
"""

import os
import time

from order import RING, scene
from rig import CONTROL, Broken, main
from scene import call, label, must, plan, tell


def scenario(rig):
    server = scene(rig, ("h1", "h2", "h3"))
    code = [503]

    def hook(request):
        is_tensor = request.path.endswith("safetensors") and request.headers["Range"] != "bytes=0-0"
        return code[0] if is_tensor and "/v2/" in request.path else 0

    server.hook = hook
    must(rig, "load", weights=f"{server.url}/v2", label="step-2", next=True)
    last = must(rig, "load", weights=f"{server.url}/v3", label="step-3", next=True)["generation"]
    amended = plan(rig, "amended", f"{server.url}/v2", RING | {"west": ["h3"]}, "[limits]\nqueue_s = 33")
    if tell(rig, "load", amended, "--amend", "--no-wait").returncode:
        raise Broken("the amendment failed")
    rig.stop("loader")
    rig.start("loader", None if CONTROL else os.environ["OLD"])
    rig.joined(4)
    code[0] = 0
    call(rig, "wait", generation=last)
    tell(rig, "history")
    shown = rig.run("plan", "show").stdout
    lost = [each for each in ('"west"', "queue_s = 33") if each not in shown]
    return bool(lost), f"{label(rig)} answers; of the amendment, the plan in force lacks {lost}"


main(scenario)
