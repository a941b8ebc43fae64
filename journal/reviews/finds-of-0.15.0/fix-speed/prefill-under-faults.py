"""Heavy prefill from tenants of several weights, under faults. Usage: SEED SECONDS BATCH_MS CACHE_ROWS FAULTS"""
from cluster import *
from collections import Counter
SEED, SECONDS, MS, CACHE, FAULTS = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4]), sys.argv[5].split(",")
RING = [("h1", 3), ("h1", 5), ("h2", 10), ("h3", 6)] if SEED % 2 else [("h1", 8), ("h2", 1), ("h2", 11), ("h3", 4)]
if MS >= 10:  # Stages of one slow layer.
    import cluster; cluster.LAYERS = 4; RING = [("h1", 1), ("h2", 1), ("h2", 1), ("h3", 1)]
LIMITS = f"cache_rows={CACHE}\nhost_cache_rows={CACHE*2}\ncontext_tokens=8192\nspare_after_s=2\ntoken_gap_ms={200 if MS >= 10 else max(200, MS*24*6)}"

async def main():
    rng, got, seeds = random.Random(SEED), [], {}
    shares = dict(a=", weight = 8", c=", sessions = 3", d=", cache_rows = 6000")
    async with Cluster(["h1", "h2", "h3", "h4"], ["g0", "g1"], {"r": (RING, [])}, load_s=0, batch_ms=MS, row_us=150 if MS >= 10 else 30, shares=shares) as c:
        hosts, spare = ["h1", "h2", "h3"], "h4"
        async def load(*o):
            seed = len(seeds) + 1
            ring = [(hosts[int(h[1]) - 1], k) for h, k in RING]
            j = await c.load(seed, *o, limits=LIMITS, rings={"r": (ring, [])}, limit=40)
            if "generation" in j: seeds[j["generation"]] = seed
            return j
        need((await load())["rc"] == 0, "load"); await c.answers("g0")
        end, docs = now() + SECONDS, [words(rng, 4000).split() for _ in range(8)]
        async def user_(i):
            while now() < end:
                text = " ".join(rng.choice(docs)[:rng.choice([0, 40, 900, 2500])]) + " " + words(rng, rng.choice([5, 200, 1500, 3000]))
                r = await c.ask(user(text), rng.choice([1, 2, 8, 30, 100 if MS >= 10 else 30]), tenant="abcd"[i % 4], resume=True, drop=.01, choices=rng.choice([1, 1, 1, 3]), leave=rng.choice([None] * 9 + [rng.uniform(.2, 3)]))
                got.append(r)
                if r["end"] != "ok": await sleep(.4)
        users = [c.bg(user_(i)) for i in range(14)]
        def quiet(pid, n):
            with contextlib.suppress(ProcessLookupError): os.kill(pid, n)
        while now() < end:
            await sleep(rng.uniform(1, 3)); f, h, st = rng.choice(FAULTS), rng.choice(hosts), c.stages()
            if f == "load": await load("--until", "serving")
            elif f == "pause": c.pause(h); await sleep(rng.choice([.3, 1, 2.2, 3])); c.wake(h)
            elif f == "agentpause": log(f, h); quiet(c.proc[h].pid, 19); await sleep(rng.choice([.3, 2.2, 3])); quiet(c.proc[h].pid, 18)
            elif f == "stall" and st: s = rng.choice(st); log(f, s); quiet(s[4], 19); await sleep(rng.choice([.3, 1, 2.5])); quiet(s[4], 18)
            elif f == "stage" and st: s = rng.choice(st); log(f, s); quiet(s[4], 9)
            elif f == "agent": await c.stop(h, signal.SIGKILL); c.start(h); await sleep(2)
            elif f == "reset": c.reset(h)
            elif f == "replace":
                if (await c.cmd("replace", h, "--with", spare, "--no-wait", limit=20))["rc"] == 0: hosts[hosts.index(h)], spare = spare, h
        await asyncio.wait(users, timeout=70); hung = sum(not u.done() for u in users); wrong = 0
        for r in got:
            for i, t in enumerate(r["texts"]):
                if t:
                    right = reference(seeds[r["gens"][0]], {**r["body"], "seed": i})[0]
                    if len(r["gens"]) > 1 or not (right == t if r["end"] == "ok" else right.startswith(t)): wrong += 1; log("WRONG", brief(r))
            if r["text"] and r["end"] not in ("ok", "left") or r["end"] in ("error", "hang"): log("CUT", r["sent"], r["ended"], brief(r), r["resumes"])
        log(Counter((r["end"], r["code"]) for r in got), "longest gap", max(r["gap"] for r in got), "first", max(r["first"] - r["sent"] for r in got))
        print(sh(f"cat {c.dir}/h*.log | grep -iE 'stage ended|error' | cut -d' ' -f3- | sed 's/[0-9]\\+/N/g' | sort | uniq -c", False))
        return wrong or hung, f"{wrong} wrong and {hung} hung of {len(got)}"
run(main)
