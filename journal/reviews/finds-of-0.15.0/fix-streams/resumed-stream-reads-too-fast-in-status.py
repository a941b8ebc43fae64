"""A stream is resumed near its end. `status` gives its tenant a token gap far below that of an uncut stream beside it.

    --control    the connection does not break
"""
from cluster import *
async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, tenants={"a": "", "b": ""}) as c:
        need((await c.load(1))["rc"] == 0, "the load")
        drop = 0 if CONTROL else lambda r: len(r["tries"]) == 1 and len(r["texts"][0]) > 7 * 80
        rs = await asyncio.gather(c.ask(query(user("one"), 100), "a", resume=True, pauses=[0], drop=drop), c.ask(query(user("two"), 100), "b"))
        need(all(r["end"] == "ok" for r in rs), "two answers"); await sleep(3)
        gaps = {row["tenant"]: round(row["token_gap_s"], 3) for row in (await c.status())["tenants"]}
        return gaps["a"] < gaps["b"] / 2, f"status has {gaps}; the clients saw {[round((r['last'] - r['first']) / 99, 3) for r in rs]}"
run(main)
