"""Three answers stream on h1, h2 with standbys. Hosts fetch their weights, and half of the model takes 2.5 minutes on a host's link.

That is 375 MB at 20 Mbit/s. The brief's 47 GB a host take longer at 1 or 2.5 Gbit/s. The links are slowed once the load is complete.
"""
from cluster import *


async def scene(standbys, fault):
    async with Cluster(["h1", "h2", *standbys], ["g0"], {"east": (["h1", "h2"], standbys)}, load_s=.2, batch_ms=4, fetch_mb=31) as c:
        need((await c.load(1))["rc"] == 0, "the load failed")
        for n in c.hosts: sh(f"tc qdisc add dev to-{n} root tbf rate 20mbit burst 128k latency 50ms")
        asks = [c.bg(c.ask(user(words(random, 5)), 400)) for _ in range(3)]; await sleep(3)
        need([x[3] for x in c.stages()] == ["h1", "h2"], "the ring moved before the fault")
        await fault(c); await asyncio.wait(asks, timeout=30); log([p["text"] for p in (await c.status())["problems"]])
        rs = await asyncio.gather(*asks); need(all(r["text"] for r in rs), "an answer had not begun")
        lost = [r for r in rs if r["text"] != reference(1, r["body"])[0]]; pause = max(r["gap"] for r in rs)
        return bool(lost) or pause > 60, (f"{len(lost)} of 3 streams were lost {({r['message'] for r in lost} or '')}; the longest pause between tokens was "
                                          f"{pause:.1f} s; the stages are on {[x[3] for x in c.stages()]}")
