"""Compares the tenants and refusals of `status` with known traffic."""
from cluster import *
async def main():
    tenants = {"plain": "", "many": "", "prompts": "", "cut": "", "flexy": "", "lim": ", sessions = 1", "rate": ", tokens_per_minute = 300", "echo": ""}
    async with Cluster(["h1"], ["g0", "g1"], {"r0": (["h1"], [])}, batch_ms=.3, tenants=tenants) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng = random.Random(1); u = lambda: user(words(rng, 9)); rs = []
        async def show():
            await sleep(3); j = await c.status(); log(j["problems"]); log(j["traffic"])
            for row in j["tenants"]:
                own = [r for r in rs if r["tenant"] == row["tenant"] and r["usage"] and r["q"]["flex"] == (row["tier"] == "flex")]
                log({k: round(v, 3) if isinstance(v, float) else v for k, v in row.items()}, "sent", len(own), sum(r["usage"][0] for r in own), sum(r["usage"][2] for r in own))
        jobs = [c.ask(query(u(), 50), "plain"), c.ask(query(u(), 50, stream=False), "plain"), c.ask(query(u(), 50, n=4), "many"),
                c.ask(query(u(), 30, api="completions", n=2, prompts=[u(), u(), u()]), "prompts"), c.ask(query(u(), 100), "cut", resume=True, drop=.05), c.ask(query(u(), 100, n=3), "cut", resume=True, drop=.05, copy=True),
                c.ask(query(u(), 50, flex=True), "flexy"), c.ask(query(u(), 50, n=2, flex=True, stream=False), "many"),
                c.ask(query([{"role": "plain", "content": "a b c d e f g"}], 0, api="completions", flex=True, stream=False, extra={"echo": True, "logprobs": 1}), "echo")]
        rs += await asyncio.gather(*jobs); log([brief(r) for r in rs if r["end"] != "ok"]); await show()
        rs += await asyncio.gather(*[c.ask(query(u(), 100), "lim") for _ in range(9)])
        for _ in range(8): rs.append(await c.ask(query(user(words(rng, 100)), 5), "rate", gw="g0"))
        log([(t, sum(r["status"] == 429 for r in rs if r["tenant"] == t)) for t in ("lim", "rate")]); await show()
        return False, "see the lines above"
run(main)
