"""A prompt of two million tokens goes through a stage's death, a live move and a host's death. Its answer and bill must be exact."""
import cluster
from cluster import *
cluster.LAYERS = 3


async def main():
    async with Cluster([f"h{i}" for i in range(1, 6)], ["g0"], {"east": (["h1", "h1", "h2"], ["h4"])}, load_s=.2, batch_ms=10, row_us=.1, limits="context_tokens=2097152\ncache_rows=4500000") as c:
        need((await c.load(1))["rc"] == 0, "the load failed"); m = user(" ".join(random.choices("abcdefg", k=int(os.environ.get("TOKENS", 2_000_000)))))
        small = c.bg(c.ask(user("beside"), 1500, tenant="b")); r = await c.ask(m, 3); log(brief(r), r["usage"], c.stages())
        big = c.bg(c.ask(m, 900)); await sleep(6); os.kill(c.stages()[1][4], signal.SIGKILL); await sleep(5); log(c.stages())
        c.bg(c.cmd("replace", "h2", "--with", "h3")); await sleep(6); log(c.stages()); c.kill("h2")
        rs = [r, await big, await small]; log([(brief(r), r["gap"]) for r in rs], c.stages(), (await c.cmd("usage", "--by", "request", quiet=True))["requests"])
        return any(r["text"] != reference(1, r["body"])[0] for r in rs), [r["end"] for r in rs]

run(main)
