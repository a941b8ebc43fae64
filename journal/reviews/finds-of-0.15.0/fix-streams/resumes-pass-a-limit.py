"""A tenant with `sessions = 2` begins streams one by one, breaks each, and then resumes all at once. No more than two may run.

    --copy    with copies        --kill    the ring's host is lost before the resumes        --twice    each resume is sent five times
    --late    the resumes come 35 s after the cuts
"""
from cluster import *
A = sys.argv
async def main():
    async with Cluster(["h1", "h2"], ["g0", "g1"], {"r0": (["h1"], ["h2"])}, batch_ms=.5, tenants={"a": ", sessions = 2", "b": ""}) as c:
        need((await c.load(1))["rc"] == 0, "the load"); rng = random.Random(1); times = []
        async def send(body, last=None, pieces=(), stop=0, gw="g0"):
            h = {"Authorization": "Bearer sk-test-key-of-tenant-a"} | ({"Last-Event-ID": last} if last else {}) | ({"Ringserve-Copy": "true"} if "--copy" in A else {})
            got, n, me = [], 0, object()
            async with c.post(gw, "chat/completions", json=body | ({"ringserve_copy": " ".join(pieces)} if pieces else {}), headers=h) as z:
                if z.status != 200: return z.status
                async for line in z.content:
                    if line.startswith(b": copy "): got.append(line[7:].decode().strip())
                    if line.startswith(b"id: "): last = line[4:].decode().strip(); n += 1; stop or times.append((now(), me))
                    if line.startswith(b"event: error"): return "error"
                    if stop and n >= stop and line == b"\n" and (got or "--copy" not in A): z.close(); return body, last, got
            return "ok"
        cut = []
        for _ in range(10):
            cut.append(r := await send(wire_of(query(user(words(rng, 9)), 200)), stop=5)); need(isinstance(r, tuple), f"a stream: {r}"); await sleep(.1)
        if "--kill" in A: c.kill("h1"); await sleep(1)
        if "--late" in A: await sleep(35)
        ends = await asyncio.gather(*(send(*r, gw=rng.choice(c.gws)) for r in cut * (5 if "--twice" in A else 1)))
        spans = {}
        for t, me in times: spans.setdefault(me, []).append(t)
        most = max(sum(s[0] + .2 < t < s[-1] - .2 for s in spans.values()) for t, _ in times[::10])
        from collections import Counter
        return most > 2, f"{most} ran at once; {Counter(ends)}"
run(main)
