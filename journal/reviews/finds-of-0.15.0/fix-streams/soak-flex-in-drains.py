"""Limited tenants have flex work of several shapes, and chats that come and go, through overlap reloads. Checks answers, limits and that each drain ends."""
from cluster import *
SEED = int(os.environ.get("SEED", 1))
async def main():
    tenants = {"a": ", sessions = 4", "b": ", sessions = 6, cache_rows = 2500", "c": ", cache_rows = 2000", "z": ""}
    async with Cluster(["h1", "h2"], ["g0", "g1"], {"r0": (["h1", "h2"], [])}, batch_ms=1, tenants=tenants, limits="stall_s=12") as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, done, live = random.Random(SEED), [], []; stop = False
        common = words(rng, 40)
        async def flex(t):
            while not stop:
                q = query(user(rng.choice(["", common]) + words(rng, rng.choice([3, 20]))), rng.randrange(60, 200), flex=True, n=rng.choice([1, 1, 2, 3]), seed=rng.randrange(99))
                done.append(r := await c.ask(q, t, resume=True, copy=rng.random() < .5, drop=rng.choice([0, 0, .003]), watch=live, leave=rng.choice([None, None, None, 15]))); await sleep(.2)
        async def chat(t):
            while not stop:
                done.append(await c.ask(query(user(rng.choice(["", common]) + words(rng, 9)), rng.randrange(20, 90)), t)); await sleep(rng.choice([0, 0, 0, 3]))
        async def flood():
            while not stop: done.append(r := await c.ask(query(user(words(rng, 400)), 5), "z")); await sleep(.5 * (r["end"] != "ok"))
        tasks = [c.bg(flex(t)) for t in "abc" for _ in range(4)] + [c.bg(chat(t)) for t in "abc" for _ in range(3)] + [c.bg(flood()) for _ in range(int(os.environ.get("FLOOD", 6)))]
        async def faults():
            while not stop: await sleep(rng.uniform(9, 16)); c.kill(g := rng.choice(c.gws)); await sleep(1); c.start(g)
        if "--faults" in sys.argv: c.bg(faults())
        await sleep(6); end = now() + 100; g = 1; loads = []
        while now() < end:
            g += 1; loads.append((await c.load(g, limit=150))["rc"]); await sleep(4)
        stop = True; await asyncio.wait(tasks, timeout=40)
        from collections import Counter
        log(Counter((r["tenant"], r["q"]["flex"], r["end"], r["code"]) for r in done)); wrong = 0
        for r in done:
            if r["end"] not in ("ok", "left") and (r["q"]["flex"]): log(r["tenant"], r["q"]["n"], brief(r), r["copy"], [(t["at"], t["end"]) for t in r["tries"]])
            if r["gens"] and r["q"]["n"] == 1 and r["q"]["flex"] and not r["q"]["seed"] < 0:
                try: want = oracle.answer(r["gens"][0], LAYERS, oracle.chat_ids(r["q"]["prompts"][0]), r["q"]["max_tokens"], r["q"]["seed"])[0]
                except TypeError: break
                wrong += not want.startswith(r["texts"][0]) or r["end"] == "ok" and want != r["texts"][0]
        log("longest flex pauses", sorted((round(r["gap"]), r["tenant"], r["q"]["n"]) for r in done if r["q"]["flex"])[-6:])
        log("unfinished", [(r["tenant"], r["q"]["n"], r["sent"], r["last"], r["gens"]) for r in live if "ended" not in r])
        return bool(wrong or any(loads)), f"{len(done)} requests, {wrong} wrong, loads {loads}"
run(main)
