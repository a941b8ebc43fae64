#!/usr/bin/env python3
"""New conversations get generation 2 after `load --until serving` has returned for generation 3.

commands.md: "After `serving`, no new conversation gets older weights." Generation 2 still drains one long answer.
By default the trigger is `rollback 1`, which becomes a swap since `device_gb` holds only two sets of weights.
Nobody has asked for generation 2's weights. With --stall, the trigger is one stopped stage of generation 3. --control has neither.
"""
import os; os.environ["DEVICE_GB"] = "90"
from cluster import *
from collections import Counter
L = "cache_rows=1000000"
async def main():
    rng, got = random.Random(1), []
    async with Cluster(["h1", "h2"], ["g0"], {"r": (["h1", "h2"], [])}, load_s=3, batch_ms=2, row_us=5) as c:
        for seed in 1, 2: need((await c.load(seed, limits=L))["rc"] == 0, "load")
        long = c.bg(c.ask(user("a long answer"), 3000)); await sleep(1)
        need((await c.load(3, "--until", "serving", limits=L))["rc"] == 0, "load")
        async def one(): got.append(await c.ask(user(words(rng, 50)), 40))
        async def traffic():
            while True: c.bg(one()); await sleep(.3)
        c.bg(traffic()); await sleep(4)
        if "--stall" in sys.argv: os.kill(next(s[4] for s in c.stages() if s[0] == 3 and s[2] == 1), signal.SIGSTOP)
        elif not CONTROL: need((await c.cmd("rollback", "1", "--no-wait"))["rc"] == 0, "rollback")
        await sleep(18); need(not long.done(), "the long answer ended"); ok = sorted((r for r in got if r["end"] == "ok"), key=lambda r: r["first"])
        need(all(r["text"] == reference({4: 1}.get(r["gens"][0], r["gens"][0]), r["body"])[0] for r in ok), "a wrong answer")
        log("generations, in the order of first tokens:", "".join(str(r["gens"][0]) for r in ok), Counter(r["end"] for r in got))
        for r in got:
            if r["end"] != "ok": log(brief(r))
        old = sum(r["gens"] == [2] for r in ok)
        return old, f"{old} of {len(ok)} new conversations got generation 2"
run(main)
