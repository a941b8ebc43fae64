"""Replaces k18-generation-number-twice.py: one generation number names two sets of weights, after every disk is put back.

--control puts back only the loader's disk and the cluster folder. The nodes then know better, so the loader must halt until
`recover` (S7), where the old control demanded a load. The trigger is unchanged. Put the old script's folder on PYTHONPATH.
"""
from cluster import *

async def main():
    async with Cluster(["h1", "h2"], ["g0"], {"east": (["h1", "h2"], [])}) as c:
        async def restart(between):
            for n in c.names: c.kill(n)
            between()
            for n in c.names: c.start(n)
            await c.joined("h1", "h2", "g0")
        need((await c.load(1))["rc"] == 0, "load 1")
        await restart(lambda: [c.copy(n) for n in [*c.names, "c"]])
        one = await c.load(2); need(one["rc"] == 0, "load 2")
        a = await c.ask(user("the same question"), 4)
        await restart(lambda: [c.put_back(n) for n in ["c", *(["loader"] if CONTROL else c.names)]])
        if CONTROL:
            early = await c.load(3)
            if early["rc"] != 1 or "halted" not in early.get("error", ""):
                return True, f"a loader whose store is behind its nodes did not halt: {early}"
            need((await c.cmd("recover", "--yes"))["rc"] == 0, "recover")
        two = await c.load(3); need(two["rc"] == 0, "load 3")
        b = await c.ask(user("the same question"), 4)
        need(a["text"] == reference(2, a["body"])[0] and b["text"] == reference(3, b["body"])[0], "the answers are not the references'")
        return one["generation"] >= two["generation"], (
            f"two loads of different weights got the numbers {one['generation']} and {two['generation']}; one request got "
            f"{a['text']!r} from generation-{a['gens'][0]}, and {b['text']!r} from generation-{b['gens'][0]}")

run(main)
