#!/usr/bin/env python3
"""`ringserve batch`: the same command continues the run.

No fault. A file has 3,000 lines, in turn for the models `m` and `old`. The operator retires `old` during the run.
The lines of `m`, which is idle and sound, must still be answered, in this run or when it is continued.
--control: `old` stays.
"""
import json
import signal
import time

import books
from rig import CONTROL, main, wait_for


def scenario(rig):
    rig.boot()
    for seed, name in enumerate(("m", "old"), 1):
        rig.run("load", books.plan(rig, name, {name: ("h1", "h2")}, seed, "batch_ms = 2", model_name=name), "--beside")
    rig.answer(model="old")
    lines = [{"custom_id": f"{model}-{n}", "url": "/v1/completions", "body": {"model": model, "prompt": f"p{n}", "max_tokens": 8, "ignore_eos": True}}
             for n in range(1500) for model in ("m", "old")]
    (rig.root / "in").write_text("".join(json.dumps(line) + "\n" for line in lines))
    out, argv = rig.root / "out", [rig.exe, "batch", "in", "out", "--url", "http://" + rig.addresses["gw1"]]
    done = lambda: out.read_text().count('"custom_id":"m-') if out.exists() else 0
    run, counts = rig.spawn("batch", argv), []
    wait_for("some lines", lambda: done() > 20, step=0.02)
    if not CONTROL:
        rig.run("unload", "2")
    for _ in range(2):
        last, at = done(), time.monotonic()
        while run.poll() is None and time.monotonic() < at + 25:  # Until nothing has come for 25 s.
            time.sleep(0.5)
            if done() != last:
                last, at = done(), time.monotonic()
        counts.append(done())
        if done() == 1500:
            break
        rig.stop("batch", signal.SIGKILL)
        run = rig.spawn("batch", argv)
    rig.answer()
    return done() < 1500, f"of the 1,500 lines of `m`, each run left {counts} answered; it says: {rig.log('batch').splitlines()[-1]}"


main(scenario)
