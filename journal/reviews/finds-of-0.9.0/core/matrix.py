"""Long answers run through one state of the operator's making and one fault. All must finish, right and billed exactly.

    matrix.py STATE[+STATE] FAULT:NODE[+FAULT:NODE] [--control]

The ring is h1, h2, h3 with the standby h4. h5 and h6 are for the operator.
"""
from cluster import *
import collections
ONE = {"east": (["h1", "h2", "h3"], ["h4"])}
TWO = {**ONE, "west": (["h5", "h6"], ["h4"])}


async def scene(states, faults, tokens=int(os.environ.get("TOKENS", 900)), limits=os.environ.get("LIMITS", ""), **options):
    rings = TWO if {"ring", "remove", "swap2", "two"} & set(states) else ONE
    if "bare" in states: rings = {r: (h, []) for r, (h, _) in rings.items()}
    async with Cluster([f"h{i}" for i in range(1, 7)], ["g0", "g1"], rings, load_s=.2, batch_ms=2, limits=limits, **options) as c:
        async def do(j): need((j := await j)["rc"] == 0, str(j))
        async def state(g, *names):
            async def test(): return [l for l in (await c.status())["loads"] if l["generation"] == g and l["state"] in names]
            await c.until(test, 40, f"generation {g} to be {names}")
        await do(c.load(1)); seeds, g, asks = {1: 1}, 1, []
        def begin(generation=None):
            for i, k in enumerate([{}, dict(key=uuid.uuid4().hex), dict(choices=2), dict(stream=False), {}, {}]):
                asks.append(c.bg(c.ask(user(words(random, 60)), tokens, gw=f"g{i % 2}", generation=generation, **k)))
        if "rollback" in states: await do(c.load(2)); seeds[g := 2] = 2
        if {"abort", "canary", "promote", "withdraw"} & set(states): await do(c.load(2, "--hold")); seeds[g := 2] = 2; begin(2)
        begin(); await sleep(2)
        for s in states:
            other = dict(away={"east": (["h5", "h6"], [])}, away4={"east": (["h5", "h6"], ["h4"])}, split={"east": (["h3", "h2", "h1", "h5"], ["h4"])}, renamed={"north": ONE["east"]},
                         onto={"east": (["h1", "h4", "h3"], ["h2"])}, standby={"east": (["h1", "h2", "h3"], ["h5"])})
            if s in ("reload", "again", "withdraw", *other):
                if s == "again": begin(); await sleep(1)
                g += 1; seeds[g] = g; await do(c.load(g, "--no-wait", rings=other.get(s))); await (sleep(4) if s == "again" else state(g, "serving"))
            elif s == "rollback": await do(c.cmd("rollback", "--no-wait")); g += 1; seeds[g] = 1; await state(g, "serving")
            elif s == "back": begin(); await sleep(1); await do(c.cmd("rollback", "--no-wait")); g += 1; seeds[g] = 1; await sleep(4)
            elif s in ("swap", "swap2"): g += 1; seeds[g] = g; await do(c.load(g, "--no-wait", reload='strategy="swap"')); await sleep(4)
            elif s == "model": g += 1; seeds[g] = g; await do(c.load(g, "--no-wait", "--replace", name="n")); await sleep(4)
            elif s in ("abort", "promote"): c.bg(c.cmd(s)); await sleep(3)
            elif s in ("ring", "last"): c.bg(c.cmd("drain", "--ring", "east", *["--force"] * (s == "last"))); await sleep(3)
            elif s == "host": c.bg(c.cmd("drain", "--host", "h3", "--force")); await sleep(3)
            elif s == "undrain": c.bg(c.cmd("undrain", "--ring", "east")); await sleep(3)
            elif s == "remove": c.bg(c.load(1, "--amend", rings={"west": TWO["west"]})); await sleep(4)
            elif s == "amend": c.bg(c.load(1, "--amend", rings={"east": (["h5", "h2", "h6"], ["h4"])})); await sleep(5)
            elif s[:7] == "replace": c.bg(c.cmd("replace", f"h{s[7]}", "--with", f"h{s[8]}")); await sleep(5)
        need(not any(a.done() and a.result()["end"] == "ok" for a in asks), "the answers ended too soon")
        for kind, n in (f.split(":") for f in faults if not CONTROL):
            def stages(number):
                for x in c.stages():
                    if x[3] == n: os.kill(x[4], number)
            if kind == "kill": c.kill(n)
            elif kind == "term": await c.stop(n)
            elif kind == "stopping": c.bg(c.stop(n, limit=300)); await sleep(1)
            elif kind == "cut": c.cut(n)
            elif kind == "blip": c.cut(n); await sleep(20); c.heal(n)
            elif kind == "pause": c.pause(n); await sleep(20); c.wake(n)
            elif kind == "crash": await c.stop(n, signal.SIGKILL); await sleep(1); c.start(n)
            elif kind == "reboot": c.kill(n); await sleep(10); c.start(n)
            elif kind == "stage": stages(signal.SIGKILL); await sleep(3); stages(signal.SIGKILL)
            elif kind == "hang": stages(signal.SIGSTOP)
            elif kind == "reset": c.reset(n)
            elif kind == "wait": await sleep(float(n))
        await sleep(12); st = await c.status(); log("status", [(l["generation"], l["state"]) for l in st.get("loads", [])], st.get("problems"), [x[:4] for x in c.stages()])
        rs = await asyncio.gather(*asks); bad = []
        for r in rs:
            want = [reference(seeds[r["gens"][0]], {**r["body"], "seed": i})[0] for i in range(r["choices"])] if r["gens"] and r["gens"][0] in seeds else None
            if want and not all(w.startswith(t) for w, t in zip(want, r["texts"])): bad.append("WRONG " + brief(r))
            elif r["end"] != "ok" or want and want != r["texts"]: bad.append(f"lost {r['gens']} {r['end']} {r['code']} {r['message']}")
        for kind, n in (f.split(":") for f in faults if not CONTROL):
            if kind == "cut": c.heal(n)
        for n, p in c.proc.items():
            if p.poll() is not None: c.start(n)
        async def whole(): return (j := await c.cmd("usage", "--by", "request", quiet=True)).get("complete") and j
        await sleep(3); lines = {l["id"]: l for l in (await c.until(whole, 40, "a complete report"))["requests"]}
        for r in (r for r in rs if r["end"] == "ok"):
            l, u = lines.get(r["ids"][0]), r["usage"]
            if not l or (l["prompt_tokens"], l["completion_tokens"], l["result"]) != (u["prompt_tokens"], u["completion_tokens"], "completed") or r["choices"] == 1 and l["rows"] != u["prompt_tokens"] + tokens - 1: bad.append(f"BILL {l}")
        return bool(bad), f"{'+'.join(states)} {'+'.join(faults)}: {len(rs)} answers, longest pause {max(r['gap'] for r in rs):.0f} s, {dict(collections.Counter(bad))}"


if __name__ == "__main__":
    run(lambda: scene(sys.argv[1].split("+"), sys.argv[2].split("+")))
