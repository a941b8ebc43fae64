#!/usr/bin/env python3
"""Eight different requests crash a stage, beside sound traffic. No host should be replaced. With --together they come at once."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import poison
from rig import main
from scene import hosts_in_use


def scenario(rig):
    poison.boot(rig, {"east": ["h1", "h2"]}, ["h3"], hosts=("h1", "h2", "h3"))
    others = poison.Others(rig, 4)
    with ThreadPoolExecutor(8 if "--together" in sys.argv else 1) as pool:
        got = list(pool.map(lambda i: poison.ask(rig, 120, prompt=[5 + i, 666, 7], max_tokens=3), range(8)))
    time.sleep(6)
    others.going = False
    hosts = hosts_in_use(rig)
    seen = f"hosts {hosts}; {poison.crashes(rig)} crashes; fatal {set(map(str, got))}; others {dict(others.seen)}"
    return "h3" in hosts or set(others.seen) != {"ok"}, seen


main(scenario)
