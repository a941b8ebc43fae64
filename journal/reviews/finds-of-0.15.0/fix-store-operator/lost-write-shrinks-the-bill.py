#!/usr/bin/env python3
"""One page of the loader's usage.sqlite has its earlier content, as after a lost write. The log and
its three copies are sound. No report may change. The control damages nothing.
"""

import sqlite3
import time
from contextlib import closing

from rig import CONTROL, main, wait_for

PAGE = 4096


def export(rig, until):
    options = "--by", "tenant", "--until", until, "--csv", "--require-complete"
    done = rig.run("usage", *options, check=False)
    return not done.returncode and done.stdout.splitlines()[1:]


def serve(rig, count):
    for number in range(count):
        rig.answer(prompt=f"Hello {number}")
    time.sleep(2)
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    path = rig.state("loader") / "usage.sqlite"
    until = serve(rig, 3)
    wait_for("an export", lambda: export(rig, until))
    rig.stop("loader")
    earlier = path.read_bytes()
    rig.start("loader")
    rig.joined(3)
    until = serve(rig, 3)
    first = wait_for("an export", lambda: export(rig, until))
    total = rig.usage()["tenants"]
    rig.stop("loader")
    if not CONTROL:
        with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as file:  # To find a page.
            [(root,)] = file.execute("SELECT rootpage FROM sqlite_master WHERE name = 'usage_totals'")
        data, page = bytearray(path.read_bytes()), slice((root - 1) * PAGE, root * PAGE)
        data[page] = earlier[page]
        path.write_bytes(data)
    rig.start("loader")
    rig.joined(3)
    again, now = wait_for("an export", lambda: export(rig, until)), rig.usage()["tenants"]
    seen = f"{first} became {again}; completed in all {total[0]['completed']} -> {now[0]['completed']}"
    return (first, total) != (again, now), f"{seen}; the problems are {rig.problems()}"


main(scenario)
