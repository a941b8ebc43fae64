"""With the largest `cache_rows` (or $ROWS), the operator replaces the last host. The healthy head should stay. The control has the default."""
from cluster import *


async def main():
    rows = 1_500_000 if CONTROL else int(os.environ.get("ROWS", 2**30))
    async with Cluster([f"h{i}" for i in range(1, 6)], ["g0"], {"east": (["h1", "h2", "h3"], ["h4"])}, load_s=.2, batch_ms=2, limits=f"cache_rows={rows}") as c:
        need((await c.load(1))["rc"] == 0, "the load failed")
        asks = [c.bg(c.ask(user(words(random, 20)), 400)) for _ in range(4)]; await sleep(3)
        need((await c.cmd("replace", "h3", "--with", "h5"))["rc"] == 0, "replace failed"); rs = await asyncio.gather(*asks); await sleep(3)
        hosts = sorted({x[3] for x in c.stages()}); log(re.findall(r'"[^"]*h1: [^"]*"', (c.dir / "loader.log").read_text())[:2])
        return "h4" in hosts or any(r["end"] != "ok" for r in rs), f"the stages are on {hosts}; the longest pause was {max(r['gap'] for r in rs):.1f} s"

run(main)
