"""A tenant with `sessions = 4` has flex work in a drain, and then sends chats. At most five of its answers may run at once, and no chat may be refused.

    --choices    the flex work is one request with four choices        --apart    the new ring has another first host
"""
from cluster import *
A = sys.argv
async def main():
    async with Cluster(["h1", "h2"], ["g0"], {"r0": (["h1"], [])}, batch_ms=2, tenants={"a": ", sessions = 4", "z": ""}, limits="stall_s=15") as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng, flex, chats = random.Random(1), [], []; n = 4 if "--choices" in A else 1
        for _ in range(4 // n): c.bg(c.ask(query(user(words(rng, 9)), 900, flex=True, n=n), watch=flex))
        await c.until(lambda: flex and all(r["first"] for r in flex), 20, "the flex streams")
        async def worker():
            while True: r = await c.ask(query(user(words(rng, 9)), rng.randrange(60, 120)), watch=chats); await sleep(0 if r["end"] == "ok" else 1)
        workers = [c.bg(worker()) for _ in range(3)]; await sleep(3)
        need((await c.load(2, "--until", "serving", rings={"r0": (["h2" if "--apart" in A else "h1"], [])}))["rc"] == 0, "the reload"); counts = []
        for step in range(36):
            if step == 10: [w.cancel() for w in workers]
            if step == 18: workers = [c.bg(worker()) for _ in range(4)]
            before = [len(t) for r in flex for t in r["texts"]]; await sleep(1.5)
            counts.append((sum(len(t) > b for t, b in zip([t for r in flex for t in r["texts"]], before)), sum("ended" not in r for r in chats)))
        log("(flex, chats)", counts); log([brief(r) for r in flex]); refused = sum(r["status"] == 429 for r in chats)
        return sum(sum(x) > 5 for x in counts) > 3 or refused, f"{refused} of {len(chats)} chats refused"
run(main)
