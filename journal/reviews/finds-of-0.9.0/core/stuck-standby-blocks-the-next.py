"""A ring has two standbys. The disk of the first stalls while it is idle, and later a host of the ring dies. The second should take over.

With --keeper, the first standby's keeper is stopped instead. With --control, nothing happens to it.
"""
from cluster import *


async def main():
    async with Cluster(["h1", "h2", "h3", "h4"], ["g0"], {"east": (["h1", "h2"], ["h3", "h4"])}, load_s=.2, batch_ms=2, ext4=True) as c:
        need((await c.load(1))["rc"] == 0, "the load failed"); await sleep(2)
        if "--keeper" in sys.argv: need([os.kill(p, signal.SIGSTOP) for n, p, t in c.processes() if n == "h3" and t[1:2] in (["keeper"], ["parked"])], "no keeper")
        elif not CONTROL: c.freeze("h3")
        await sleep(20); log([p["text"] for p in (await c.status())["problems"]])
        asks = [c.bg(c.ask(user(words(random, 20)), 300)) for _ in range(10)]; await sleep(3)
        c.kill("h2"); died = now(); await asyncio.wait(asks, timeout=30); log([p["text"] for p in (await c.status())["problems"]])
        rs = await asyncio.gather(*asks); need(all(r["text"] for r in rs), "an answer had not begun")
        lost = [r for r in rs if r["text"] != reference(1, r["body"])[0]]
        if "--wait" in sys.argv: await c.answers("g0", 200); log(f"it answers {now() - died:.0f} s after the death")
        return bool(lost) or max(r["gap"] for r in rs) > 30, (f"{len(lost)} of 10 streams were lost {({r['message'] for r in lost} or '')}; the longest pause between tokens was "
                                                             f"{max(r['gap'] for r in rs):.1f} s; the stages are on {[x[3] for x in c.stages()]}")

run(main)
