"""The disk with one host's state folder stalls for up to 135 s while ten answers stream. They should go on.

With --standby the ring has one, with --control the loader's disk stalls instead, and with --gateway the gateway's.
"""
from cluster import *


async def main():
    standby = ["h3"] * ("--standby" in sys.argv); node = "loader" if CONTROL else "g0" if "--gateway" in sys.argv else "h2"
    async with Cluster(["h1", "h2", *standby], ["g0"], {"east": (["h1", "h2"], standby)}, load_s=.2, batch_ms=2, ext4=True) as c:
        need((await c.load(1))["rc"] == 0, "the load failed")
        asks = [c.bg(c.ask(user(words(random, 20)), 500)) for _ in range(10)]; await sleep(3)
        c.freeze(node); await sleep(15); log([p["text"] for p in (await c.status()).get("problems", [])])
        log("the stages wait in", [Path(f"/proc/{x[4]}/wchan").read_text() for x in c.stages()])
        await asyncio.wait(asks, timeout=120); c.thaw(node); rs = await asyncio.gather(*asks)
        need(all(r["text"] for r in rs), "an answer had not begun"); await c.answers("g0")
        lost = [r for r in rs if r["text"] != reference(1, r["body"])[0]]
        return bool(lost) or max(r["gap"] for r in rs) > 15, f"{len(lost)} of 10 streams were lost {({r['message'] for r in lost} or '')}; the longest pause between tokens was {max(r['gap'] for r in rs):.1f} s"

run(main)
