"""Very many short requests, while the loader is killed and paused and gateways restart. Each period's totals must add up to what the clients got, and stay as exported."""
from cluster import *
async def main():
    async with Cluster(["h1", "h2"], ["g0", "g1"], {"r0": (["h1", "h2"], [])}, load_s=0, tenants={"a": ""}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, done, stop = random.Random(1), [], False; common = words(rng, 40)
        async def client():
            while not stop:
                r = await c.ask(query(user(rng.choice(["", common]) + words(rng, 2)), 2, stream=False))
                if r["end"] == "ok": done.append((r["ids"][0], r["usage"]))
                else: await sleep(.3)
        tasks = [c.bg(client()) for _ in range(48)]
        for i in range(2):
            await sleep(6); c.kill("l1"); await sleep(5); c.start("l1"); await sleep(6); await c.stop(g := f"g{i}"); c.start(g); await sleep(4)
            c.pause("l1"); await sleep(4); c.wake("l1"); await sleep(1); c.proc["h2"].kill(); c.proc["h2"].wait(); c.start("h2")
        await sleep(3); stop = True; await asyncio.wait(tasks); await sleep(3)
        j = await c.usage("--by", "tenant", "--require-complete"); need(j["rc"] == 0, j["err"]); log(j)
        [line] = [x for v in j.values() if isinstance(v, list) for x in v if isinstance(x, dict) and x.get("tenant") == "a"]
        want = [sum(u[i] for _, u in done) for i in range(3)]; got = [line[k] for k in ("prompt_tokens", "cached_tokens", "completion_tokens")]
        return want != got or line["rows"] != want[0] - want[1] + want[2] - len(done), f"{len(done)} requests; clients {want}, bill {got}, rows {line['rows']}"
run(main)
