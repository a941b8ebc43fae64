"""Runs the example cluster under uneven traffic and faults, and writes a record for check.py.

    load.py RECORD.jsonl SCENARIO[,SCENARIO...] [--seed N] [--seconds S] [--rate R] [--load-s S]
    [--faults a,b] [--ops a,b]
            [--rings 2] [--strategy swap] [--lengths S,S] [--batch-ms MS] [--answer TOKENS]
            [--shape 1212/321] [--ext4 1] [--replicated 1] [--fetch-mb MB] [--disk-mb MB] [--models
            apart|beside] [--limits a=1,b=2] [--standbys N] [--at-once N]

Scenarios: calm (reloads with no fault), paused, slow, crash, random (one fault at a time),
lasting (one fault, as in --faults pair:h1:loader, lasts through an operation), saved (a loader
dies after saving a load),
restore (the store is lost or put back, again and again), island (a gateway and a ring miss a
load), headless (restarts with no loader),
primary (PostgreSQL's primary fails in a change, at times with the leader and a host), storm
(faults overlap), operators (three at once, with no fault). 12 stages on 6 hosts, a standby, two
gateways, four tenants.
"""

import argparse
import asyncio
import contextlib
import math
import os
import random
import signal
import time
import uuid
from asyncio import sleep

from cluster import Cluster, log, need, now, run, sh, user, words
from scenes import Scenes

ap = argparse.ArgumentParser()
ap.add_argument("record")
ap.add_argument("scenarios")
for name, default in {
    "seed": 1,
    "seconds": 200,
    "rate": 4.0,
    "load_s": 3.0,
    "batch_ms": 1.0,
    "answer": 40,
    "faults": "",
    "ops": "",
    "rings": 1,
    "strategy": "overlap",
    "lengths": ".3,1,3,8,20",
    "replicated": 0,
    "fetch_mb": 0,
    "disk_mb": 0,
    "models": "",
    "limits": "",
    "standbys": 1,
    "at_once": 3,
    "aim": "5,2.5,2.5,4",
    "small": 0,
    "accept": 0,
    "lag": -2.0,
    "shape": "",
    "ext4": 0,
    "sessions": 0,
}.items():
    ap.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
A = ap.parse_args()
rng = random.Random(A.seed)
SIX = [f"h{i // 2 + 1}" for i in range(12)]
SPARE = [f"h{7 + i}" for i in range(A.standbys)]
RINGS = (
    {"east": (SIX, SPARE)} if A.rings == 1 else {"east": (SIX[:6], SPARE), "west": (SIX[6:], SPARE)}
)
if A.small:
    RINGS = (
        {"east": (["h1", "h2", "h3"], SPARE)}
        if A.rings == 1
        else {"east": (["h1", "h2"], SPARE), "west": (["h3", "h4"], SPARE)}
    )
if A.shape:
    RINGS = {
        name: ([f"h{x}" for x in hosts], SPARE)
        for name, hosts in zip(("east", "west"), A.shape.split("/"), strict=False)
    }  # As in 1212/321.
STAGES = sum(len(hosts) for hosts, _ in RINGS.values())
if A.models == "beside":
    RINGS["west"] = (["h3", "h3", "h4", "h4", "h2", "h2"], SPARE)
MODELS = {"m": {"east": RINGS["east"]}, "n": {"west": RINGS["west"]}} if A.models else {"m": RINGS}


def spread(rng, median, sigma, most):
    return max(2, min(most, round(rng.lognormvariate(math.log(median), sigma))))


