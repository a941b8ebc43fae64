"""Streams of a tiny Llama with log probabilities, through the shipped transport, while gateways and rings are lost together."""
from tiny import *
from collections import Counter
import httpx2
from ringserve.client.transport import AsyncTransport
SEED, SECONDS = int(sys.argv[1]), float(sys.argv[2])

def fold(chunks):
    out = {}
    for c in chunks:
        for x in c["choices"]:
            o = out.setdefault(x["index"], {}); m = x.get("delta") or x.get("message") or {}
            o["text"] = o.get("text", "") + (x.get("text") or m.get("content") or "")
            for k, v in [*(x.get("logprobs") or {}).items(), ("token_ids", x.get("token_ids"))]:
                if v: o.setdefault(k, []).extend(v)
            if x.get("finish_reason"): o["finish"] = o.get("finish", "") + x["finish_reason"]
        if u := c.get("usage"): out["usage"] = dict(p=u["prompt_tokens"], c=u["completion_tokens"])
    return out

async def main():
    rng, got = random.Random(SEED), []
    async with Llamas(["h1", "h2", "h3", "h4"], ["g0", "g1", "g2"], {}) as c:
        write_model(c.dir / "llama")
        (p := c.dir / "p.toml").write_text(f'name="m"\nmodel="{c.dir}/llama"\n[llama]\nthreads=1\n[limits]\ncontext_tokens=2048\ncache_rows=60000\n' + "".join(
            f'[[rings]]\nname="r{a}"\nstages=[{{host="h{a}",layers="0-1"}},{{host="h{a+1}",layers="2-3"}}]\n' for a in (1, 3)))
        need((await c.cmd("load", p))["rc"] == 0, "load")
        client = httpx2.AsyncClient(transport=AsyncTransport([f"http://{c.ip(g)}:23400" for g in c.gws]), timeout=100, headers={"Authorization": "Bearer sk-test-key-of-tenant-a"}, trust_env=False)
        bodies = []
        for i in range(14):
            b = dict(model="m", max_tokens=rng.choice([300, 700]), seed=i, temperature=1, ignore_eos=True, n=rng.choice([1, 1, 2, 3]), return_token_ids=True)
            if i % 2: b.update(messages=user(words(rng, 8)), logprobs=True, top_logprobs=rng.choice([0, 2, 20]))
            else: b.update(prompt=rng.choice([words(rng, 30), [words(rng, 50), words(rng, 3)]]), logprobs=rng.choice([0, 1, 5]), echo=i % 4 == 0)
            if i % 3 == 0: b.update(stop=["a long stop", "\u00e9zz", "0123"], frequency_penalty=.2)
            bodies.append(b)
        def refs(): return subprocess.run([RS, "reference", c.dir / "llama", "--context-tokens", "2048"], capture_output=True, text=True, input="".join(json.dumps(b) + "\n" for b in bodies)).stdout
        right = [json.loads(l) for l in (await asyncio.to_thread(refs)).split("\n") if l]
        need(all("choices" in r for r in right), str(right)[:500]); right = [fold([r]) for r in right]; end = now() + SECONDS; log("references")
        async def user_(i):
            b = bodies[i]
            while now() < end:
                chunks, how, gap, last, t0 = [], "cut", 0, 0, now()
                try:
                    async with client.stream("POST", f"http://{c.ip('g0')}:23400/v1/" + "chat/" * (i % 2) + "completions", json={**b, "stream": True, "stream_options": {"include_usage": True}}) as z:
                        if z.status_code != 200: how = f"{z.status_code} {(await z.aread())[:120]}"
                        else:
                            rest = b""
                            async for data in z.aiter_bytes():
                                *lines, rest = (rest + data).split(b"\n")
                                for l in lines:
                                    if l == b"data: [DONE]": how = "ok"
                                    elif l.startswith(b"data:"):
                                        j = json.loads(l[5:]); gap, last = max(gap, last and now() - last), now()
                                        if "error" in j: how = str(j)
                                        else: chunks.append(j)
                except Exception as e: how = repr(e)
                mine = fold(chunks)
                if how == "ok" and mine != right[i]:
                    how = "WRONG"; (c.dir / f"wrong{len(got)}.json").write_text(json.dumps([b, mine, right[i]]))
                    log([(k, f) for k in right[i] for f in right[i][k] if mine.get(k, {}).get(f) != right[i][k][f]])
                if how != "ok" or gap > 8: log(i, t0, how, len(chunks), "gap", round(gap, 1)); await sleep(.5)
                got.append((how, gap))
        users = [c.bg(user_(i)) for i in range(len(bodies))]
        while now() < end and not CONTROL:
            await sleep(rng.uniform(1, 3)); g, h, f = rng.choice(c.gws), rng.choice(c.hosts), rng.choice(["kill", "kill", "pause", "cut", "reset", "reset"])
            if f == "reset":
                for n in [*c.gws, h][:rng.choice([3, 4])]: c.reset(n)
            elif f == "kill":
                c.pause(g); c.kill(h); c.kill(g); await sleep(1); c.start(g); c.start(h); await sleep(5)
            elif f == "pause": c.pause(g); c.pause(h); await sleep(rng.choice([1, 3.5, 5])); c.wake(g); c.wake(h)
            else: c.cut(g); c.cut(h); await sleep(5); c.heal(g); c.heal(h)
        await asyncio.wait(users, timeout=70 + max(0, end - now())); n = Counter(h for h, _ in got)
        return set(n) != {"ok"} or not all(u.done() for u in users), f"{n}, longest gap {max(g for _, g in got):.1f}, hung {sum(not u.done() for u in users)}"
run(main)
