"""Kills the ledger's process again and again under load, and checks the bill. The control kills nothing."""
import os, random, signal, threading, time
from pathlib import Path
from rig import CONTROL, main
from stores import family, attempt
from desk import moment

def scenario(rig):
    rig.boot(); rig.run("load", rig.plan("a", 1)); rig.answer()
    got, bad, end = [8], [], time.time() + 25
    def client(n):
        i = 0
        while time.time() < end:
            i += 1
            s, b = rig.ask(prompt=f"{n} {i}", headers={"Idempotency-Key": f"k{n}-{i}"})
            got.append(b["usage"]["completion_tokens"]) if s == 200 else bad.append(s)
            time.sleep(.05)
    outs = []
    def reader():
        while time.time() < end:
            outs.append(attempt(rig, "usage", "--json", seconds=30))
    ts = [threading.Thread(target=client, args=(n,)) for n in range(3)] + [threading.Thread(target=reader)]
    [t.start() for t in ts]
    while time.time() < end - 3 and not CONTROL:
        time.sleep(random.uniform(1, 5))
        for pid in family(rig.processes["loader"].pid)[1:]:
            os.kill(pid, random.choice([signal.SIGKILL, signal.SIGTERM]))
    [t.join() for t in ts]; time.sleep(8)
    print({o[1][-200:] for o in outs if o[0]}, bad)
    u = rig.run("usage", "--until", moment(), "--by", "tenant", "--require-complete", "--json", check=False)
    p = rig.status()["problems"]
    return bool(p or u.returncode or str(sum(got)) not in u.stdout), f"{sum(got)} {p} {' '.join(u.stdout.split())[:500]}"
main(scenario)
