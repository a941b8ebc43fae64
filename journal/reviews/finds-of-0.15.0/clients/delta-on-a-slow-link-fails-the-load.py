#!/usr/bin/env python3
"""A release with deltas is given up over a slow link, with no fault. With --control it has no deltas, sends four times as much, and loads."""
import random, time
import extras, releases
from rig import CONTROL, main

PLACE_S = 10


def change(tensors):
    draw = random.Random(2)
    for values in tensors.values():
        for at in range(0, len(values), 5):
            values[at] += draw.gauss(0, 0.1)


def scenario(rig):
    store = extras.minio(rig)
    relay = extras.Relay(rig, "relay", rig.address("minio"))
    rig.env["AWS_ENDPOINT_URL"] = f"http://{relay.address}"
    rig.boot()
    releases.upload(store, base := releases.release(rig, "v1", 1, vocab=30000))
    releases.upload(store, releases.release(rig, "v2", 1, None if CONTROL else base, vocab=30000, change=change))
    plan = lambda name: releases.plan(rig, f"s3://models/{name}", extra=f"[reload]\nplace_s = {PLACE_S}")
    rig.run("load", plan("v1"))
    relay.back, relay.rate, began = 0, 1e5, time.monotonic()
    done = rig.run("load", plan("v2"), check=False, timeout=300)
    return bool(done.returncode), f"{relay.back / 1e6:.1f} MB came in {time.monotonic() - began:.0f} s: {done.stderr.splitlines()[-1] if done.returncode else 'loaded'}"


main(scenario)
