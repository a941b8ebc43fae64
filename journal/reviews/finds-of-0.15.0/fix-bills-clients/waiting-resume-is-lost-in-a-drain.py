#!/usr/bin/env python3
"""If its tenant is at a limit, a cut stream waits for the next free place. A drain waits for it too.

One broken connection, in an overlap reload. A tenant has `sessions = 1`. Its stream on the old generation
is cut, its next request (10 s long) goes to the new one, and the stream is resumed about 1 s after the cut.
--control: no reload.
--queue: the next requests last 1 s each and follow one another, and another tenant keeps the drain open.
"""
import sys
import threading
import time

import books
import cuts
from rig import CONTROL, main, wait_for

QUEUE = "--queue" in sys.argv
OTHER = {"Authorization": "Bearer sk-" + "b" * 24}


def scenario(rig):
    cuts.boot(rig, f'sessions = 1 }}\nb = {{ key = "sk-{"b" * 24}"')
    plans = [books.plan(rig, f"v{n}", {"east": ("h1", "h2")}, seed=n, settings="batch_ms = 10") for n in (1, 2)]
    rig.run("load", plans[0])
    rig.answer(headers=cuts.KEY)
    first = cuts.Stream(rig, cuts.body("hello", 20_000), cuts.KEY).begun()
    if QUEUE:
        cuts.Stream(rig, cuts.body("long", 20_000), OTHER).begun()
    if not CONTROL:
        rig.run("load", plans[1], "--until", "serving")
        wait_for("generation 2", lambda: rig.answer(headers=OTHER)[1] == 2)
    first.cut()
    cut_at, served, done = time.monotonic(), [], []
    time.sleep(0.5)

    def requests():
        while not done:
            status, _ = rig.ask(headers=cuts.KEY, prompt=f"p{time.time()}", max_tokens=40, ignore_eos=True)
            served.append(status) if status == 200 else time.sleep(0.05)

    if QUEUE:
        threading.Thread(target=requests, daemon=True).start()
        threading.Timer(25, done.append, [1]).start()
        time.sleep(0.3)
    else:
        other = cuts.Stream(rig, cuts.body("other", 20_000), cuts.KEY).begun(3)
        threading.Timer(10, other.cut).start()
    began = time.monotonic()
    rest = first.resume()
    waited, passed = time.monotonic() - began, len(served)
    done.append(1)
    wait_for("an event", lambda: rest.times or not rest.thread.is_alive(), 90)
    seen = f"resumed {began - cut_at:.1f} s after the cut, it got {rest.status} after {waited:.1f} s: "
    seen += "its tokens" if rest.times else str(rest.tail)
    return not rest.times or passed > 3, seen + f"; {passed} new requests of its tenant were served meanwhile" * QUEUE


main(scenario)
