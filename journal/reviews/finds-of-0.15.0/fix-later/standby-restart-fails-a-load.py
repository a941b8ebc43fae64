"""Only a standby loader has the model's folder. It restarts while a host fetches from it, and the load fails.

    --control    the leader alone has the folder, and it is a lone loader that restarts
    --calm       nothing restarts. A stale folder on the other standby, a lost cache, a rollback and a failover are tried instead
    --old-leader with --calm: the other loaders run 0.14.0
"""
from cluster import *
CALM = "--calm" in sys.argv

async def main():
    cluster = Cluster(["h1", "h2"], ["g0"], {"r0": (["h1", "h2"], [])}, load_s=0, tenants={"a": ""}, etcd=not CONTROL, fetch_mb=2)
    if "--old-leader" in sys.argv: cluster.program = {"l1": OLD, "l2": OLD}
    async with cluster as c:
        leader = (await c.status())["loader"]
        if "--old-leader" in sys.argv and leader == "l3":
            await c.stop("l3"); await sleep(6); c.start("l3"); await c.joined("h1", "h2", "g0"); leader = (await c.status())["loader"]
        owner = "l1" if CONTROL else [n for n in c.loaders if n != leader][-1]; log("leader", leader, "owner", owner)
        for seed in 1, 2, 3: c.plan(seed)
        for n in set(c.loaders) - {owner}:
            sh(f"{' '.join(c.on(n))} mount -t tmpfs none {c.dir}/models")
            if CALM: sh(f"cp -r {c.dir}/models/m3 /proc/{c.hold[n]}/root{c.dir}/models/m{1 if n != leader else 2}")
        async def right(seed):
            r = await c.ask(q := query(user("hi"), 5), leave=5); return r["texts"][0] == oracle.answer(seed, LAYERS, oracle.chat_ids(q["prompts"][0]), 5)[0]
        if CALM:
            codes = [(await c.load(1))["rc"], not await right(1), (await c.load(2))["rc"], not await right(2)]
            if any(codes): return True, codes
            c.kill("h2"); c.wipe("h2"); c.start("h2"); await c.until(lambda: right(2), 60, "a new fetch"); log("fetched again")
            c.kill("h2"); c.wipe("h2"); c.start("h2"); c.kill(leader); codes += [(await c.cmd("rollback"))["rc"], not await right(1)]
            return any(codes), codes
        for h in c.hosts: sh(f"tc qdisc add dev to-{h} root tbf rate 16mbit burst 128k latency 200ms")
        loading = c.bg(c.load(1, limit=100)); await sleep(7); need(not loading.done(), "a slow fetch")
        await c.stop(owner); await sleep(float(os.environ.get("DOWN", 5))); c.start(owner); j = await loading; log(j["err"])
        return j["rc"] != 0, f"the load exits with {j['rc']}"

run(main)
