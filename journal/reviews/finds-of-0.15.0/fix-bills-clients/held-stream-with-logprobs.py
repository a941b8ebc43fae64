#!/usr/bin/env python3
"""A stream keeps its place for 30 s. If its tenant is at a limit, it waits for the next free place.

One broken connection. A tenant with `sessions = 1` streams from a real model with `logprobs`. The
connection breaks, its next request takes the seat for 4 s, and the stream is resumed 0.5 s after the cut.
--drain: no limit is reached. The stream is its generation's last in an overlap reload, and is resumed after 12 s (it sends Ringserve-Copy).
--control: no `logprobs`.
"""
import sys
import threading
import time

import cuts
import tiny
from rig import CONTROL, main, wait_for

DRAIN = "--drain" in sys.argv


def scenario(rig):
    cuts.boot(rig, "sessions = 9" if DRAIN else "sessions = 1")
    plans = [tiny.plan(tiny.model(rig.root / f"m{n}", tiny.random_weights(n), max_position_embeddings=65536)) for n in (1, 2)]
    rig.run("load", plans[0])
    rig.answer(headers=cuts.KEY)
    body = cuts.body("hello", 30_000, temperature=0, **({} if CONTROL else {"logprobs": 1}))
    first = cuts.Stream(rig, body, cuts.KEY | ({"Ringserve-Copy": "true"} if DRAIN else {})).begun()
    if DRAIN:
        rig.run("load", plans[1], "--until", "serving")
        wait_for("generation 2", lambda: rig.answer(headers=cuts.KEY)[1] == 2)
        if not first.thread.is_alive():
            raise RuntimeError("the stream ended too soon")
        first.cut()
        time.sleep(12)
    else:
        first.cut()
        time.sleep(0.5)
        other = cuts.Stream(rig, cuts.body("other", 30_000), cuts.KEY).begun()
        threading.Timer(4, other.cut).start()
    began = time.monotonic()
    rest = first.resume()
    waited = time.monotonic() - began
    wait_for("an event", lambda: rest.times or not rest.thread.is_alive(), 90)
    return not rest.times, f"the resume got {rest.status} after {waited:.1f} s: {'its tokens' if rest.times else rest.tail}"


main(scenario)
