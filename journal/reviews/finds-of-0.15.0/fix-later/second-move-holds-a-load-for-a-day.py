"""A gateway and a ring's host lose power. A standby takes over, and the operator then moves the ring once more. All nodes come back, yet the next load cannot complete for a day.

    --control    there is no second move
"""
from cluster import *

async def main():
    cluster = Cluster(["h1", "h2", "h3"], ["g0"], {"r0": (["h1"], ["h2"])}, load_s=0, tenants={"a": ""})
    if "--old" in sys.argv: cluster.program = dict.fromkeys(cluster.names, OLD)
    async with cluster as c:
        need((await c.load(1))["rc"] == 0, "the load"); await sleep(3)
        for n in "g0", "h1": c.kill(n); c.reboot(n)
        c.start("g0")
        async def serves(): return (await c.ask(query(user("hi"), 3), leave=5))["end"] == "ok"
        await c.until(serves, 90, "the standby"); host = "h2"
        if not CONTROL: need((await c.cmd("replace", "h2", "--with", host := "h3"))["rc"] == 0, "the move")
        c.start("h1"); await c.joined("h1", "h2", "h3", "g0"); await sleep(5)
        j = await c.load(2, rings={"r0": ([host], [])}, reload="place_s=15", limit=90); log(j["err"], (await c.status()).get("problems"))
        return j["rc"] != 0, f"with every node up, the load exits with {j['rc']}"

run(main)
