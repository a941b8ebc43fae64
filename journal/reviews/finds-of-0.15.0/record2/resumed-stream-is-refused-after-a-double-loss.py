"""A gateway and a ring's first host are lost together. A tenant with `sessions` resumes its streams, and gets 429 for as long as it has other work.

The tenant's workers each send a new request when they have an answer or a 429, so it stays at its limit on the ring that is left.
    --control    only the gateway is lost
    --host       only the host is lost (a second control)
    --plain      resume once by hand, in place of the shipped transport
    --busy       the tenant's limit is 1,000, and it is the ring that is full. With --unlimited too, the tenant has no limit
"""
from cluster import *

async def main():
    rings = {"r0": (["h1"], []), "r1": (["h2"], [])}
    busy = "--busy" in sys.argv; own = "" if "--unlimited" in sys.argv else f", sessions = {1000 if busy else 4}"
    async with Cluster(["h1", "h2"], ["g0", "g1"], rings, batch_ms=3, tenants={"a": own}, limits="sessions=4" * busy) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, open_ = random.Random(1), []
        plain = "--plain" in sys.argv
        streams = []
        for _ in range(8):
            streams.append(c.bg(c.ask(query(user(words(rng, 9)), 500), gw="g0" if plain else "any", resume=plain, copy=plain, watch=open_))); await sleep(.4)
        await c.until(lambda: all(r["first"] for r in open_), 20, "eight streams, four on each ring")
        async def worker():
            while True: await c.ask(query(user(words(rng, 9)), 150), gw="g1"); await sleep(.1)
        for _ in range(12): c.bg(worker())
        await sleep(2)
        if "--host" not in sys.argv: c.sig("g0", signal.SIGSTOP)
        if not CONTROL: c.kill("h1")
        if "--host" not in sys.argv: c.kill("g0")
        at = now(); rs = await asyncio.gather(*streams)
        for r in rs:
            log(brief(r), f"ended {r['ended'] - at:.1f} s after the loss; longest pause {r['gap']:.1f} s")
            need(oracle.answer(1, LAYERS, oracle.chat_ids(r["q"]["prompts"][0]), 500)[0].startswith(r["texts"][0]), "a right prefix")
        lost = [r for r in rs if r["end"] != "ok"]
        return bool(lost), f"{len(lost)} of 8 begun streams were lost"

run(main)
