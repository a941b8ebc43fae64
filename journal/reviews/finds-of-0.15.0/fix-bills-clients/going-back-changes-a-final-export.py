#!/usr/bin/env python3
"""A period that has been reported complete is final, also after going back to the earlier release ($OLD).

A ring's only host is destroyed under four streams, its standby continues them, and the operator accepts the gap and exports the period.
The loader then goes back to 0.14.0, and the period is exported again.
--again: under 0.14.0 one stream is resent by its id. The loader is then upgraded again, before the second export.
--control: the loader is restarted, but stays on its release.
"""
import os
import sys
import time

import books
import cuts
from rig import CONTROL, RINGSERVE, Broken, main, wait_for

OLD = os.environ.get("OLD", "ringserve-0.14.0")


def lose_a_host(rig):
    rig.boot()
    rig.run("load", books.plan(rig, "v1", {"east": ("h1",)}, settings="batch_ms = 3", standby=("h2",)))
    time.sleep(4)
    streams = [cuts.Stream(rig, cuts.body(f" p{n}" * 200, 400), {}) for n in range(4)]
    for each in streams:
        each.begun(200)
    books.destroy(rig, "h1")
    for each in streams:
        each.thread.join(90)
        if b"[DONE]" not in each.tail:
            raise Broken(each.tail)
    return streams


def scenario(rig):
    streams = lose_a_host(rig)
    time.sleep(3)
    for gap in rig.json("usage")["gap_details"]:
        rig.run("usage", "--accept", gap["id"])
    until = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)

    def exports():
        ask = "usage", "--until", until, "--csv", "--require-complete", "--by"
        done = [rig.run(*ask, by, check=False) for by in ("tenant", "tier", "request")]
        return not any(each.returncode for each in done) and [line for each in done for line in each.stdout.splitlines()]

    before = wait_for("complete exports", exports)
    rig.stop("loader")
    rig.exe = rig.exe if CONTROL else OLD
    rig.start("loader")
    after = wait_for("complete exports", exports)
    if "--again" in sys.argv:
        resent = cuts.Stream(rig, streams[0].body, {"Idempotency-Key": streams[0].last.split(".")[0]}).begun()
        resent.thread.join(60)
        rig.run("usage")
        rig.stop("loader")
        rig.exe = RINGSERVE
        rig.start("loader")
        after = wait_for("complete exports", exports)
    print("before:", *before, "after:", *after, sep="\n  ")
    return before != after, f"{len(set(before) - set(after))} lines of the final exports have changed"


main(scenario)