class Run(Scenes):
    def __init__(s, c):
        s.c, s.seed, s.gens, s.open, s.old, s.busy, s.copies, s.rate, s.marks = (
            c,
            1,
            [],
            set(),
            [],
            set(),
            set(),
            A.rate,
            [],
        )
        s.model_of, s.last, s.crowd = {}, {}, 0
        s.systems = [words(rng, spread(rng, 60, 0.6, 400)) for _ in range(30)]

    def go(s, co):
        s.open.add(t := s.c.bg(co))
        t.add_done_callback(s.open.discard)
        return t

    async def conversation(s, rng):
        c = s.c
        tenant = rng.choices("abcd", [70, 20, 7, 3])[0]
        model = rng.choice(["m", *MODELS])
        m = [
            {
                "role": "system",
                "content": rng.choices(s.systems, [k**-1.3 for k in range(1, 31)])[0],
            }
        ]
        for _ in range(6):
            m = m + user(words(rng, spread(rng, 30, 1, 900)))
            n = spread(rng, A.answer, 0.8, 8 * A.answer)
            k = {
                "key": uuid.uuid4().hex if rng.random() < 0.4 else None,
                "stream": rng.random() > 0.15,
                "ignore_eos": rng.random() > 0.4,
                "seed": rng.randrange(3),
                "generation": rng.choice(s.gens[-2:]) if s.gens and rng.random() < 0.05 else None,
                "model": model,
            }
            k.update(
                api=rng.choice(["chat", "chat", "completions", "responses", "messages"]),
                choices=rng.choice([1, 1, 1, 2, 4]),
            )
            if rng.random() < 0.6:
                k.update(resume=True, drop=rng.choice([0, 0.02, 0.1]))
            if rng.random() < 0.3:
                k["stop"] = [
                    f"{rng.choice('aeio')} {rng.choice('bdfgh')}",
                    *[f"{v} zzz" for v in "aei"],
                ]  # They span tokens.
            twin = (
                k["key"] and rng.random() < 0.15 and s.go(c.ask(m, n, tenant, gw="g1", **k))
            )  # One key races through two gateways.
            r = await c.ask(
                m,
                n,
                tenant,
                gw="g0" if twin else None,
                leave=rng.uniform(0.05, 5) if rng.random() < 0.06 else None,
                **k,
            )
            for _ in range(3):
                if not (
                    s.rate and (r["key"] or r["ids"]) and (r["end"] != "ok" or rng.random() < 0.1)
                ) or r["status"] in (404, 410, 422):
                    break
                await sleep(rng.choice([0, 1, 4, 10]))
                r = await c.again(r)
            if r["end"] != "ok":
                return
            s.old.append(r)
            if rng.random() < 0.65 or not s.rate:
                return
            m = [*m, {"role": "assistant", "content": r["text"]}]
            await sleep(rng.uniform(0.2, 3))

    async def late(s, rng):
        """An old request again: by key, by id, with another body, or with its key from another
        tenant.
        """
        c = s.c
        r = rng.choice(s.old[-rng.choice([30, 300, 30000]) :])
        b = r["body"]
        x = rng.random()
        if x < 0.45:
            await c.again(r)
        elif x < 0.75:
            await c.again(r, key=r["ids"][0])
        elif x < 0.9:
            await c.ask(
                user(words(rng, 9)),
                3,
                r["tenant"],
                key=r["key"] or r["ids"][0],
                kind="other body",
                model=b["model"],
            )
        elif r["key"] and not r["key"].startswith(("chatcmpl", "cmpl", "resp_", "msg_")):
            await c.ask(
                b["messages"],
                b["max_tokens"],
                rng.choice([t for t in "abcd" if t != r["tenant"]]),
                key=r["key"],
                kind="other tenant",
                **{k: b[k] for k in ("ignore_eos", "seed", "stop", "model") if k in b},
            )

    async def traffic(s):
        while s.rate:
            own = random.Random(rng.random())
            if len(s.open) < 1500:
                s.go(s.late(own) if s.old and own.random() < 0.15 else s.conversation(own))
            await sleep(rng.expovariate(s.rate * (1 + 0.6 * math.sin(now() / 9))))

    async def watch(s):
        last = None
        for i in range(20000):
            if (seen := await asyncio.to_thread(s.c.stages)) != last or i % 10 == 0:
                s.c.note("processes", stages=(last := seen))
            if i % 20 == 0:
                s.c.note("memory", mb=await asyncio.to_thread(s.c.megabytes), open=len(s.open))
            for n, p in s.c.proc.items():
                if p.poll() is not None and n not in s.busy:
                    s.c.note("died", node=n, rc=p.returncode)
                    log("DIED", n)
                    s.c.start(n)
            await sleep(0.4)

    async def report(s, *a, **about):
        return await s.c.cmd("usage", *a, quiet=True, limit=90, **about)

    async def books(s):
        s.marks.append(int(time.time()) - 600)
        while True:
            await sleep(20)
            s.marks.append(int(time.time()) - 1)
            await s.report(
                "--by",
                "tenant,generation,stage",
                "--since",
                s.marks[-2],
                "--until",
                s.marks[-1],
                period=True,
            )
            i = rng.randrange(1, len(s.marks))
            await s.report(
                "--by",
                "tenant,generation,stage",
                "--since",
                s.marks[i - 1],
                "--until",
                s.marks[i],
                period=True,
            )

    async def attend(s):
        """The operator on call: records status, and recovers a halted store."""
        while True:
            await sleep(4)
            st = s.last = await s.c.status()
            kinds = [p["kind"] for p in st.get("problems", [])]
            s.c.note(
                "status",
                problems=st.get("problems"),
                error=st.get("error"),
                loads=[
                    [item["generation"], item["state"], item.get("name"), item.get("model")]
                    for item in st.get("loads", [])
                ],
            )
            if "halted" in kinds and not s.busy & set(s.c.gws):
                await s.c.cmd("recover", "--yes")

    def saw(s, j, model="m"):
        if j.get("generation") and j["generation"] not in s.gens:
            s.gens.append(j["generation"])
            s.model_of[j["generation"]] = model
        return j

    async def reload(s, *o, **k):
        k.setdefault("reload", f'strategy="{A.strategy}"')
        k.setdefault("name", "m")
        s.seed += 1
        return s.saw(
            await s.c.load(
                s.seed,
                "--keep-hosts",
                "--timeout",
                330 if A.sessions else 150,
                *o,
                *["--beside"] * bool(A.models),
                limit=340,
                rings=MODELS[k["name"]],
                **k,
            ),
            k["name"],
        )

    async def settle(s, within=100):
        """Wait until status has no problem, and record it beside the process list."""
        end = now() + within
        while True:
            st = await s.c.status()
            got = s.c.stages()
            want = sorted(
                (x["generation"], x["ring"], x["index"], x["host"]) for x in st.get("stages", [])
            )
            if (
                want == [x[:4] for x in got]
                and len(got) == STAGES
                and all(x["state"] == "ready" for x in st["stages"])
            ) or now() > end:
                s.c.note("settled", status=st, stages=got)
                log(
                    "settled",
                    len(got),
                    [x[3] for x in got[::2]],
                    [p["kind"] for p in st.get("problems", [])],
                )
                return st
            await sleep(1)

    # The scenarios

    async def calm(s):
        await sleep(8)
        await s.reload()
        await sleep(5)
        s.saw(await s.c.cmd("rollback"))
        await sleep(5)
        await s.reload("--hold", "30%")
        await sleep(8)
        await s.c.cmd(rng.choice(["promote", "abort"]))
        await sleep(3)

    async def session(s, rng):
        """One of --sessions chats, each of which asks again as soon as it has its answer."""
        await sleep(rng.uniform(0, 15))
        tenant, m = rng.choices("abcd", [70, 20, 7, 3])[0], []
        s.crowd += 1
        while s.rate:
            m = m[-4:] + user(words(rng, spread(rng, 10, 0.5, 60)))
            r = await s.c.ask(
                m,
                spread(rng, 80, 0.4, 160),
                tenant,
                key=uuid.uuid4().hex if rng.random() < 0.3 else None,
            )
            m = [*m, {"role": "assistant", "content": r["text"][:70]}]
            await sleep(0.2 if r["end"] == "ok" else 3)

    async def ramp(s):
        await sleep(20)

    async def paused(s):
        c = s.c
        for _ in range(0 if A.sessions else 400):
            s.go(
                c.ask(
                    user(words(rng, 12)),
                    spread(rng, 120, 0.3, 250),
                    rng.choice("aaabbc"),
                    key=uuid.uuid4().hex if rng.random() < 0.3 else None,
                )
            )
        await sleep(4)
        newest = max(x[0] for x in c.stages())
        load = c.bg(s.reload())
        await c.until(lambda: any(x[0] > newest for x in c.stages()), 60, "a new stage")
        s.claim("B8 400 requests are in flight at the pause", c.flying >= 400, c.flying)
        c.pause(h := rng.choice(c.stages())[3])
        await sleep(20)
        c.wake(h)
        s.claim("B8 the reload completes", (await load)["rc"] == 0)
        await sleep(3)

    async def slow(s):
        i = rng.randrange(12 // A.rings)
        s.c.fault("slow", f"stage {i}")
        before = s.c.megabytes()
        await s.c.cmd("slow", "--ring", "east", "--stage", i, "--factor", 5)
        s.rate *= 2
        await sleep(40)
        s.rate /= 2
        after = s.c.megabytes()
        s.claim(
            "B9 no node grows by 300 MB beside a slow stage",
            all(after.get(n, 0) < mb + 300 for n, mb in before.items() if n not in SPARE),
            before,
            after,
        )
        await s.c.cmd("slow", "--ring", "east", "--stage", i, "--factor", 1)
        s.c.fault("slow ends", f"stage {i}")
        await sleep(5)

    async def crash(s):
        c = s.c
        for turn in range(2):
            newest, k = max(x[0] for x in c.stages()), rng.randrange(1, 12)
            load = c.bg(s.reload())
            end = now() + 40
            while sum(x[0] > newest for x in c.stages()) < k and now() < end:
                await sleep(0.01)
            s.busy.add("loader")
            c.kill("loader")
            await sleep(rng.choice([0, 2, 6]))
            c.start("loader")
            s.busy.discard("loader")
            if turn and (g := max(x[0] for x in c.stages())) > newest:
                await c.cmd("unload", g)
                await load
            else:
                s.claim("B10, G5 a load outlives its loader", (await load)["rc"] == 0)
            await s.settle()

    async def saved(s):
        """The leading loader dies just after it has saved a load, while hosts fetch weights that
        only loaders have.
        """
        c = s.c
        end = now() + A.seconds
        while now() < end:
            j = await s.reload("--no-wait")
            await sleep(rng.choice([0, 0, 0.1, 0.3, 0.6, 1, 2]))
            for _ in range(rng.choice([1, 1, 2])):
                s.busy |= set(c.loaders)
                for n in c.loaders:
                    c.kill(n)
                await sleep(rng.choice([0, 0, 1, 5]))
                for n in c.loaders:
                    c.start(n)
                s.busy -= set(c.loaders)
                await sleep(rng.uniform(1, 4))

            async def ended(j=j):
                return [
                    item
                    for item in (await c.status()).get("loads", [])
                    if item["generation"] == j.get("generation") and item["state"] != "placing"
                ]

            c.note("saved load", load=(got := (await c.until(ended, 150, "the saved load"))[0]))
            log("saved load", got["generation"], got["state"])
            await s.settle()

    async def lasting(s):
        """The fault begins `--lag` seconds after the operation, and ends after both that and
        `--seconds`.
        """
        c = s.c
        kind, n, other = ([*A.faults.split(":"), None])[:3]
        if "rollback" in A.ops:
            await s.reload()

        def hang():
            c.fault("pause", n, part=other)
            need(
                [
                    os.kill(p, signal.SIGSTOP)
                    for node, p, t in c.processes()
                    if node == n and t[1:2] == [other]
                ],
                f"no process {other}",
            )

        begin, end = {
            "kill": (lambda: c.kill(n), lambda: c.start(n)),
            "pause": (lambda: c.pause(n), lambda: c.wake(n)),
            "hang": (hang, lambda: c.wake(n)),
            "pair": (lambda: c.cut(n, other), lambda: c.heal(n, other)),
            "full": (lambda: c.fill(n), lambda: c.free(n)),
            "mtu": (lambda: c.harm(n, "meta length gt 1400"), lambda: c.mend(n)),
            "loss": (lambda: c.harm(n, "numgen random mod 100 lt 10"), lambda: c.mend(n)),
        }[kind]

        async def operate():
            await sleep(max(0, -A.lag))
            await s.operate()

        s.busy.add(n)
        op = c.bg(operate())
        await sleep(max(0, A.lag))
        begin()
        await asyncio.gather(op, sleep(A.seconds))
        end()
        s.busy.discard(n)
        await sleep(3)

    async def restore(s):
        """Use --accept 1: every node keeps its disk, so the usage must be exact once the store's
        own gap is accepted.
        """
        c = s.c
        end = now() + A.seconds
        n = "loader"
        while now() < end:
            way = rng.choice(["backup", "copy", "declared copy", "empty"])
            backup = c.dir / f"backup{now()}"
            if way == "backup":
                await c.cmd("backup", backup)
            c.sig(n, signal.SIGSTOP)
            c.copy(n)
            c.sig(n, signal.SIGCONT)
            await asyncio.gather(
                s.operate(), sleep(rng.uniform(5, 25)), *[s.fault()] * bool(A.faults)
            )
            s.busy.add(n)
            c.kill(n)
            if "copy" in way:
                c.put_back(n)
            else:
                c.wipe(n)
            if way == "backup":
                sh(f"cp {backup}/*.sqlite* {c.state(n)}")
            if way in ("empty", "declared copy"):
                await c.cmd(
                    "recover", "--state-dir", c.state(n), *["--restored"] * (way != "empty")
                )
            await sleep(rng.choice([0, 3]))
            c.start(n)
            s.busy.discard(n)
            await sleep(6)
            await c.until(
                lambda: (
                    s.last.get("problems") is not None
                    and not {"halted", "awaiting_marks"} & {p["kind"] for p in s.last["problems"]}
                ),
                60,
                "the recovery",
            )

    async def blackout(s):
        """With --ext4 1, several nodes or all lose power and their unsynced writes, during an
        operation.
        """
        c = s.c
        end = now() + A.seconds
        while now() < end:
            op = c.bg(s.operate())
            await sleep(rng.uniform(0.5, 7))
            out = rng.choice(
                [c.names, ["loader"], ["loader"], rng.sample(c.names, 3)]
                if not A.faults
                else [A.faults.split(",")]
            )
            s.busy |= set(out)
            for n in out:
                c.sig(n, signal.SIGSTOP)
            for n in out:
                c.kill(n)
                c.reboot(n)
            for n in rng.sample(out, len(out)):
                await sleep(rng.uniform(0, 1))
                c.start(n)
            s.busy.clear()
            await op
            await s.settle()
            await sleep(rng.uniform(3, 12))

    async def island(s):
        c = s.c
        far = {"g1", *RINGS["west"][0]}
        pairs = [(a, b) for a in far for b in c.names if b not in far]
        for a, b in pairs:
            c.cut(a, b)
        await asyncio.gather(s.operate(), sleep(A.seconds))
        for a, b in pairs:
            c.heal(a, b)
        await sleep(8)

    async def headless(s):
        c = s.c
        s.busy |= set(c.names)
        c.kill("loader")
        end = now() + A.seconds
        while now() < end:
            await sleep(rng.uniform(2, 8))
            await c.stop(n := rng.choice([*c.hosts, *c.gws]), signal.SIGKILL)
            await sleep(rng.choice([0, 2]))
            c.start(n)
        c.start("loader")
        s.busy.clear()
        await sleep(8)

    async def primary(s):
        c = s.c
        end = now() + A.seconds

        def primary():
            return next(
                (
                    n
                    for n in c.members
                    if sum(
                        x == n and "walsender" in t and "streaming" in t
                        for x, _, t in c.processes()
                    )
                    == 2
                ),
                None,
            )

        while now() < end:
            both = [await c.until(primary, 150, "a primary with two replicas")]
            await sleep(5)
            both += [s.last.get("loader", "loader")] * (rng.random() < 0.5) + [
                rng.choice(c.stages())[3]
            ] * (rng.random() < 0.5)
            begin, mend = rng.choice(
                [(c.pause, c.wake), (c.cut, c.heal), (c.kill, c.start)][
                    : 1 if A.faults == "pause" else 3
                ]
            )
            op = c.bg(s.operate())
            await sleep(rng.uniform(0.5, 3))
            s.busy |= set(both)
            for n in both:
                begin(n)
            await sleep(rng.uniform(17, 28))
            for n in both:
                mend(n)
            s.busy.clear()
            await op

    async def fault(s):
        c = s.c
        kinds = (
            A.faults.split(",")
            if A.faults
            else [
                "kill",
                "kill",
                "agent",
                "usr1",
                "term",
                "stage",
                "keeper",
                "pause",
                "pause",
                "cut",
                "pair",
                "pair",
                "reset",
                "empty",
                "old",
                "old",
            ]
        )
        kind = rng.choice(kinds)
        n = rng.choice(
            rng.choices(
                [c.hosts, c.gws, c.loaders, c.members][: 3 + A.replicated],
                [float(x) for x in A.aim.split(",")][: 3 + A.replicated],
            )[0]
        )
        if kind == "ledger":
            n = rng.choice(c.loaders)
        if n in c.members and (s.busy & set(c.members) or now() < getattr(s, "member_at", 0)):
            return  # One member at a time, as promised.
        if kind in ("agent", "usr1", "stage", "keeper", "port", "rot"):
            n = rng.choice(c.hosts)
        if n in s.busy:
            return
        s.busy.add(n)
        length = float(rng.choice(A.lengths.split(",")))
        try:
            if kind in ("stage", "keeper"):
                if pids := [
                    p for node, p, t in c.processes() if node == n and t[:2] == ["ringserve", kind]
                ]:
                    c.fault("kill " + kind, n)
                    os.kill(rng.choice(pids), signal.SIGKILL)
            elif kind == "ledger":
                if pids := [
                    p for node, p, t in c.processes() if node == n and t[:2] == ["ringserve", kind]
                ]:
                    c.fault("kill ledger", n)
                    os.kill(pids[0], signal.SIGKILL)
            elif kind == "child":  # Any process of the node but its main one.
                if n not in c.loaders + c.members and (
                    ps := [
                        (p, t)
                        for node, p, t in c.processes()
                        if node == n and p != c.proc[n].pid and t[1:2] not in (["stage"], [])
                    ]
                ):
                    p, t = rng.choice(ps)
                    c.fault("kill child", n, title=" ".join(t)[:60])
                    os.kill(p, signal.SIGKILL)
            elif kind == "hang":
                if pids := [x[4] for x in c.stages() if x[3] == n]:
                    c.fault("pause", n, part="stage")
                    os.kill(rng.choice(pids), signal.SIGSTOP)
                    await sleep(length)
                    c.wake(n)
            elif kind == "starve":
                c.fault("pause", n, part="four fifths of the time")
                end = now() + length
                while now() < end:
                    c.sig(n, signal.SIGSTOP)
                    await sleep(0.4)
                    c.sig(n, signal.SIGCONT)
                    await sleep(0.1)
                c.wake(n)
            elif kind in ("mtu", "loss"):
                c.harm(n, "meta length gt 1400" if kind == "mtu" else "numgen random mod 100 lt 10")
                await sleep(length)
                c.mend(n)
            elif kind == "full":
                await asyncio.to_thread(c.fill, n)
                await sleep(length)
                c.free(n)
            elif kind == "stall":
                c.freeze(n)
                await sleep(length)
                c.thaw(n)
            elif kind == "abort":
                c.abort(n)
                await sleep(length)
                if rng.random() < 0.5 and c.proc[n].poll() is None:
                    await c.stop(n)
                c.kill(n)
                c.mount_again(n)
                c.start(n)
            elif kind == "shm":
                c.fault("full disk", n, part="/dev/shm")
                on = " ".join(c.on(n))
                sh(
                    f"{on} sh -c 'mount -o remount,size=8m /dev/shm && cat /dev/zero > "
                    f"/dev/shm/filler'",
                    False,
                )
                await sleep(length)
                sh(f"{on} rm -f /dev/shm/filler")
                c.fault("disk freed", n)
            elif kind == "port":  # The agent returns at another address.
                await c.stop(n, rng.choice([signal.SIGKILL, signal.SIGUSR1, signal.SIGTERM]))
                c.ports[n] = rng.randrange(21401, 21999)
                c.start(n)
            elif kind == "rot":  # Fetched weights are damaged or deleted, and then needed again.
                for path in (c.state(n) / "weights").rglob("*.safetensors"):
                    with contextlib.suppress(OSError):
                        if rng.random() < 0.3:
                            path.unlink()
                            continue
                        with open(path, "r+b") as f:
                            for at in range(9000, path.stat().st_size - 4, 8192 * 15):
                                f.seek(at)
                                f.write(b"rot")
                c.fault("damaged weights", n)
                await sleep(length)
                c.kill(n)
                c.start(n)
            elif kind in (
                "agent-empty",
                "agent-old",
            ):  # Only the main process dies, and finds another folder.
                if n not in c.loaders + c.members:
                    await c.stop(n, signal.SIGKILL)
                    (c.wipe if kind == "agent-empty" else c.put_back)(n)
                    c.start(n)
            elif kind == "site":  # A host and a gateway lose power together.
                if both := [x for x in (rng.choice(c.hosts), rng.choice(c.gws)) if x not in s.busy]:
                    s.busy |= set(both)
                    for x in both:
                        c.kill(x)
                        c.reboot(x)
                    await sleep(length)
                    for x in both:
                        c.start(x)
                    s.busy -= set(both)
            elif kind == "pause":
                c.pause(n)
                await sleep(length)
                c.wake(n)
            elif kind == "reset":
                c.reset(n)
            elif kind in ("cut", "pair"):
                other = rng.choice([x for x in c.names if x != n]) if kind == "pair" else None
                c.cut(n, other)
                await sleep(length)
                c.heal(n, other)
            else:
                if kind in ("agent", "usr1", "term"):
                    await c.stop(
                        n,
                        {"agent": signal.SIGKILL, "usr1": signal.SIGUSR1, "term": signal.SIGTERM}[
                            kind
                        ],
                    )
                else:
                    c.kill(n)
                if kind == "power" or (kind in ("empty", "old") and rng.random() < 0.5):
                    c.reboot(n)
                if kind == "empty":
                    c.wipe(n)
                    if n == "loader" and not A.replicated:
                        await c.cmd("recover", "--name", "loader", "--state-dir", c.state(n))
                elif kind == "old":
                    c.put_back(n)
                elif kind in ("kill", "term") and rng.random() < 0.5:
                    c.copy(n)
                await sleep(length)
                c.start(n)
        finally:
            s.busy.discard(n)
            if n in c.members:
                s.member_at = now() + (30 if kind in ("empty", "old") else 12)

    async def operate(s):
        c = s.c
        op = rng.choice(
            A.ops.split(",")
            if A.ops
            else [
                "load",
                "load",
                "load",
                "swap",
                "rollback",
                "rollback",
                "canary",
                "replace",
                "unload",
                "supersede",
                "amend",
            ]
        )
        m = rng.choice(list(MODELS))
        own = [g for g in s.gens if s.model_of[g] == m]
        if op == "none":
            pass
        elif op == "load":
            await s.reload(name=m)
        elif op == "swap":
            await s.reload(reload='strategy="swap"', name=m)
        elif op == "rollback":
            s.saw(
                await c.cmd(
                    "rollback",
                    *([rng.choice(own)] if rng.random() < 0.4 else []),
                    "--model",
                    m,
                    "--timeout",
                    150,
                    model=m,
                ),
                m,
            )
        elif op == "canary":
            await s.reload("--hold", "30%", name=m)
            await sleep(6)
            await c.cmd(rng.choice(["promote", "abort"]), "--model", m, "--timeout", 150, model=m)
        elif op == "supersede":
            await s.reload("--no-wait", name=m)
            await sleep(rng.uniform(0, 5))
            await s.reload(name=m)
        elif op == "unload":
            if seen := [x for x in c.stages() if x[0] in own]:
                await c.cmd("unload", seen[-1][0], model=m)
                await sleep(2)
                await s.reload(name=m)
        elif op in ("amend", "rename") and (
            loads := [
                item
                for item in (await c.status()).get("loads", [])
                if item["state"] == "serving" and item["generation"] in own
            ]
        ):
            rings = dict(MODELS[m])
            if op == "rename":
                rings[f"r{rng.getrandbits(16):x}"] = rings.pop(
                    rng.choice(list(rings))
                )  # Adds one ring, and removes another.
            j = await c.load(
                int(loads[-1]["model"].rsplit("m", 1)[1]),
                "--amend",
                "--keep-hosts",
                "--timeout",
                100,
                rings=rings,
                name=m,
                reload=f'strategy="{A.strategy}"',
                limits=f"sessions={rng.randrange(2000, 4000)}",
            )
            if j.get("generation"):
                MODELS[m] = rings
        elif op == "merge":  # A host's stages move onto any other, even one of its own ring.
            if used := sorted({x[3] for x in c.stages()}):
                await c.cmd(
                    "replace",
                    (h := rng.choice(used)),
                    "--with",
                    rng.choice([x for x in c.hosts if x != h]),
                    "--timeout",
                    100,
                )
        elif op == "shuffle":  # A reload, or an amendment, onto other hosts.
            rings = {
                r: ([rng.choice([h for h in c.hosts if h not in SPARE]) for _ in hosts], SPARE)
                for r, (hosts, _) in MODELS[m].items()
            }
            loads = [
                item for item in (await c.status()).get("loads", []) if item["state"] == "serving"
            ]
            if loads and rng.random() < 0.6:
                await c.load(
                    int(loads[-1]["model"].rsplit("m", 1)[1]),
                    "--amend",
                    "--timeout",
                    100,
                    rings=rings,
                )
            else:
                s.seed += 1
                s.saw(await c.load(s.seed, "--timeout", 150, rings=rings))
        elif op == "drain":
            h = rng.choice(c.hosts)
            await c.cmd("drain", "--host", h, "--timeout", 60)
            await sleep(4)
            for _ in range(10):
                if (await c.cmd("undrain", "--host", h, "--timeout", 60))["rc"] == 0:
                    break
                await sleep(3)
        elif (used := {x[3] for x in c.stages()}) and (
            free := [h for h in c.hosts if h not in used]
        ):
            await c.cmd("replace", rng.choice(sorted(used)), "--with", free[0], "--timeout", 100)

    async def random(s, at_once=1):
        end = now() + A.seconds

        async def loop(step, least, most):
            while now() < end:
                await sleep(rng.uniform(least, most))
                await step()

        await asyncio.gather(
            loop(s.operate, 3, 12), *[loop(s.fault, 4, 12) for _ in range(at_once)]
        )

    async def storm(s):
        await s.random(A.at_once)

    async def operators(s):
        end = now() + A.seconds

        async def operator():
            while now() < end:
                await sleep(rng.uniform(1, 10))
                await s.operate()

        await asyncio.gather(operator(), operator(), operator())

    async def main(s):
        c = s.c
        c.note("setup", rings=RINGS, load_s=A.load_s, args=vars(A), unix=time.time() - now())
        need(
            s.saw(await c.load(1, rings=MODELS["m"], reload=f'strategy="{A.strategy}"'))["rc"] == 0,
            "the first load failed",
        )
        if A.models:
            s.seed = 2
            need(
                s.saw(
                    await c.load(
                        2,
                        "--beside",
                        rings=MODELS["n"],
                        name="n",
                        reload=f'strategy="{A.strategy}"',
                    ),
                    "n",
                )["rc"]
                == 0,
                "the second model's load failed",
            )
        s.claim(
            "G7 the trials are in no bill", not any(x["rows"] for x in (await s.report())["stages"])
        )
        for task in s.watch(), s.traffic(), s.attend():
            c.bg(task)
        for _ in range(A.sessions):
            s.go(s.session(random.Random(rng.random())))
        books = c.bg(s.books())
        await sleep(5)
        for n in c.names:
            c.sig(n, signal.SIGSTOP)
            c.copy(n)
            c.sig(n, signal.SIGCONT)
        for name in A.scenarios.split(","):
            c.note("scenario", name=name)
            log("SCENARIO", name)
            await getattr(s, name)()
            if len((await s.settle(45)).get("stages", [])) != STAGES:
                for m in MODELS:
                    await s.reload(name=m)
                await s.settle()
        c.note("scenario", name="end")
        s.rate = 0
        books.cancel()
        if s.open:
            await asyncio.wait(s.open, timeout=340)
        for gw in c.gws:
            for m in MODELS:
                await c.ask(user(words(rng, 5)), 3, gw=gw, kind="last", model=m)
        await sleep(3)
        j = await s.report("--by", "tenant")
        for gap in j.get("gap_details", []):
            log("gap", gap)
        for gap in j.get("gap_details", []) * A.accept:
            await c.cmd("usage", "--accept", gap["id"], "--reason", "test", keep=False)
        await s.report("--by", "request", final=True)
        await s.report("--by", "tenant", final=True)
        await s.report(final=True)
        s.marks.append(int(time.time()) + 1)
        await sleep(2)
        for a, b in zip(s.marks, s.marks[1:], strict=False):
            await s.report(
                "--by",
                "tenant,generation,stage",
                "--since",
                a,
                "--until",
                b,
                period=True,
                final=True,
            )
        await s.report("--by", "tenant,generation,stage", final=True)
        await c.cmd("history", quiet=True)
        s.logs()
        c.note("done")


async def main():
    async with Cluster(
        sorted({h for hosts, _ in RINGS.values() for h in hosts} | {"h7", *SPARE}),
        ["g0", "g1"],
        RINGS,
        A.load_s,
        A.batch_ms,
        5.0,
        record=A.record,
        replicated=A.replicated,
        fetch_mb=A.fetch_mb,
        disk_mb=A.disk_mb,
        ext4=A.ext4,
        limits=A.limits.replace(",", "\n"),
    ) as c:
        await Run(c).main()
    return False, f"the record is in {A.record}; judge it with check.py"


run(main)
