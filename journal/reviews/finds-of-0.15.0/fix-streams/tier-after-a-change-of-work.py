"""Eighty conversations return in a fixed order to a tier that holds a third of them. Then fifteen others take their place. Hits must follow, and answers be right."""
from cluster import *
async def main():
    async with Cluster(["h1"], ["g0"], {"r0": (["h1"], [])}, batch_ms=.05, tenants={"a": ""}) as c:
        plan = c.plan(1, limits="context_tokens=1024\ncache_rows=2048\nhost_cache_rows=8192")
        need((await c.cmd("load", plan))["rc"] == 0, "the load"); rng, wrong, asked = random.Random(1), 0, 0
        async def rounds(count, times):
            nonlocal wrong, asked
            chats, hits = [user(words(rng, 250)) for _ in range(count)], []
            for _ in range(times):
                cached = total = 0
                for chat in chats:
                    r = await c.ask(query(chat, 3)); need(r["end"] == "ok", brief(r)); cached += r["usage"][1] or 0; total += r["usage"][0]; asked += 1
                    if asked % 10 == 0: wrong += oracle.answer(1, LAYERS, oracle.chat_ids(chat), 3)[0] != r["texts"][0]
                    chat += [{"role": "assistant", "content": r["texts"][0]}, *user(words(rng, 10))]
                hits.append(round(100 * cached / total))
            log(count, "conversations, % cached by round:", hits); return hits
        await rounds(80, 6); later = await rounds(15, 6); await rounds(80, 5); await rounds(200, 1); last = await rounds(15, 5)
        return bool(wrong) or min(later[-1], last[-1]) < 70, f"{asked} requests, {wrong} wrong of a tenth checked"
run(main)
