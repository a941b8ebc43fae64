#!/usr/bin/env python3
"""`sessions` is a tenant's most answers on each ring. A resume at that limit waits for the next free place.

A tenant with `sessions = 1` begins ten streams with `Ringserve-Copy`, as both shipped transports do, one after
the other. Each connection breaks. It then resumes them all. The script counts those that get tokens in the same 2 s.
--control: no copy.
"""
import threading
import time

import books
import cuts
from rig import CONTROL, main


def scenario(rig):
    cuts.boot(rig, "sessions = 1")
    rig.run("load", books.plan(rig, "v1", {"east": ("h1", "h2")}, settings="batch_ms = 5"))
    rig.answer(headers=cuts.KEY)
    headers, streams, resumed = cuts.KEY | ({} if CONTROL else {"Ringserve-Copy": "true"}), [], []
    for number in range(10):
        streams.append(cuts.Stream(rig, cuts.body(f"p{number}", 20_000), headers).begun(70))
        streams[-1].cut()
        time.sleep(0.2)

    def resume(stream):
        try:
            resumed.append(stream.resume())
        except Exception:
            pass

    for each in streams:
        threading.Thread(target=resume, args=(each,), daemon=True).start()
    time.sleep(8)
    now = time.monotonic()
    counts = [sum(now - 2 < at for at in each.times) for each in resumed]
    rig.stop("gw1", 9)
    running = sum(map(bool, counts))
    if not running:
        raise RuntimeError("nothing ran")
    return running > 1, f"sessions = 1, and {running} answers run at once; tokens in 2 s: {counts}"


main(scenario)
