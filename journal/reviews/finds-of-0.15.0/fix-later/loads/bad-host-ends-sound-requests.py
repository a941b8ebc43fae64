#!/usr/bin/env python3
"""One host goes bad: its stage crashes on every step of over 100 rows. Short chats go on, long prompts end in `model_error`, and the idle standby is never used.

With --all it crashes on every step, which is handled well. With --old all runs on 0.14.0.
With --control the host is killed instead. CLIENTS sets the number of clients.
"""
import collections, os, signal, sys, threading, time
import poison
from poison import ask, crashes
from rig import CONTROL, RINGSERVE, main
from scene import hosts_in_use

PROMPTS = "--all" not in sys.argv
start = poison.PLUG_IN.index("        if (self._last")
poison.PLUG_IN = (poison.PLUG_IN[:start] + f"        if os.environ.get('BAD') and len(table) > {100 * PROMPTS} and os.path.exists(os.environ['BAD']):"
                  + poison.PLUG_IN[poison.PLUG_IN.index("\n", start):])


def scenario(rig):
    node, flag = rig.node, rig.root / "bad"
    def marked(role, name, *more):
        rig.env["BAD"] = str(flag) * (name == "h2")
        return node(role, name, *more)
    rig.node = marked
    poison.boot(rig, {"east": ["h1", "h2"]}, ["h3"], hosts=("h1", "h2", "h3"))
    seen, going = collections.Counter(), True
    def client(i, length, tokens):
        n = 0
        while going:
            n += 1; got = ask(rig, 100, prompt=[1000 + i, n] * (length // 2), max_tokens=tokens)
            seen[got[:22] if isinstance(got, str) else "ok", length] += 1; time.sleep(.2)
    count = int(os.environ.get("CLIENTS", 4 if PROMPTS else 12))
    threads = [threading.Thread(target=client, args=(i, 6, 20 if PROMPTS else 100), daemon=True) for i in range(count)]
    threads += [threading.Thread(target=client, args=(99 + i, 400, 5), daemon=True) for i in range(2 * PROMPTS)]
    for each in threads: each.start()
    time.sleep(5); began = time.monotonic()
    rig.stop("h2", signal.SIGKILL) if CONTROL else flag.touch()
    while (took := time.monotonic() - began) < 70 and "h3" not in hosts_in_use(rig): time.sleep(1)
    time.sleep(3); going = False
    for each in threads: each.join(10)
    failed = sum(n for (kind, _), n in seen.items() if kind != "ok")
    return bool(failed), f"the stage {'moved after' if took < 70 else 'had not moved after'} {took:.0f} s and {crashes(rig)} crashes; {dict(seen)}"


main(scenario, os.environ["RINGSERVE_OLD"] if "--old" in sys.argv else RINGSERVE)
