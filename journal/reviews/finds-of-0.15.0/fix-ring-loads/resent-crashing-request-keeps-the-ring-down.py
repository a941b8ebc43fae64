#!/usr/bin/env python3
"""One client that retries a request which crashes a stage keeps the ring down for everybody.

The client sends one bad request, and sends it again 1 s after each 500, with the same Idempotency-Key, for 100 s. Eight
others run short requests, and give up after 60 s. With --control the bad request is sent once.
"""

import time

from poison import Others, ask, boot, crashes
from rig import CONTROL, Broken, main


def scenario(rig):
    boot(rig, {"east": ["h1", "h2"]}, hosts=("h1", "h2"))
    others = Others(rig)
    time.sleep(10)
    calm = others.seen["ok"] / 10
    began, sent, before = time.monotonic(), 0, None
    while (passed := time.monotonic() - began) < 100:
        if passed > 20 and before is None:
            before = passed, others.seen["ok"]
        if not (CONTROL and sent):
            got = ask(rig, 60, {"Idempotency-Key": "one"}, prompt=[1, 666, 2], max_tokens=2)
            sent += 1
            print(f"{time.monotonic() - began:4.0f} s: {got}; {crashes(rig)} crashes; others: {dict(others.seen)}", flush=True)
        time.sleep(1)
    others.going = False
    if not (calm and crashes(rig) and before):
        raise Broken("nothing was answered, or nothing crashed")
    rate = (others.seen["ok"] - before[1]) / (passed - before[0])
    return rate < calm / 5, (
        f"{sent} sends made {crashes(rig)} crashes; the others got {calm:.1f} answers a second before, "
        f"and {rate:.2f} in the last {passed - before[0]:.0f} s; {dict(others.seen)}"
    )


main(scenario)
