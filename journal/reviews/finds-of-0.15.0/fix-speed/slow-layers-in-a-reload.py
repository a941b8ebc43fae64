"""Stages of one slow layer, with streams and prompts, before and during a drain. Prints figures."""
from cluster import *
import cluster
from collections import Counter
cluster.LAYERS = 4
async def main():
    rng, got = random.Random(1), []
    async with Cluster(["h1", "h2", "h3"], ["g0"], {"r": ([("h1", 1), ("h2", 1), ("h2", 1), ("h3", 1)], [])}, load_s=0, batch_ms=16, row_us=150) as c:
        need((await c.load(1))["rc"] == 0, "load")
        async def loop(n, m):
            while True:
                got.append(r := await c.ask(user(words(rng, n)), m))
                if r["end"] != "ok": await sleep(.5)
        long = [{"first": 0} for _ in range(6)]
        for l in long: c.bg(c.ask(user(words(rng, 20)), 3000, live=l))
        for i in range(10): c.bg(loop(*[(3000, 4), (200, 40)][i % 2]))
        for phase in "alone", "draining":
            t, n = now(), sum(len(l.get("texts", [""])[0]) for l in long); await sleep(35); rs = [r for r in got if r["ended"] > t + 5]; ok = [r for r in rs if r["end"] == "ok"]
            log(phase, dict(Counter(r["end"] for r in rs)), "prompt rows/s", sum(r["usage"]["prompt_tokens"] for r in ok) // 30, "worst first token", round(max(r["first"] - r["sent"] for r in ok), 1),
                "worst gap", round(max(r["gap"] for r in ok + long), 1), "long streams' mean gap", round(35 * 6 * 7 / (sum(len(l["texts"][0]) for l in long) - n), 3))
            if phase == "alone": need((await c.load(2, "--until", "serving"))["rc"] == 0, "load")
        wrong = sum(r["text"] != reference(r["gens"][0], r["body"])[0] for r in got if r["end"] == "ok")
        return wrong, f"{wrong} wrong"
run(main)
