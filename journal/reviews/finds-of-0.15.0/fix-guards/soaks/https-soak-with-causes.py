#!/usr/bin/env python3
"""300 streams through the transport over HTTPS, on a canary whose share goes to 0, with a gateway killed. Needs the checkout's Python."""
import asyncio, collections, ssl, subprocess, time, os
from openai import AsyncOpenAI, DefaultAsyncHttpxClient
from ringserve.client.transport import AsyncTransport
from rig import main
from web import write_keys
S = "load_s = 0\nbatch_ms = 2"


import sys
from ringserve.client import failover
LOG=collections.Counter(); T0=[0]; mo=failover.Attempts.move_on
async def move_on(self, refusal=0):
    LOG[int(time.monotonic()-T0[0]), self._gateways.urls.index(self.url), refusal, repr(sys.exc_info()[1])[:70], round(time.monotonic()-self._tried_at)]+=1
    return await mo(self, refusal)
failover.Attempts.move_on=move_on
async def lag():
    while True:
        t=time.monotonic(); await asyncio.sleep(0.1)
        if (d:=time.monotonic()-t)>1: print(f"lag {d:.1f} at {time.monotonic()-T0[0]:.0f}")
def scenario(rig):
    pem, key = rig.root / "c.pem", rig.root / "k.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t", "-addext", "subjectAltName=IP:127.0.0.1", "-out", pem, "-keyout", key], check=True, capture_output=True)
    many = "".join(f't{n} = "sk-{n}"\n' for n in range(int(os.environ.get("N",30000))))
    keys = write_keys(rig, many + 'a = { key = "sk-a", sessions = 300, tokens_per_minute = 100000 }\n', 0)
    rig.boot(("h1", "h2", "h3", "h4"), ("gw1", "gw2"), gateway_options=("--api-keys", keys, "--tls-cert", pem, "--tls-key", key))
    if os.environ.get("GW1"):
        rig.stop("gw1"); rig.start("gw1", os.environ["GW1"]); time.sleep(3); rig.joined(6)
    rig.run("load", rig.plan("v1", 1, settings=S))
    rig.run("load", rig.plan("v2", 2, hosts=("h3", "h4"), settings=S), "--hold", "50%")
    urls = [f"https://{rig.addresses[g]}" for g in ("gw1", "gw2")]

    async def go():
        transport = AsyncTransport(urls, verify=ssl.create_default_context(cafile=pem))
        client = AsyncOpenAI(base_url=urls[0] + "/v1", api_key="sk-a", max_retries=0, http_client=DefaultAsyncHttpxClient(transport=transport))
        begun = set(); T0[0]=time.monotonic(); L=asyncio.create_task(lag())
        async def one(n):
            body = dict(model="m", prompt=f"p{n}", max_tokens=150); h = {"Idempotency-Key": f"k{n}"} if n % 2 else {}
            try:
                text = ""
                async for c in await client.completions.create(**body, stream=True, extra_headers=h):
                    text += c.choices[0].text; begun.add(n)
                return n, body, h or {"Idempotency-Key": c.id}, text, c.system_fingerprint
            except Exception as e:
                return (repr(e) + repr(e.__cause__) + repr(getattr(e.__cause__, "__context__", "")))[:250]
        tasks = [asyncio.create_task(one(n)) for n in range(300)]
        while len(begun) + sum(t.done() for t in tasks) < 300: await asyncio.sleep(0.1)
        await asyncio.to_thread(rig.run, "promote", "--share", "0%")
        print("ended before the kill:", sum(t.done() for t in tasks), time.monotonic()-T0[0]); rig.stop("gw1", 9)
        async def check(got):
            if isinstance(got, str): return got
            n, body, h, text, gen = got
            try:
                again = "".join([c.choices[0].text async for c in await client.completions.create(**body, stream=True, extra_headers=h)])
                return f"same {gen}" if again == text else "DIFFERS"
            except Exception as e:
                return "resend: " + (repr(e) + repr(e.__cause__) + repr(getattr(e.__cause__, "__context__", "")))[:250]
        found = collections.Counter(await asyncio.gather(*map(check, await asyncio.gather(*tasks))))
        write_keys(rig, many, 0); t0 = time.monotonic()
        try:
            while True: await client.models.list(); await asyncio.sleep(0.05)
        except Exception as e: print(type(e).__name__, f"after {time.monotonic() - t0:.1f} s")
        await client.close()
        return found
    found = asyncio.run(go()); time.sleep(3)
    print(*[l[:250] for g in ("gw1", "gw2") for l in rig.log(g).splitlines() if "\"info\"" not in l or "ended with" in l][:8], sep="\n")
    print(rig.run("usage", "--by", "tenant", check=False).stdout)
    print(*LOG.items(),sep='\n')
    return any(not k.startswith("same") for k in found), str(dict(found))


main(scenario)
