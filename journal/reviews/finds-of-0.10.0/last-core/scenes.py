"""Directed scenes for load.py. They run beside its traffic, and record claims for check.py."""

import asyncio
import json
import os
import random
import signal
import ssl
import subprocess
from asyncio import sleep
from collections import Counter

import oracle
from cluster import RS, log, need, now, reference, sh, user, words

SECRET = "a-prompt-that-no-log-may-hold"
AUTH = {"Authorization": "Bearer sk-test-key-of-tenant-d"}


class Scenes:
    def claim(s, rule, ok, *about):
        s.c.note("claim", rule=rule, ok=bool(ok), about=str(about)[:900])
        if not ok:
            log("FALSE CLAIM", rule, str(about)[:600])

    def pids(s, host=None):
        return [x[4] for x in s.c.stages() if host in (None, x[3])]

    def hosts(s):
        return sorted({x[3] for x in s.c.stages()})

    async def kinds(s):
        return {p["kind"] for p in (await s.c.status()).get("problems", [])}

    async def one(s, n=5, **k):
        return await s.c.ask(user(words(random, 5)), n, **k)

    async def soon(s, test, limit):
        end = now() + limit
        while not (got := await r if asyncio.iscoroutine(r := test()) else r) and now() < end:
            await sleep(0.3)
        return got

    async def shows(s, kind, limit=20):
        async def test():
            return kind in await s.kinds()

        return await s.soon(test, limit)

    async def serves(s, rule, seconds):
        """For so long, new requests with no key are answered at both gateways, each within 10 s."""
        end, ends = now() + seconds, Counter()
        while now() < end:
            for gw in s.c.gws:
                r = await s.one(gw=gw, leave=10)
                ends[r["end"], r["code"]] += 1
            await sleep(0.3)
        s.claim(rule, set(ends) == {("ok", "")}, ends)

    async def web(s, method, path, headers=AUTH, gw="g0", **k):
        async with s.c.http.request(
            method, f"http://{s.c.ip(gw)}:21400{path}", headers=headers, **k
        ) as z:
            return z.status, await z.text()

    def logs(s):
        text = "".join(
            (s.c.dir / f"{n}.log").read_text() for n in [*s.c.loaders, *s.c.hosts, *s.c.gws]
        )
        s.claim("X9 logs hold no prompt or key", SECRET not in text and "sk-test-key" not in text)

    def stop_part(s, n, part):
        need(
            pids := [p for node, p, t in s.c.processes() if node == n and t[1:2] == [part]],
            f"no {part} on {n}",
        )
        s.c.fault("pause", n, part=part)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)

    async def restart_on_a_new_mount(s, n):
        s.c.kill(n)
        await sleep(0.5)
        s.c.mount_again(n)
        s.c.start(n)
        await s.c.joined(n)

    async def disks(s):
        """Needs --ext4 and no standby."""
        c, before = s.c, s.pids()
        for n in "h2", "h1", "g0", "loader":
            c.freeze(n)
            await s.serves("F20 a frozen disk holds nobody up", 7)
            c.thaw(n)
            await sleep(1)
        s.claim("F20 a frozen disk restarts no stage", s.pids() == before)
        c.freeze("h2")
        c.freeze("g1")
        await sleep(2)
        j = await c.cmd("unload", c.stages()[-1][0], limit=40)
        s.claim("B5 unload succeeds beside frozen disks", j["rc"] == 0, j)
        s.claim(
            "B5 a frozen disk keeps no unloaded stage",
            await s.soon(lambda: not c.stages(), 10),
            c.stages(),
        )
        s.claim("O7 status --check exits 4 with no ring", await s.check_status() == 4)
        s.claim(
            "A6 health is 503 with no ring",
            [(await s.web("GET", p))[0] for p in ("/health", "/live")] == [503, 200],
        )
        c.thaw("h2")
        c.thaw("g1")
        await s.reload()
        s.busy.add("h3")
        c.abort("h3")
        await s.serves("F20 a read-only disk holds nobody up", 8)
        s.claim("O7 status names a failing disk", await s.shows("usage_disk"))
        await s.restart_on_a_new_mount("h3")
        s.busy.clear()
        await c.answers("g0")

    async def check_status(s):
        return (await s.c.cmd("status", "--check", quiet=True, keep=False))["rc"]

    async def helpers(s):
        """Needs no standby, and --limits hung_s=4."""
        c, before = s.c, s.pids()
        s.stop_part("h2", "stage")
        r = await s.one(leave=25)
        c.wake("h2")
        s.claim(
            "F6 a stopped stage is continued, and not restarted",
            r["end"] == "ok" and s.pids() == before,
            r["end"],
        )
        c.pause("h3")
        await sleep(6)
        states = [x["state"] for x in (await c.status())["stages"] if x["host"] != "h3"]
        c.wake("h3")
        s.claim("G4 stages with no heartbeat are suspended", set(states) == {"suspended"}, states)
        await c.answers("g0")
        s.claim("F6 a paused host restarts no stage", s.pids() == before)
        for number in signal.SIGUSR1, signal.SIGKILL:
            s.busy.add("h1")
            await c.stop("h1", number)
            c.start("h1")
            s.busy.clear()
            await c.answers("g0")
            s.claim("F5 a restarted agent adopts its stages", s.pids() == before)
        c.fault("kill stage", "h2")
        os.kill(s.pids("h2")[0], signal.SIGKILL)
        r = await s.one(leave=15)
        s.claim(
            "F4 a killed stage gets a new process",
            r["end"] == "ok" and len(set(s.pids()) - set(before)) == 1,
            r["end"],
        )
        s.stop_part("h1", "keeper")
        s.stop_part("h3", "parked")
        j = await s.reload()
        c.wake("h1")
        c.wake("h3")
        s.claim("B4 a stopped keeper or parked process fails no load", j["rc"] == 0, j)
        s.busy.add("h2")
        await c.stop("h2")
        left = [x for x in c.processes() if x[0] == "h2"]
        await s.soon(lambda: not s.pids("h2"), 3)
        s.claim("F5 SIGTERM stops every stage", not s.pids("h2"), left)
        c.start("h2")
        s.busy.clear()
        await c.answers("g0")

    async def ledger(s):
        """The loader's disk stays full through a crash and an unload. Needs a small disk."""
        c = s.c
        await asyncio.to_thread(c.fill, "loader")

        async def keep_full():
            while True:
                await asyncio.to_thread(sh, f"cat /dev/zero >> {c.dir}/loader/filler", False)
                await sleep(0.5)

        filling = c.bg(keep_full())
        await s.serves("S1 a full ledger disk holds nobody up", 25)
        s.claim(
            "O7 status names a full disk",
            (kinds := await s.kinds()) & {"disk_full", "ledger_down"},
            kinds,
        )
        s.busy.add("loader")
        c.kill("loader")
        c.start("loader")
        s.busy.clear()
        await s.serves("S1 a full ledger disk holds nobody up", 8)
        j = await c.cmd("unload", c.stages()[-1][0], limit=40)
        s.claim("B5 unload succeeds on a full disk", j["rc"] == 0, j)
        filling.cancel()
        await sleep(1)
        c.free("loader")
        await s.reload()
        await sleep(3)

    async def api(s):
        c = s.c
        chat = {"model": "m", "messages": user(SECRET), "max_tokens": 3}
        path = "/v1/chat/completions"
        got = [
            (await s.web("GET", p, {}))[0]
            for p in ("/health", "/live", "/health/m", "/v1/models", "/metrics")
        ]
        s.claim("A6, X4, X5 only health needs no key", got == [200, 200, 200, 401, 401], got)
        s.claim(
            "A6 the models are listed",
            json.loads((await s.web("GET", "/v1/models"))[1])["data"][0]["id"] == "m",
        )
        got = json.loads(
            (await s.web("POST", "/tokenize", json={"model": "m", "messages": chat["messages"]}))[1]
        )
        s.claim(
            "A6, A11 /tokenize gives the whole chat",
            got["tokens"] == oracle.chat_ids(chat["messages"]),
            got,
        )
        for rule, status, headers, how in [
            ("X4 a wrong key gets 401", 401, {"Authorization": "Bearer sk-wrong"}, {"json": chat}),
            (
                "X8 another site gets 403",
                403,
                {**AUTH, "Origin": "https://example.com"},
                {"json": chat},
            ),
            ("A16 a typo gets 400", 400, AUTH, {"json": {**chat, "max_token": 3}}),
            (
                "A9 33 stop strings get 400",
                400,
                AUTH,
                {"json": {**chat, "stop": [f"s{i}" for i in range(33)]}},
            ),
            (
                "A18 a compressed body gets 415",
                415,
                {**AUTH, "Content-Encoding": "gzip"},
                {"json": chat},
            ),
            ("A18 large headers get 431", 431, {**AUTH, "X-Long": "x" * 34000}, {"json": chat}),
            (
                "A1 an unknown generation gets 404",
                404,
                {**AUTH, "Ringserve-Generation": "999"},
                {"json": chat},
            ),
        ]:
            got = await s.web("POST", path, headers, **how)
            s.claim(rule, got[0] == status, got)
        r = await c.ask(user(SECRET), 9)
        model = c.dir / "models" / f"m{s.seed}"
        done = await asyncio.to_thread(
            subprocess.run,
            [RS, "reference", model],
            input=json.dumps(r["body"] | {"stream": False}),
            capture_output=True,
            text=True,
        )
        s.claim(
            "A2, A21 `reference` agrees with the oracle",
            reference(s.seed, r["body"])[0] in done.stdout,
            done,
        )
        s.claim(
            "A3 a stream adds up to the whole answer",
            (await c.ask(user(SECRET), 9, stream=False))["text"] == r["text"],
        )
        r = await s.one(9000, leave=1.5)
        await sleep(2)

        async def rows():
            return (await s.report("--by", "request", "--request", r["ids"][0]))["requests"][0][
                "rows"
            ]

        first = await rows()
        await sleep(3)
        s.claim("A19 work stops when its client leaves", first == await rows() < 1000, first)
        text = (await s.web("GET", "/metrics"))[1]
        s.claim("X5 a tenant sees no other's metrics", "vllm:" in text and 'tenant="a"' not in text)
        keys = c.dir / "keys.toml"
        usual = keys.read_text()
        new = {"Authorization": "Bearer sk-test-key-of-tenant-e"}

        async def write(text):
            keys.with_suffix(".new").write_text(text)
            keys.with_suffix(".new").rename(keys)
            await sleep(2.5)
            return (await s.web("GET", "/v1/models", new))[0]

        added = usual + 'e = { key = "sk-test-key-of-tenant-e", sessions = 2 }\n'
        got = [await write(added), await write("broken [")]
        warned = await s.shows("api_keys_rejected")
        await write(added)
        rs = await asyncio.gather(*[s.one(150, tenant="e", gw="g0") for _ in range(12)])
        ends = Counter(r["status"] for r in rs)
        s.claim(
            "F19 a tenant gets 429 beyond its sessions",
            set(ends) == {200, 429} and ends[200] <= 4,
            ends,
        )
        got.append(await write(usual))
        s.claim(
            "X7 a keys file applies, unless it is broken",
            warned and got == [200, 200, 401],
            got,
            warned,
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        for n in "loader", "h1":
            try:
                reader, writer = await asyncio.open_connection(c.ip(n), 21400, ssl=context)
                said = await asyncio.wait_for(reader.read(99), 15)
                writer.close()
            except (ssl.SSLError, ConnectionError):
                said = b""
            s.claim("X1 a node tells a caller with no certificate nothing", not said, said)
        s.busy.add("g1")
        begun = c.bg(s.one(300, gw="g1"))
        await sleep(1)
        await c.stop("g1")
        r = await begun
        c.start("g1")
        await c.answers("g1")
        s.busy.clear()
        s.claim("F16 a stopping gateway finishes its answers", r["end"] == "ok", r["end"])

    async def changes(s):
        """Needs two rings and a standby."""
        c = s.c
        g = s.gens[-1]
        before = s.pids()
        j = await c.load(s.seed, "--keep-hosts")
        s.claim(
            "G5 the same plan joins its load", j.get("generation") == g and s.pids() == before, j
        )
        j = await c.cmd("check", await asyncio.to_thread(c.plan, 70), "--hosts", quiet=True)
        s.claim("O5 check changes nothing", j["rc"] == 0 and s.pids() == before, j)
        j = await c.load(70, "--if-generation", g + 5)
        s.claim("O4 a wrong --if-generation is refused", j["rc"] == 1 and s.pids() == before, j)
        j = await c.load(
            s.seed, "--amend", "--keep-hosts", "--reason", "more seats", limits="sessions=3000"
        )
        s.claim(
            "G18 an amendment touches no stage", j.get("generation") == g and s.pids() == before, j
        )
        s.claim(
            "O4 history has the reason",
            "more seats" in json.dumps(await c.cmd("history", quiet=True)),
        )
        j = await c.load(
            71, "--timeout", 60, rings={"east": (["h1", "nowhere"], [])}, reload="place_s=3"
        )
        s.claim(
            "G9, G10 a load with no host fails, and leaves nothing",
            j["rc"] == 1 and await s.soon(lambda: s.pids() == before, 15),
            j,
        )
        held = (await s.reload("--hold"))["generation"]
        rs = await asyncio.gather(*[s.one() for _ in range(30)], s.one(generation=held))
        s.claim(
            "G15 with no share only the header reaches a canary",
            [r["gens"] for r in rs] == [[g]] * 30 + [[held]],
        )
        await c.cmd("promote", "--share", "50%")
        await sleep(1.5)
        sides = [
            {
                r["gens"][0]
                for r in await asyncio.gather(*[s.one(2, session_id=f"s{i}") for _ in range(4)])
            }
            for i in range(20)
        ]
        s.claim(
            "G15, G16 a share splits sessions, and each stays on one side",
            {frozenset(x) for x in sides} == {frozenset([g]), frozenset([held])},
            sides,
        )
        j = await c.cmd("abort")
        s.claim(
            "G16 abort leaves the old stages",
            j["rc"] == 0 and await s.soon(lambda: s.pids() == before, 15),
            j,
        )

        async def west():
            return sum(
                x["rows"]
                for x in (await s.report("--generation", new))["stages"]
                if x["ring"] == "west"
            )

        await c.cmd("drain", "--ring", "west")
        new = (await s.reload())["generation"]
        await sleep(2)
        idle = await west()
        await asyncio.gather(*[s.one() for _ in range(20)])
        s.claim("G20 a drain lasts across a reload", idle == await west() == 0)
        await c.cmd("undrain", "--ring", "west")
        back = s.saw(await c.cmd("rollback"))["generation"]
        again = await c.cmd("rollback")
        s.claim(
            "G11 a second rollback changes nothing", new < back == again.get("generation"), again
        )
        await c.cmd("unload", back)
        j = await c.cmd("rollback")
        await sleep(3)
        s.claim(
            "G13 rejected and unloaded weights do not start again",
            j["rc"] == 1 and not c.stages(),
            j,
        )
        await s.reload()
        begun = c.bg(s.one(300))
        await sleep(0.5)
        j = await c.cmd("replace", "h2", "--with", "h7")
        s.claim(
            "G19 replace moves a host, and answers finish",
            j["rc"] == 0
            and (await begun)["end"] == "ok"
            and await s.soon(lambda: not s.pids("h2"), 15),
            j,
        )
        await c.cmd("replace", "h7", "--with", "h2")

    async def standbys(s):
        """Needs one ring of h1 to h3, a standby, and --limits spare_after_s=5."""
        c = s.c
        await sleep(12)
        before = s.hosts()

        async def slow(i, factor):
            await c.cmd("slow", "--ring", "east", "--stage", i, "--factor", factor, quiet=True)

        await asyncio.gather(*[slow(i, 3) for i in range(3)])
        await sleep(12)
        s.claim("F10 a wholly slow ring spends no standby", s.hosts() == before, s.hosts())
        await asyncio.gather(*[slow(i, 1) for i in range(3)])
        await sleep(8)
        begun = c.bg(s.one(600))
        await sleep(1)
        s.busy.add("h2")
        c.kill("h2")
        s.claim(
            "F7, F8, F9 the standby takes over from a dead host",
            await s.soon(lambda: s.hosts() == ["h1", "h3", "h7"], 25)
            and (await begun)["end"] == "ok",
            s.hosts(),
        )
        s.claim("O7 status --check exits 3 for a problem", await s.check_status() == 3)
        c.start("h2")
        s.busy.clear()
        await c.joined("h2")
        await sleep(15)
        c.cut("h3")
        s.claim(
            "F9, F11 the returned host takes over from a cut-off one",
            await s.soon(lambda: "h2" in s.hosts(), 40),
            s.hosts(),
        )
        await c.answers("g0")
        c.heal("h3")
        s.claim(
            "G3 a host that returns after its move stops its stages",
            await s.soon(lambda: not s.pids("h3"), 30),
        )

    async def partition(s):
        """Needs two rings. A gateway and a whole ring miss a load."""
        c = s.c
        far = {"g1", *(x[3] for x in c.stages() if x[1] == "west")}
        pairs = [(a, b) for a in far for b in c.names if b not in far]
        for a, b in pairs:
            c.cut(a, b)
        await sleep(8)
        s.seed += 1
        j = s.saw(await c.load(s.seed, "--timeout", 30, rings={"east": c.rings["east"]}))
        s.claim("G2 no load completes while a gateway and a ring are cut off", j["rc"] != 0, j)
        for a, b in pairs:
            c.heal(a, b)
        await c.joined(*far)
        j = await c.load(s.seed, "--timeout", 60, rings={"east": c.rings["east"]})
        s.claim("G2 it completes when they return", j["rc"] == 0, j)
        await s.reload()

    async def leader(s):
        c = s.c
        away = [*c.hosts, *c.gws][1:]
        s.busy.add("loader")
        c.kill("loader")
        for n in away:
            c.cut("loader", n)
        c.start("loader")
        s.busy.clear()
        s.claim("S6 a new leader awaits most marks", await s.shows("awaiting_marks"))
        await s.serves("S1 serving needs no loader", 3)
        for n in away:
            c.heal("loader", n)
        await c.joined(*away)

    async def backup(s):
        """Needs --accept 1."""
        c = s.c
        folder = c.dir / "backup"
        await c.cmd("backup", folder)
        await s.reload()
        before = s.pids()
        s.busy |= {"loader", *c.gws}
        c.kill("loader")
        c.wipe("loader")
        sh(f"cp {folder}/*.sqlite* {c.state('loader')}")
        c.start("loader")
        s.claim("S7 a restored store halts", await s.shows("halted"))
        await c.joined(*c.hosts, *c.gws)
        await c.cmd("recover", keep=False)
        s.claim("S11 recover waits to be confirmed", "halted" in await s.kinds())
        j = await c.cmd("recover", "--yes")
        s.busy.clear()
        await sleep(4)
        s.claim("S10 recover disturbs no stage", j["rc"] == 0 and s.pids() == before, j)
        s.claim(
            "U10 no report is complete after a recovery",
            (await s.report()).get("complete") is False,
        )
        j = await s.reload()
        s.claim("S8 numbers jump after a recovery", j.get("generation", 0) > 10**9, j)

    async def durable(s):
        """Needs --ext4. The loader loses power and its unsynced writes just after it has saved a
        load.
        """
        c = s.c
        g = (await s.reload("--no-wait"))["generation"]
        s.busy.add("loader")
        c.sig("loader", signal.SIGSTOP)
        c.kill("loader")
        c.reboot("loader")
        c.start("loader")
        s.busy.clear()
        s.claim(
            "B3 a saved load outlives a power cut",
            await s.soon(lambda: {x[0] for x in c.stages()} == {g}, 90),
            c.stages(),
        )
