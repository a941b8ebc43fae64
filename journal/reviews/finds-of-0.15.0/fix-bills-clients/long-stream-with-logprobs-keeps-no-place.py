#!/usr/bin/env python3
"""A stream keeps its place for 30 s. If its tenant is at a limit, it waits for the next free place. A drain waits for it too.

One broken connection. A tenant with `sessions = 1` streams with `logprobs` 20, and the connection breaks after
8,000 events. Its next request takes the seat for 4 s, and the stream is resumed about 1 s after the cut.
--drain: no limit is reached. The stream is its generation's last in an overlap reload, and is resumed after 3 s.
--control: it breaks after 500 events.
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
    plans = [tiny.plan(tiny.model(rig.root / f"m{n}", tiny.random_weights(n), max_position_embeddings=32768)) for n in (1, 2)]
    rig.run("load", plans[0])
    rig.answer(headers=cuts.KEY)
    body = cuts.body("hello", 30_000, temperature=0, logprobs=20)
    first = cuts.Stream(rig, body, cuts.KEY | {"Ringserve-Copy": "true"}).begun()
    wait_for("a long answer", lambda: len(first.times) > (500 if CONTROL else 8000), 150, 0.02)
    if DRAIN:
        rig.run("load", plans[1], "--until", "serving")
        wait_for("generation 2", lambda: rig.answer(headers=cuts.KEY)[1] == 2)
    if not first.thread.is_alive():
        raise RuntimeError("the stream ended too soon")
    first.cut()
    time.sleep(3 if DRAIN else 0.5)
    if not DRAIN:
        threading.Timer(4, cuts.Stream(rig, cuts.body("other", 30_000), cuts.KEY).begun().cut).start()
    began = time.monotonic()
    rest = first.resume()
    waited = time.monotonic() - began
    wait_for("an event", lambda: rest.times or not rest.thread.is_alive(), 90)
    seen = f"cut after {len(first.times)} events, the resume got {rest.status} after {waited:.1f} s"
    return not rest.times, f"{seen}: {'its tokens' if rest.times else rest.tail}"


main(scenario)
