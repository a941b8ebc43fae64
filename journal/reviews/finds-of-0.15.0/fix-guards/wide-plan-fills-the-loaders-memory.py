#!/usr/bin/env python3
"""A `plan` within the 4 MiB and the 32 levels still takes gigabytes of the loader's own process.

It has many dotted keys of 31 parts. The control sends as many bytes with no dots.
"""

import re
import threading
import time
from pathlib import Path

import desk
from rig import CONTROL, main


def scenario(rig):
    desk.start(rig, tokens={"trainer": 'may = "release", model = "m"'})
    desk.load(rig, desk.plan(rig, "m", 1))
    loader = rig.processes["loader"]

    def peak_mib():
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{loader.pid}/status").read_text())[1]) >> 10

    before, waits, over = peak_mib(), [0], threading.Event()

    def watch():
        while not over.wait(0.2):
            began = time.monotonic()
            desk.control(rig, "trainer", "openapi.json")
            waits.append(time.monotonic() - began)

    threading.Thread(target=watch, daemon=True).start()
    tail = ("_a" if CONTROL else ".a") * 30
    text = "".join(f"k{n}{tail}=1\n" for n in range(57_000))
    began, status = time.monotonic(), 504
    while status == 504 and time.monotonic() < began + 150:
        status, body = desk.control(rig, "trainer", "load", {"plan": text})
    over.set()
    grown = peak_mib() - before
    print(str(body)[:150], rig.log("loader")[-700:])
    return grown > 400, (
        f"a plan of {len(text):,} bytes got {status} after {time.monotonic() - began:.0f} s; the loader's peak "
        f"went from {before} to {before + grown} MiB, and its port stood still for up to {max(waits):.1f} s"
    )


main(scenario)
