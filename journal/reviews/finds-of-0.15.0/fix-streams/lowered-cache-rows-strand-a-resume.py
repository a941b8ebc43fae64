"""A tenant's `cache_rows` is lowered while it has a stream for four prompts. That stream's connection breaks. Its resume never runs, and shuts the tenant out while it waits.

    --control    the connection does not break
    --amend      the plan's `sessions` is lowered by an amendment, in place of the tenant's `cache_rows`
"""
from cluster import *
AMEND = "--amend" in sys.argv

async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, tenants={"a": ", cache_rows = 9000"}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); seen, rng, is_lower = [], random.Random(1), False
        q = query([], 200, api="completions", prompts=[user(words(rng, 200)) for _ in range(4)])
        stream = c.bg(c.ask(q, resume=True, copy=True, pauses=[.5], watch=seen, leave=int(os.environ.get("WAIT", 45)), drop=0 if CONTROL else lambda r: len(r["tries"]) == 1 and is_lower))
        await c.until(lambda: seen and seen[0]["first"], 20, "a token")
        if AMEND: need((await c.load(1, "--amend", limits="sessions=3"))["rc"] == 0, "the amendment")
        else: c.tenants["a"] = ", cache_rows = 500"; c.write_keys()
        await sleep(2); is_lower = True; await sleep(14); small = []
        while not stream.done() or not small: small.append(await c.ask(query(user("hi"), 5))); await sleep(2)
        r = await stream; log(r["tries"])
        return r["end"] != "ok", f"the stream ended as {brief(r)}; {sum(x['status'] == 429 for x in small)} of {len(small)} small requests got 429"

run(main)
