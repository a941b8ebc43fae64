"""A tenant with `sessions = 4` has a flex stream of four choices and four chat workers through a reload. The stream and the drain must end."""
from cluster import *
N, TOKENS, WORKERS = (int(os.environ.get(k, v)) for k, v in (("N", 4), ("TOKENS", 600), ("WORKERS", 4)))
async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=float(os.environ.get("MS", .2)), tenants={"a": ", sessions = 4"}, limits="stall_s=15\nqueue_s=2") as c:
        need((await c.load(1, reload="place_s=10"))["rc"] == 0, "the load"); rng, flex, chats = random.Random(1), [], []
        stream = c.bg(c.ask(query(user(words(rng, 9)), TOKENS, flex=True, n=N), watch=flex))
        await c.until(lambda: flex and flex[0]["first"], 20, "the flex stream")
        async def worker():
            while True: r = await c.ask(query(user(words(rng, 9)), rng.randrange(600, 1200)), watch=chats); await sleep(0 if r["end"] == "ok" else .2)
        for _ in range(WORKERS): c.bg(worker())
        load = c.bg(c.load(2, reload="place_s=10"))
        for _ in range(30):
            await asyncio.wait([stream], timeout=8); log([len(t) // 7 for t in flex[0]["texts"]], [(r["generation"], r["state"], r["running"], r["flex_running"], r["flex_waiting"], round(r["tokens_per_s"])) for r in (await c.status())["rings"]])
            if stream.done(): break
        return flex[0]["end"] != "ok", f"{brief(flex[0])}; {sum(r['status'] == 429 for r in chats)} of {len(chats)} chats refused"
run(main)
