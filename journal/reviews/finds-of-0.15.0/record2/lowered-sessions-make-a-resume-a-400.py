"""A tenant's `sessions` is lowered while it has a stream of four choices. That stream's connection breaks, and its resume gets 400.

    --control    the connection does not break
"""
from cluster import *

async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, tenants={"a": ", sessions = 8"}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); seen = []
        stream = c.bg(c.ask(query(user("hello"), 150, n=4), resume=True, copy=True, pauses=[.5], watch=seen, drop=0 if CONTROL else lambda r: len(r["tries"]) == 1 and len(r["texts"][0]) > 700))
        await c.until(lambda: seen and seen[0]["first"], 20, "a token"); c.tenants["a"] = ", sessions = 2"; c.write_keys(); r = await stream
        return r["end"] != "ok", f"the stream ended as {brief(r)}"

run(main)
