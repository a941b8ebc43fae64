#!/usr/bin/env python3
"""Only the standby's way to the bucket is slow. The ring's own hosts never ask the bucket, and the load takes the standby's time.

With --control the standby cannot reach the bucket at all.
"""
import time
import extras, releases
from rig import CONTROL, main

PLACE_S = 15


def scenario(rig):
    store = extras.minio(rig)
    relay = extras.Relay(rig, "relay", rig.address("minio"))
    rig.boot()
    direct, rig.env["AWS_ENDPOINT_URL"] = rig.env["AWS_ENDPOINT_URL"], f"http://{relay.address}"
    rig.node("agent", "spare")
    rig.env["AWS_ENDPOINT_URL"] = direct
    rig.joined(4)
    for seed in 1, 2:
        releases.upload(store, releases.release(rig, f"v{seed}", seed, vocab=30000))
    plan = lambda name: releases.plan(rig, f"s3://models/{name}", extra=f"[reload]\nplace_s = {PLACE_S}", standby=["spare"])
    began = time.monotonic()
    rig.run("load", plan("v1"))
    usual_s = time.monotonic() - began
    relay.cut()
    relay.rate, relay.refuses = 1e5, CONTROL
    began = time.monotonic()
    done = rig.run("load", plan("v2"), timeout=300)
    took_s = time.monotonic() - began
    said = [line for line in done.stderr.splitlines() if "fetching" in line][-1:]
    return took_s > 3 * PLACE_S, f"a load usually takes {usual_s:.0f} s, and this took {took_s:.0f} s: {said}"


main(scenario)
