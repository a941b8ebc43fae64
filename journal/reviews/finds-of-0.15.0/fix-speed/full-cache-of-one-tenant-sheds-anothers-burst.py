#!/usr/bin/env python3
"""One tenant's refusals for lack of cache hold the ring's one door, and so another tenant's burst is refused while prefill is idle.

Tenant a sends six short prompts a second with long answers, more than the cache holds. It uses next to no prefill time.
Tenant b then sends 48 prompts of 500 tokens at once: about 15 s of reading, and a burst may queue three times `queue_s`.
--control holds a to 9 `sessions`. It then has nearly the same streams and refusals, but those never reach the door.
"""
from cluster import *
from collections import Counter
async def main():
    rng, got, live = random.Random(1), [], []
    shares = dict(a=", sessions = 9") if CONTROL else {}
    async with Cluster(["h1", "h2"], ["g0"], {"r": (["h1", "h2"], [])}, load_s=0, batch_ms=1, row_us=40, shares=shares) as c:
        need((await c.load(1, limits="cache_rows=40000\ncontext_tokens=8192"))["rc"] == 0, "load"); await c.answers("g0"); await c.ask(user(words(rng, 3000)), 4)
        async def one(tenant, n, tokens): live.append(r := {"first": 0}); got.append(await c.ask(user(words(rng, n)), tokens, tenant=tenant, live=r))
        async def others():
            while True: c.bg(one("a", 10, 4000)); await sleep(1 / 6)
        c.bg(others())
        for _ in range(2):
            await sleep(20); await asyncio.gather(*(one("b", 500, 4) for _ in range(48)))
            log(dict(Counter((r["tenant"], r["status"]) for r in got)), "a's running streams:", sum(bool(r["first"]) and not r["end"] in ("refused", "error", "ok") for r in live))
        b = [r for r in got if r["tenant"] == "b"]
        need(all(r["text"] == reference(1, r["body"])[0] for r in b if r["end"] == "ok"), "a wrong answer")
        return any(r["end"] != "ok" for r in b), f"tenant b, by status: {dict(Counter(r['status'] for r in b))}"
run(main)
