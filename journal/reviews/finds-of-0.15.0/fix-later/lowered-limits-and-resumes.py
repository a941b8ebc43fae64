"""Streams of four prompts outlast a lowered limit, in many combinations: tier, limit, copy, and what breaks.

    MODE is cut, gateway, stage, both (the gateway and the head's host) or none. --amend lowers the plan's `sessions` too. CASES picks cases by their digits.
"""
from cluster import *
import itertools
MODE = os.environ.get("MODE", "cut")

async def main():
    cases = {f"t{i}": c for i, c in enumerate(itertools.product([False, True], ["cache_rows = 500", "sessions = 2"], [False, True]))}
    cases = {t: c for t, c in cases.items() if t[1] in os.environ.get("CASES", "01234567")}
    async with Cluster(["h1", "h2"], ["g0", "g1"], {"r0": (["h1"], ["h2"])}, batch_ms=2, load_s=0, tenants={t: ", cache_rows = 9000" for t in cases}, limits="stall_s=20") as c:
        need((await c.load(1))["rc"] == 0, "the load"); seen, rng, is_lower = [], random.Random(1), False
        streams = {t: c.bg(c.ask(query([], 230, api="completions", flex=flex, prompts=[user(words(rng, 200)) for _ in range(4)]), t, "g0", resume=True, copy=copy, pauses=[.5], watch=seen, leave=int(os.environ.get('WAIT', 110)),
                                 drop=lambda r: MODE == "cut" and len(r["tries"]) == 1 and is_lower)) for t, (flex, _, copy) in cases.items()}
        await c.until(lambda: len(seen) == len(cases) and all(r["first"] for r in seen), 40, "tokens")
        c.tenants = {t: ", " + case[1] for t, case in cases.items()}; c.write_keys()
        if "--amend" in sys.argv: need((await c.load(1, "--amend", limits="sessions=3"))["rc"] == 0, "the amendment")
        await sleep(2); is_lower = True
        if MODE in ("gateway", "both"): c.kill("g0")
        if MODE == "both": c.kill("h1")
        if MODE == "stage": os.kill(c.stages()[0][4], 9)
        bad = 0
        for t, stream in streams.items():
            r = await stream; right = all(oracle.answer(1, LAYERS, oracle.chat_ids(p), 230)[0].startswith(x) for p, x in zip(r["q"]["prompts"], r["texts"]))
            log(cases[t], right, brief(r), round(r["gap"], 1), [(a["at"], a["had"], a["end"]) for a in r["tries"]]); bad += r["end"] != "ok" or not right
        return bool(bad), f"{bad} of {len(cases)} streams failed"

run(main)
