#!/usr/bin/env python3
"""Flex requests with idempotency keys wait for their first token. After a rollback serves, the rejected weights answer them all.

With --control they have no keys. With --share the weights are a canary, whose share is set to 0%, and no request has a key.
"""
import sys, time
from concurrent.futures import ThreadPoolExecutor
from rig import CONTROL, main, post, wait_for

SHARE, COUNT = "--share" in sys.argv, 40


def scenario(rig):
    rig.boot()
    plan = lambda seed: rig.plan("plan", seed, settings="row_us = 500")
    rig.run("load", plan(1))
    rig.run("load", plan(2), *(["--hold", "100%"] if SHARE else []))

    def ask(number):
        body = {"model": "m", "prompt": f"{number} " + "a " * 200, "max_tokens": 1, "service_tier": "flex"}
        key = {} if CONTROL or SHARE else {"Idempotency-Key": f"line-{number}"}
        status, reply = post(rig.address("gw1"), body, key, timeout=200)
        return time.monotonic(), reply.get("system_fingerprint")

    with ThreadPoolExecutor(COUNT) as threads:
        asked = [threads.submit(ask, number) for number in range(COUNT)]
        time.sleep(2)
        if SHARE:
            rig.run("promote", "--share", "0%")
        else:
            rig.spawn("rollback", [rig.exe, "rollback", "--cluster", rig.cluster])
            wait_for("the rollback to serve", lambda: rig.answer()[1] == 3)
        since = time.monotonic()
        answers = [each.result() for each in asked]
    late = [at - since for at, generation in answers if at > since + 3 and generation == "generation-2"]
    return bool(late), f"{len(late)} of {COUNT} got their first token from generation 2, 3 to {max(late, default=3):.0f} s after it was withdrawn"


main(scenario)
