"""An idle `ringserve parked` process (or with --keeper, the keeper) is stopped on one host. Then comes a reload."""
from cluster import *


async def main():
    async with Cluster(["h1", "h2", "h3"], ["g0"], {"east": (["h1", "h2"], ["h3"])}, load_s=.2) as c:
        need((await c.load(1))["rc"] == 0, "the first load failed"); await sleep(2)
        pids = [p for n, p, t in c.processes() if n == "h2" and t[1:2] == ["keeper" if "--keeper" in sys.argv else "parked"]]; need(pids, "no such process")
        if not CONTROL: os.kill(min(pids), signal.SIGSTOP)
        load = c.bg(c.load(2)); await asyncio.wait([load], timeout=30); problems = (await c.status())["problems"]; j = await load
        return j["rc"] != 0, f"load: {j.get('error', 'done')}; status had shown {[p['text'] for p in problems]}"

run(main)
