"""A tenant has `sessions = 10`, and 10 clients that each ask one thing at a time, through two gateways. A canary has another head.

--control: the other host differs instead. --replace, --reload: those move the head.
--queued: the tenant sends only 10 prompts in all, which the old head has admitted before the move.
"""
from traffic import *
QUEUED = "--queued" in sys.argv
if not {"--replace", "--reload"} & {*sys.argv}: sys.argv.append("--canary")


class Limited(Cluster):
    def start(s, n):
        if n == "loader": (s.dir / "keys.toml").write_text('a = { key = "sk-test-key-of-tenant-a", sessions = 10 }\n')
        super().start(n)


async def main():
    async with Limited(["h1", "h2", "h3"], ["g1", "g2"], {"r": (["h1", "h2"], [])}, batch_ms=2, row_us=100 if QUEUED else 1) as c:
        need((await c.load(1))["rc"] == 0, "the first load")
        t = Traffic(c, {1: 1, 2: 2})
        if QUEUED:
            asked = [c.bg(t.ask(user(words(random, 700)), 2, gw=c.gws[i % 2])) for i in range(10)]
            await sleep(.5); need(not t.count, "all to be admitted")
            need((await c.cmd("replace", "h2" if CONTROL else "h1", "--with", "h3"))["rc"] == 0, "the move")
            ends = [(r["status"], round(r["ended"] - r["sent"], 1)) for r in await asyncio.gather(*asked)]
            return set(t.count) != {"ok"}, str(ends)

        async def client(i):
            while t.on:
                if (r := await t.ask(user(words(random, 10)), 10, gw=c.gws[i % 2]))["end"] != "ok": log(brief(r)); await sleep(1)
        t.tasks = [c.bg(client(i)) for i in range(10)]
        await sleep(8); need(set(t.count) <= {"ok"}, "no refusal before the move")
        if {"--reload", "--canary"} & {*sys.argv}: j = await c.load(2, *["--hold", "50%"] * ("--canary" in sys.argv), rings={"r": (["h1", "h3"] if CONTROL else ["h3", "h2"], [])})
        else: j = await c.cmd("replace", "h2" if CONTROL else "h1", "--with", "h3")
        need(j["rc"] == 0, "the move"); await sleep(15); await t.finish()
        return set(t.count) != {"ok"}, str(t)


run(main)
