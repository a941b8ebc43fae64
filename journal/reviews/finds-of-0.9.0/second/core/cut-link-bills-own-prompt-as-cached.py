"""The gateway is cut off from a head during the prefill of the cluster's only request, which is sent once.

By default there are two rings, and the cut lasts 8 s. --reset has one ring and a cut of 3 s, which ends with a reset
of the connection. --control makes no cut.
"""
from cluster import *

RESET = "--reset" in sys.argv
RINGS = {"east": (["h1", "h2"], [])} | ({} if RESET else {"west": (["h3", "h4"], [])})


async def main():
    async with Cluster([h for hosts, _ in RINGS.values() for h in hosts], ["g0"], RINGS, load_s=0, row_us=80.0) as c:
        need((await c.load(1))["rc"] == 0, "the load failed")
        asking = c.bg(c.ask(user(words(random.Random(1), 6000 if RESET else 16000)), 5))
        async def busy(): return [r["ring"] for r in (await c.status())["rings"] if r["running"] + r["waiting"]]
        head = RINGS[(await c.until(busy, 10, "the prefill"))[0]][0][0]
        need(not asking.done(), "the prefill was too quick")
        if not CONTROL:
            c.cut("g0", head); await sleep(3 if RESET else 8)
            if RESET: sh(f"{' '.join(c.on('g0'))} ss -K -t dst {c.ip(head)}", False)
            c.heal("g0", head)
        r = await asking
        need(r["end"] == "ok" and r["text"] == reference(1, r["body"])[0], brief(r))
        async def whole(): return (j := await c.cmd("usage", "--by", "request", quiet=True)).get("complete") and j
        [line] = (await c.until(whole, 40, "a complete report"))["requests"]
        names = "prompt_tokens", "cached_tokens", "completion_tokens", "rows", "repeated_rows", "attempts"
        return line["cached_tokens"] > 0, "the cluster's only request is billed: " + ", ".join(f"{k} {line[k]}" for k in names)

run(main)
