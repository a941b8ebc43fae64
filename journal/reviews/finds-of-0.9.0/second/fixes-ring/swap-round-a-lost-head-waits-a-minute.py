"""The head host goes silent for good, in a ring with no standby. The operator swaps to a plan that leaves it out.

--control: no stream runs at the crash. There are two gateways, and all clients hang up at once.
--crash: the other host is killed instead, with one gateway, and the clients wait. --overlap: an overlap load, whose completion is timed.
"""
from traffic import *
HEAD, OVERLAP = "--crash" not in sys.argv, "--overlap" in sys.argv


async def main():
    async with Cluster(["h1", "h2", "h3"], ["g1", "g2"][:1 + HEAD], {"r": (["h1", "h2"], [])}, batch_ms=20) as c:
        how = "" if OVERLAP else 'strategy="swap"'
        need((await c.load(1, reload=how))["rc"] == 0, "the first load")
        t = Traffic(c, {1: 1, 2: 2}); streams = [c.bg(t.ask(user(f"chat {i}"), 700)) for i in range(0 if CONTROL else 4)]
        await sleep(3); (c.cut if HEAD else c.kill)("h1" if HEAD else "h2"); await sleep(1)
        for s in streams if HEAD else (): s.cancel()
        began = now(); load = c.bg(c.load(2, rings={"r": (["h3", "h2"] if HEAD else ["h1", "h3"], [])}, reload=how))
        need((await load)["rc"] == 0, "the second load")
        need((await c.answers("g1"))["gens"] == [2], "generation 2")
        took = now() - began
        return took > 30, f"the load and a first answer took {took:.0f} s; the old streams: {dict(t.count)}"


run(main)
