"""A tiny Llama reads long prompts in two generations and a small cache, while its processes are paused often. Usage: SEED SECONDS"""
from tiny import *
from collections import Counter
SEED, SECONDS = int(sys.argv[1]), float(sys.argv[2])
async def main():
    rng, got = random.Random(SEED), Counter()
    async with Llamas(["h1", "h2", "h3"], ["g0"], {}) as c:
        write_model(c.dir / "llama", layers=16); hosts, spare = ["h1", "h2"], "h3"
        async def serve(*o):
            c.count += 1; (p := c.dir / f"p{c.count}.toml").write_text(f'name="m"\nmodel="{c.dir}/llama"\n[llama]\nthreads=1\n[limits]\ncontext_tokens=2048\ncache_rows={6000 + 16 * c.count}\nlease_s=0.5\nspare_after_s=1\nfirst_token_s=10\n'
              f'[[rings]]\nname="r"\nstages=[{{host="{hosts[0]}",layers="0-5"}},{{host="{hosts[1]}",layers="6-15"}}]\n')
            return await c.cmd("load", p, *o, limit=30)
        need((await serve())["rc"] == 0, "load")
        docs = [words(rng, 200) for _ in range(3)]
        bodies = [request(rng.choice(docs)[:rng.choice([100, 700, 1200])] + words(rng, rng.choice([2, 60])), rng.choice([1, 4, 12])) for _ in range(12)]
        right = await asyncio.to_thread(c.references, bodies); end = now() + SECONDS; log("references")
        async def user_(t):
            while now() < end:
                i = rng.randrange(12); a = await c.complete({**bodies[i], "cache_salt": str(rng.randrange(9))}, limit=70, tenant=t)
                got[a if isinstance(a, str) else "ok" if a == right[i] else "WRONG"] += 1
                if isinstance(a, str): await sleep(.5)
        users = [c.bg(user_("abcd"[i % 4])) for i in range(8)]
        async def changes():
            nonlocal spare
            while now() < end:
                await sleep(3)
                if rng.random() < .4: await serve("--until", "serving")
                elif (await c.cmd("replace", h := rng.choice(hosts), "--with", spare, "--no-wait"))["rc"] == 0: hosts[hosts.index(h)], spare = spare, h
        async def flicker():
            while now() < end:
                await sleep(rng.uniform(.1, 1.5)); pid = rng.choice([s[4] for s in c.stages()] + [c.proc[h].pid for h in hosts])
                with contextlib.suppress(ProcessLookupError): os.kill(pid, 19); await sleep(rng.choice([.02, .1, .4, .55, .7])); os.kill(pid, 18)
                if rng.random() < .1: c.reset(rng.choice(hosts))
        c.bg(changes()); c.bg(flicker()); c.bg(flicker()); await asyncio.wait(users)
        print(sh(f"cat {c.dir}/h*.log | grep -oE 'stage ended[^\"]*|closed the epoch[^\"]*' | sort | uniq -c", False))
        return set(got) - {"ok", "overloaded"}, got
run(main)
