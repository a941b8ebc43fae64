"""Four hosts fetch one model in a chain, and the second sends at 3 MB/s. Once the third has turned to the first, their link is reset once.

    --control    no link is reset
    --uplink     all that the second host sends is slow, also its acknowledgements
"""
from cluster import *

async def main():
    hosts = ["h1", "h2", "h3", "h4"]
    async with Cluster(hosts, ["g0"], {f"r{h}": ([h], []) for h in hosts}, load_s=0, tenants={"a": ""}, fetch_mb=8) as c:
        sent = lambda n: round(json.loads(sh(f"ip -s -j link show to-{n}"))[0]["stats64"]["rx"]["bytes"] / 1e6)
        if "--uplink" in sys.argv: sh(" ".join(c.on("h2")) + " tc qdisc add dev eth0 root tbf rate 24mbit burst 128k latency 200ms")
        else: sh(" ".join(c.on("h2")) + f" sh -ec 'tc qdisc add dev eth0 root handle 1: htb; tc class add dev eth0 parent 1: classid 1:1 htb rate 24mbit; tc filter add dev eth0 parent 1: protocol ip u32 match ip dst {c.ip('h3')} flowid 1:1'")
        sh("tc qdisc add dev to-h3 root tbf rate 120mbit burst 256k latency 200ms")
        await asyncio.to_thread(c.plan, 1); began = now(); loading = c.bg(c.load(1, limit=120))
        async def watch():
            while True: await sleep(6); log({n: sent(n) for n in c.names})
        c.bg(watch())
        await c.until(lambda: sent("h1") > 215 or loading.done(), 100, "the third host to turn"); log({n: sent(n) for n in c.names})
        if not CONTROL: sh(" ".join(c.on("h3")) + f" ss -K -t state established dst {c.ip('h1')}", False); log("reset")
        j = await loading; took = now() - began; need(j["rc"] == 0, j["err"]); log(counts := {n: sent(n) for n in c.names})
        for i in range(8):
            r = await c.ask(q := query(user(f"hi {i}"), 5)); need(r["texts"][0] == oracle.answer(1, LAYERS, oracle.chat_ids(q["prompts"][0]), 5)[0], "a right answer")
        return counts["h2"] > 100, f"the load took {took:.0f} s, and the slow host sent {counts['h2']} MB"

run(main)
