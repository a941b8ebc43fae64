#!/usr/bin/env python3
"""A run of `batch` is killed, and continued by the other release's command, in both directions and back again.

No line may get an error. A command may refuse the output, and then the newer one must finish it. $OLD is 0.14.0.
"""
import json
import os
import signal
import subprocess

import books
from rig import main, wait_for


def scenario(rig):
    rig.boot()
    rig.run("load", books.plan(rig, "m", {"m": ("h1", "h2")}, 1, "batch_ms = 5"))
    rig.answer()
    lines = [{"custom_id": str(n), "url": "/v1/completions", "body": {"prompt": f"p{n}", "max_tokens": 20, "ignore_eos": True}} for n in range(1500)]
    (rig.root / "in").write_text("".join(json.dumps(line) + "\n" for line in lines))
    exes, seen = {"new": rig.exe, "old": os.environ["OLD"]}, {}
    for order in "new old", "old new", "old new old":
        out, exits = rig.root / order.replace(" ", "-"), []
        done = lambda: out.read_text().count("\n") if out.exists() else 0
        argv = lambda name: [exes[name], "batch", "in", out, "--url", "http://" + rig.addresses["gw1"]]
        *killed, last = order.split()
        for name in killed:
            before = done()
            rig.spawn("batch", argv(name))
            wait_for("some lines", lambda: done() > before + 150, step=0.01)
            rig.processes["batch"].send_signal(signal.SIGSTOP)
            rig.answer(max_tokens=200, ignore_eos=True)  # Its lines are answered meanwhile.
            rig.stop("batch", signal.SIGKILL)
        for name in last, "new":
            exits.append(subprocess.run(argv(name), cwd=rig.root, env=rig.env, capture_output=True).returncode)
        results = [json.loads(line) for line in out.read_text().splitlines()]
        seen[order] = {"exits": exits, "lines": len(results), "errors": sum(bool(each["error"]) for each in results)}
    return any(each["errors"] or each["lines"] != 1500 for each in seen.values()), seen


main(scenario)
