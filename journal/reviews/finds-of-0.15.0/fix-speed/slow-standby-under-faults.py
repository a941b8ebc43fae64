"""A standby fetches slowly from an HTTPS source, and then takes over. Usage: SCENE (standby, all, loader, host)"""
from cluster import *
import cluster, ssl
from aiohttp import web
from collections import Counter
cluster.LAYERS, SCENE = 2000, sys.argv[1]
async def main():
    sent, rng = Counter(), random.Random(1)
    c = Cluster(["h1", "h2", "h3", "h4"], ["g0"], {"r": ([("h1", 1000), ("h2", 1000)], ["h3", "h4"])}, load_s=0, batch_ms=0, row_us=0)
    sh(f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {c.dir}/k -out {c.dir}/crt -subj /CN=source -addext subjectAltName=IP:10.0.1.1 -addext basicConstraints=critical,CA:FALSE -days 2"); os.environ["SSL_CERT_FILE"] = f"{c.dir}/crt"
    async with c:
        plan = c.plan(1, limits="cache_rows=4096\ncontext_tokens=512"); (c.dir / "m1/ringserve-manifest.json").write_text(sh(f"{RS} plan manifest {plan}")); sh(f"mv {c.dir}/m1 {c.dir}/web")
        plan.write_text(plan.read_text().replace(f"{c.dir}/m1", "https://10.0.1.1:28400/v1")); files = {f.name: f.read_bytes() for f in (c.dir / "web").iterdir()}
        who, locks = {c.ip(h): h for h in c.hosts}, {h: asyncio.Lock() for h in c.hosts}
        async def get(q):
            if (data := files.get(q.match_info["f"])) is None: return web.Response(status=404)
            a, b, _ = q.http_range.indices(len(data)); ranged, h = "Range" in q.headers, who.get(q.remote)
            z = web.StreamResponse(status=206 if ranged else 200, headers={"Content-Range": f"bytes {a}-{b - 1}/{len(data)}"} if ranged else {}); z.content_length = b - a
            with contextlib.suppress(ConnectionError):
                await z.prepare(q)
                for at in range(a, b, 16384) if q.method == "GET" else ():
                    if h and (SCENE == "all" or h == "h3"):
                        async with locks[h]: await sleep(.03 if SCENE == "all" else .1)
                    await z.write(data[at:min(b, at + 16384)]); sent[h] += 1 / 64
            return z
        app = web.Application(); app.router.add_get("/v1/{f}", get); await (runner := web.AppRunner(app)).setup()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER); tls.load_cert_chain(c.dir / "crt", c.dir / "k"); await web.TCPSite(runner, "10.0.1.1", 28400, ssl_context=tls).start()
        load = c.bg(c.cmd("load", plan, limit=110))
        if SCENE in ("loader", "host"):
            await c.until(lambda: sent["h3"], 40, "the fetch"); await sleep(14); n = "loader" if SCENE == "loader" else "h4"; c.kill(n); c.start(n)
        j = await load; log("MiB from the source", {h: round(n, 1) for h, n in sent.items()})
        if j["rc"]: return True, j
        got = [await c.ask(user(words(rng, 9)), 4)]; await sleep(8); c.kill("h1"); c.kill("h2"); t = now(); got.append(await c.answers("g0", 90)); log("the standbys answer after", now() - t)
        return any(r["text"] != reference(1, r["body"])[0] for r in got), [brief(r) for r in got]
run(main)
