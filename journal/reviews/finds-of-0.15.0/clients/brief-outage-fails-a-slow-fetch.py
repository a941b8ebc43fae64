#!/usr/bin/env python3
"""The bucket is away for 3 s, late in a slow fetch. The load is given up while bytes arrive at the full rate.

PLACE_S=60 runs it with the default limit, and a link that is four times slower.
"""
import os, threading, time
import extras, releases
from rig import CONTROL, main

PLACE_S = int(os.environ.get("PLACE_S", 15))


def scenario(rig):
    store = extras.minio(rig)
    relay = extras.Relay(rig, "relay", rig.address("minio"))
    rig.env["AWS_ENDPOINT_URL"] = f"http://{relay.address}"
    rig.boot()
    for seed in 1, 2:  # Each has two tensors of 3.8 MB.
        releases.upload(store, releases.release(rig, f"v{seed}", seed, vocab=30000))
    limit = f"[reload]\nplace_s = {PLACE_S}"
    rig.run("load", releases.plan(rig, "s3://models/v1", extra=limit))
    relay.back, relay.rate = 0, 4e6 / PLACE_S
    back = []

    def outage():
        while relay.back < 6.5e6:
            time.sleep(0.05)
        relay.refuses = True
        relay.cut()
        time.sleep(3)
        relay.refuses = False
        back.append((time.monotonic(), relay.back))

    if not CONTROL:
        threading.Thread(target=outage, daemon=True).start()
    done = rig.run("load", releases.plan(rig, "s3://models/v2", extra=limit), check=False, timeout=600)
    if not done.returncode:
        return False, "the load completed"
    since, sent = time.monotonic() - back[0][0], relay.back - back[0][1]
    return True, f"the bucket had been back for {since:.0f} s, and had sent {sent / 1e6:.1f} MB: {done.stderr.splitlines()[-1]}"


main(scenario)
