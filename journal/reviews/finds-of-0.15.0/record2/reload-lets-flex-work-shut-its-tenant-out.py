"""A tenant with `sessions = 4` has four long flex streams, and three chat workers. 20 s into an overlap reload, its chats get 429 until the flex work ends.

    --control    no reload
"""
from cluster import *

async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, tenants={"a": ", sessions = 4"}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, flex, chats = random.Random(1), [], []
        for _ in range(4): c.bg(c.ask(query(user(words(rng, 9)), 3000, flex=True), watch=flex))
        await c.until(lambda: len(flex) == 4 and all(r["first"] for r in flex), 20, "the flex streams")
        async def worker():
            while True:
                chats.append(r := await c.ask(query(user(words(rng, 9)), rng.randrange(40, 80)))); await sleep(0 if r["end"] == "ok" else 1)
        for _ in range(3): c.bg(worker())
        await sleep(5); need(all(r["end"] == "ok" for r in chats), "no refusal before the reload")
        if not CONTROL: need((await c.load(2, "--until", "serving"))["rc"] == 0, "the reload")
        at = now(); await sleep(60)
        for t in range(0, 60, 10):
            own = [r for r in chats if t <= r["sent"] - at < t + 10]; log(f"{t}-{t + 10} s: {sum(r['end'] == 'ok' for r in own)} chats answered, {sum(r['status'] == 429 for r in own)} refused")
        log("flex tokens", [len(r["texts"][0]) // 7 for r in flex])
        refused = sum(r["status"] == 429 for r in chats)
        return bool(refused), f"{refused} of {len(chats)} chats got 429, with at most 3 at once and a limit of 4"

run(main)
