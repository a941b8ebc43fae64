"""Streams of several choices and stop strings are cut often and resumed with no copy, under limits, flex work, reloads and killed gateways. Checks each text and bill.

    --mixed    one gateway runs 0.14.0
    --faults   gateways and stages are killed
"""
from cluster import *
from collections import Counter
async def main():
    tenants = {"a": ", sessions = 6", "b": ", sessions = 8, cache_rows = 2500", "z": ""}
    cluster = Cluster(["h1", "h2"], ["g0", "g1", "g2"], {"r0": (["h1"], []), "r1": (["h2"], [])}, batch_ms=1, load_s=0, tenants=tenants, limits="stall_s=20")
    if "--mixed" in sys.argv: cluster.program["g2"] = OLD
    async with cluster as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, done, stop = random.Random(int(os.environ.get("SEED", 1))), [], False; common = words(rng, 70)
        async def client(t, flex):
            while not stop:
                prompt = lambda: user(rng.choice(["", common]) + words(rng, rng.choice([3, 40])))
                q = query(prompt(), rng.randrange(20, 130), flex=flex, n=rng.choice([1, 1, 2, 3]), seed=rng.randrange(99), stop=rng.choice([[], ["ba"], ["a b", "zozo"]]))
                if rng.random() < .2: q.update(api="completions", prompts=[prompt(), prompt()], n=rng.choice([1, 2]))
                done.append(r := await c.ask(q, t, resume=True, drop=rng.choice([.02, .1]), key=rng.choice([None, uuid.uuid4().hex]), leave=100, pauses=(0, .1, .5, 2))); await sleep(.1 if r["end"] == "ok" else 1)
        tasks = [c.bg(client(t, i < 2)) for t in "abz" for i in range(4 + 10 * (t == "z"))]
        async def faults():
            while not stop:
                await sleep(rng.uniform(6, 12))
                if rng.random() < .5: c.kill(g := rng.choice(c.gws)); await sleep(1); c.start(g)
                else: os.kill(rng.choice(c.stages())[4], 9); log("a stage is killed")
        if "--faults" in sys.argv: tasks.append(c.bg(faults()))
        await sleep(15); end = now() + int(os.environ.get("SECS", 50)); loads = []
        while now() < end: loads.append((await c.load(len(loads) + 2, limit=100))["rc"]); await sleep(10)
        stop = True; await asyncio.wait(tasks, timeout=60); await sleep(6); bad = Counter()
        log(Counter((r["tenant"], len(r["tries"]) > 1, r["end"], r["code"]) for r in done))
        report = await c.usage("--by", "request", "--require-complete"); need(report["rc"] == 0, report["err"])
        bills = {v: line for line in report["requests"] for v in line.values() if isinstance(v, str)}
        def note(kind, r, *more):
            bad[kind] += 1
            if bad[kind] < 4: log(kind, r["tenant"], {k: r["q"][k] for k in ("n", "flex", "stop", "api", "max_tokens")}, brief(r), r["usage"], [(t["gw"], t["at"], t["had"], t["end"]) for t in r["tries"]], *more)
        for r in done:
            q = r["q"]
            if not r["gens"]: continue
            for i, text in enumerate(r["texts"]):
                want = oracle.answer(r["gens"][0], LAYERS, oracle.chat_ids(q["prompts"][i // q["n"]]), q["max_tokens"], q["seed"] + i % q["n"])[0]
                want = want[:min([want.index(s) for s in q["stop"] if s in want], default=None)]
                if not want.startswith(text) or r["end"] == "ok" and want != text: note("text", r)
            if r["end"] != "ok": note("ended " + r["code"], r); continue
            line = bills[r["ids"][0]]; u = r["usage"]
            if [line["prompt_tokens"], line["completion_tokens"]] != [u[0], u[2]] or u[1] not in (None, line["cached_tokens"]): note("bill", r, line)
            if len(r["texts"]) == 1 and line["rows"] != line["prompt_tokens"] - line["cached_tokens"] + line["completion_tokens"] - 1: note("rows", r, line)
        log("longest pauses", sorted((round(r["gap"], 1), r["tenant"], r["q"]["flex"]) for r in done)[-6:])
        return bool(bad or any(loads)), f"{len(done)} requests, {sum(len(r['tries']) - 1 for r in done)} resumes, {dict(bad)}, loads {loads}"
run(main)
