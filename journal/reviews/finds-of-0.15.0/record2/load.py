"""Runs a cluster under uneven traffic, changes and faults, and writes a record for check.py.

    load.py RECORD.jsonl SCENARIO[,SCENARIO...] [--seed N] [--seconds S] [--rate R] [--layout brief|cell|two|pair] [--faults a,b] [--ops a,b] ...

Scenarios: calm (changes with no fault), paused, slow, crash (the brief's three), serial (one fault at a time), storm (faults overlap),
operators (three at once, with no fault), headless (crashes with no loader), blackout (many nodes die together), aimed (faults in each change).
"""
from cluster import *
import argparse, math

ap = argparse.ArgumentParser(); ap.add_argument("record"); ap.add_argument("scenarios")
for name, default in dict(seed=1, seconds=200, rate=4.0, load_s=2.0, batch_ms=1.0, answer=40, prompt=30, faults="", ops="", layout="cell", strategy="overlap", lengths=".3,.7,1.5,3,8,20",
                          etcd=0, pg=0, clocks=0, steps='2,-2,4,-4,30,-30,400,-400,90000,-3000', rekey=0, fetch_mb=0, disks=0, limits="", standbys=1, gateways=3, at_once=2, aim="5,3,2", device_gb=0.0, flex=.15, gap=8.0, op_gap=7.0, keys=.4, pauses="0,0,.1,1", row_us=5.0, batch=0, shipped=.15, twins=.15, drain_s=0, late=.04, many=0.0, think=3.0, go_on=.45, sessions=0, drops=1.0, leave=.07).items():
    ap.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
A = ap.parse_args(); rng = random.Random(A.seed); SPARE = [f"h{7 + i}" for i in range(A.standbys)]
def ring(*hosts, each=2): return [f"h{h}" for h in hosts for _ in range(each)], SPARE
MODELS = dict(brief={"m": {"east": ring(1, 2, 3, 4, 5, 6)}}, cell={"m": {"r0": ring(1, 2, each=1), "r1": ring(3, 4, each=1), "r2": ring(5, 6, each=1)}},
              two={"m": {"r0": ring(1, 2, each=1), "r1": ring(3, 4, each=1)}, "n": {"r2": ring(5, 6, each=1)}}, one={"m": {"r0": ring(1, 2, 3, each=1)}},
              beside={"m": {"r0": ring(1, 2, each=1), "r1": ring(3, 4, each=1)}, "n": {"r2": ring(1, 4, each=1), "r3": ring(3, 2, each=1)}},
              mixed={"m": {"r0": ring(1, 2, each=1), "r1": ring(2, 3, 4, each=1), "r2": ring(4, 5, 4, 5, each=1), "r3": ring(6, each=1)}},
              pair={"m": {"r0": ring(1, 2, each=1), "r1": ring(3, 4, each=1)}})[A.layout]
def spread(rng, median, sigma, most): return max(2, min(most, round(rng.lognormvariate(math.log(median), sigma))))


class Run:
    def __init__(s, c):
        s.c, s.seed, s.gens, s.open, s.old, s.busy, s.rate, s.marks, s.model_of, s.last, s.disk_at, s.seed_of = c, 0, [], set(), [], set(), A.rate, [], {}, {}, 0, {}
        s.systems = [words(rng, spread(rng, 2 * A.prompt, .6, 20 * A.prompt)) for _ in range(30)]

    def go(s, co): s.open.add(t := s.c.bg(co)); t.add_done_callback(s.open.discard); return t

    def draw(s, rng, m, model):
        api = rng.choice(["chat", "chat", "chat", "completions", "completions", "responses", "messages"])
        q = query(m, spread(rng, A.answer, .9, 10 * A.answer), api=api, model=model, stream=rng.random() > .2, ignore_eos=False, extra={})
        if api != "responses" and rng.random() < .3: q["stop"] = [f"{rng.choice('aeio')} {rng.choice('bdfgh')}{rng.choice('aeio')}", *[f"{v} zzz" for v in "aei"]]  # They span tokens.
        if model == "m" and A.ops and "unload" not in A.ops: q["unnamed"] = rng.random() < .4  # The default is the oldest model.
        if api != "messages": q["flex"] = rng.random() < A.flex
        if api in ("chat", "completions"):
            q.update(n=rng.choice([1, 1, 1, 2, 4]), seed=rng.randrange(3), ignore_eos=rng.random() > .4)
            if rng.random() < .2: q["extra"]["return_token_ids"] = True
            if rng.random() < .1 and q["stream"]: q["extra"]["stream_options"] = {"continuous_usage_stats": True}
            if rng.random() < .05: q["extra"]["cache_salt"] = rng.choice("xy")
            if api == "completions" and rng.random() < .3: q["prompts"] = [m] + [m[:1] + user(words(rng, spread(rng, 20, 1, 200))) if rng.random() < .8 else m for _ in range(rng.choice([1, 2]))]
            if rng.random() < .1: q["extra"]["min_tokens"] = rng.randrange(q["max_tokens"])
            if api == "completions" and rng.random() < .5:
                q["prompts"] = [[{"role": "plain", "content": " ".join(x["content"] for x in p)}] for p in q["prompts"]]
                if rng.random() < .6: q["extra"]["echo"] = True
                if q["extra"].get("echo") and rng.random() < .3: q["max_tokens"] = 0; q["extra"].pop("min_tokens", None)
        return q

    async def conversation(s, rng):
        c = s.c; tenant = rng.choices("abcdefso", [55, 15, 6, 3, 5, 8 * bool(A.flex), 8, 4])[0]; model = rng.choice(["m", *MODELS]); session = uuid.uuid4().hex
        if rng.random() < A.many: tenant = rng.choices(list(MANY), [1 / k for k in range(1, 301)])[0]
        m = [{"role": "system", "content": rng.choices(s.systems, [k ** -1.3 for k in range(1, 31)])[0]}]
        for turn in range(6):
            m = m + user(words(rng, spread(rng, A.prompt, 1, 30 * A.prompt))); q = s.draw(rng, m, model); own = [g for g in s.gens if s.model_of[g] == model]
            k = dict(key=uuid.uuid4().hex if rng.random() < A.keys else None, generation=rng.choice(own[-2:]) if own and rng.random() < (.5 if tenant == "s" else .03) else None, talk=session, turn=turn)
            how = lambda: dict(resume=True, drop=A.drops * rng.choice([0, .02, .1]), copy=rng.random() < .5, pauses=[float(x) for x in A.pauses.split(",")]) if rng.random() < .7 else {}
            gws = rng.sample(c.gws, 2); q["flex"] &= tenant != "d"
            if k["key"] and rng.random() < A.twins: s.go(c.ask(q, tenant, gws[1], **k, **how(), twin=True))  # One key races through two gateways.
            way = {"gw": "any"} if rng.random() < A.shipped else {"gw": gws[0], **how()}
            r = await c.ask(q, tenant, leave=rng.uniform(.05, 5) if rng.random() < A.leave else None, **k, **way)
            for _ in range(3):
                if not (s.rate and (r["key"] or r["ids"]) and (r["end"] != "ok" or rng.random() < .1)) or r["status"] in (403, 404, 410, 422): break
                await sleep(rng.choice([0, 0, 1, 4, 10])); r = await c.again(r, leave=rng.uniform(.05, 3) if rng.random() < .1 else None, **how())
            if r["end"] != "ok": return
            s.old.append(r)
            if rng.random() > A.go_on or not s.rate: return
            m = m + [{"role": "assistant", "content": r["texts"][0] or "x"}]; await sleep(rng.uniform(.2, A.think))

    async def late(s, rng):
        """An old request again: by key, by id, with another body, or with its key from another tenant."""
        c = s.c; r = rng.choice(s.old[-rng.choice([30, 300, 30000]):]); x = rng.random()
        if x < .45: await c.again(r)
        elif x < .75: await c.again(r, key=r["ids"][0])
        elif x < .9: await c.ask(query(user(words(rng, 9)), 3, model=r["q"]["model"]), r["tenant"], key=r["key"] or r["ids"][0], kind="other body")
        else: await c.ask(r["q"], "b" if r["tenant"] == "a" else "a", key=r["key"] or r["ids"][0], kind="other tenant")

    async def session(s, rng):
        await sleep(rng.uniform(0, 25))
        while s.rate: await s.conversation(rng); await sleep(rng.uniform(.5, 2) * A.think)

    async def traffic(s):
        for _ in range(A.sessions): s.go(s.session(random.Random(rng.random())))
        while s.rate:
            own = random.Random(rng.random())
            for _ in range(25 if own.random() < .008 else 1):  # A burst, now and then.
                if len(s.open) < 1500: s.go(s.late(own) if s.old and own.random() < A.late else s.conversation(random.Random(own.random())))
            await sleep(rng.expovariate(s.rate * (1 + .7 * math.sin(now() / 9))))

    async def watch(s):
        last = None
        for i in range(20000):
            began = now()
            if (seen := await asyncio.to_thread(s.c.stages)) != last or i % 10 == 0: s.c.note("processes", stages=(last := seen), began=began)
            if i % 30 == 0: s.c.note("memory", mb=await asyncio.to_thread(s.c.megabytes), **await asyncio.to_thread(s.c.levels), open=len(s.open), load=os.getloadavg()[0])
            for n, p in s.c.proc.items():
                if p.poll() is not None and n not in s.busy: s.c.note("died", node=n, rc=p.returncode); log("DIED", n); s.c.start(n)
                if n in s.c.etcd and n not in s.busy: s.c.start_member(n)
            await sleep(.5)

    async def period(s, a, b, **k):
        for by in "tenant,generation,stage", "tenant,tier,model", "request": await s.c.usage("--by", by, "--since", a, "--until", b, period=True, **k)

    async def books(s):
        s.marks.append(int(time.time()) - 600)
        while True:
            await sleep(35); s.marks.append(int(time.time()) - 1); await s.period(*s.marks[-2:])
            i = rng.randrange(1, len(s.marks)); await s.period(s.marks[i - 1], s.marks[i])

    async def attend(s):
        while True:
            await sleep(7); began = now(); st = s.last = await s.c.status()
            s.c.note("status", began=began, problems=st.get("problems"), error=st.get("error"), loader=st.get("loader"), loads=[[l["generation"], l["state"], l.get("name"), l.get("model")] for l in st.get("loads", [])],
                     stages=[[x["generation"], x["ring"], x["index"], x["host"], x["state"]] for x in st.get("stages", [])])

    async def probe(s):
        while True:
            await sleep(1); began, gw, m = now(), rng.choice(s.c.gws), rng.choice(list(MODELS))
            s.c.note("health", gw=gw, model=m, began=began, live=(await s.c.get(gw, "/live"))[0], status=(await s.c.get(gw, f"/health/{m}"))[0])

    async def batch(s):
        """`ringserve batch` on one file, killed now and then and started again."""
        c = s.c; own = random.Random(A.seed); qs = [s.draw(own, [{"role": "system", "content": own.choice(s.systems[:3])}] + user(words(own, spread(own, A.prompt, 1, 300))), "m") for _ in range(A.batch)]
        qs = [{**q, "stream": False, "flex": False, "extra": {}} for q in qs if q["api"] != "messages" and q["max_tokens"]]; path = {"chat": "chat/completions"}
        (c.dir / "in.jsonl").write_text("".join(json.dumps({"custom_id": str(i), "method": "POST", "url": "/v1/" + path.get(q["api"], q["api"]), "body": wire_of(q)}) + "\n" for i, q in enumerate(qs)))
        os.environ["RINGSERVE_API_KEY"], runs = "sk-test-key-of-tenant-z", []
        for i in range(9):
            urls = [x for g in c.gws for x in ("--url", f"http://{c.ip(g)}:{PORT}")]; began = now()
            runs.append(await c.cmd("batch", c.dir / "in.jsonl", c.dir / "out.jsonl", *urls, limit=own.uniform(8, 30) if i < 5 and s.rate else 250, keep=False) | {"began": began, "ended": now()})
            if runs[-1]["rc"] == 0: break
            await sleep(own.uniform(0, 3))
        c.note("batch", qs=qs, runs=runs, out=[json.loads(l) for l in open(c.dir / "out.jsonl") if l.endswith("\n")])

    def saw(s, j, model="m"):
        if j.get("generation") and j["generation"] not in s.gens: s.gens.append(j["generation"]); s.model_of[j["generation"]] = model
        return j

    async def reload(s, *o, **k):
        k.setdefault("reload", f'strategy="{A.strategy}"'); k["reload"] += f"\ndrain_s={A.drain_s}" * bool(A.drain_s); k.setdefault("name", "m"); s.seed += 1; seed = s.seed
        keep = ["--keep-hosts"] * any(m == k["name"] for m in s.model_of.values())
        return s.saw(await s.c.load(seed, *keep, "--timeout", 50, "--label", f"w{seed}", *o, *["--beside"] * (len(MODELS) > 1), rings=MODELS[k["name"]], **k), k["name"])

    async def settle(s, within=100):
        """Wait until the stages are ready, and record status beside the process list."""
        end = now() + within
        while True:
            st = await s.c.status(); got = s.c.stages(); want = sorted((x["generation"], x["ring"], x["index"], x["host"]) for x in st.get("stages", []))
            calm = all(l["state"] in ("serving", "retired", "failed") for l in st.get("loads", [])) and all(x["state"] == "ready" for x in st.get("stages", []))
            if (want == [x[:4] for x in got] and calm and "stages" in st) or now() > end:
                s.c.note("settled", status=st, stages=got, in_time=now() <= end); log("settled", len(got), [x[3] for x in got], [p["kind"] for p in st.get("problems", [])]); return st
            await sleep(1)

    # The scenarios

    async def calm(s): await s.serial(0)

    async def paused(s):
        c = s.c
        for _ in range(400): s.go(c.ask(query(user(words(rng, 12)), spread(rng, 120, .3, 250)), rng.choice("aaab"), key=uuid.uuid4().hex if rng.random() < .3 else None))
        await sleep(4); load = c.bg(s.reload()); await sleep(rng.uniform(1, A.load_s + 3))
        c.pause(h := rng.choice(c.stages())[3]); await sleep(20); c.wake(h); await load; await sleep(8)

    async def slow(s):
        name, (hosts, _) = next(iter(MODELS["m"].items())); i = rng.randrange(len(hosts)); s.c.fault("slow", f"stage {i}")
        await s.c.cmd("slow", "--model", "m", "--ring", name, "--stage", i, "--factor", 5); s.rate *= 3; await sleep(40); s.rate /= 3
        await s.c.cmd("slow", "--model", "m", "--ring", name, "--stage", i, "--factor", 1); s.c.fault("slow ends", f"stage {i}"); await sleep(5)

    async def crash(s):
        c = s.c
        for _ in range(3):
            newest, k = max(x[0] for x in c.stages()), rng.randrange(1, 12); load = c.bg(s.reload()); end = now() + 40
            while sum(x[0] > newest for x in c.stages()) < k and now() < end: await sleep(.02)
            s.busy.add("l1"); c.kill("l1"); await sleep(rng.choice([0, 2, 6])); c.start("l1"); s.busy.discard("l1")
            if rng.random() < .3 and (g := max(x[0] for x in c.stages())) > newest: await c.cmd("unload", g, model="m")
            await load; await s.settle()

    async def between(s):
        """The loader dies when only some hosts have their new stages. The others never get that assignment."""
        c = s.c; end = now() + A.seconds
        def placings(): return sum((c.dir / f"{n}.log").read_text().count("now placing") for n in c.loaders)
        while now() < end:
            used = sorted({x[3] for x in c.stages()}); deaf = rng.sample(used, rng.randrange(1, len(used))); newest, before = max(x[0] for x in c.stages()), placings()
            load = c.bg(s.reload(reload=f'strategy="{rng.choice(["overlap", "overlap", "swap"])}"'))
            while placings() == before and not load.done(): await sleep(.001)
            s.busy |= set(c.names)
            for h in deaf: c.proc[h].send_signal(signal.SIGSTOP)
            for h in deaf: c.fault("pause", h)
            limit = now() + 2
            while not any(x[0] > newest for x in c.stages()) and now() < limit: await sleep(.02)
            for n in c.loaders: c.kill(n)
            placed = [x for x in c.stages() if x[0] > newest]; c.note("between", placed=len(placed)); log("BETWEEN", len(placed), "stages were placed")
            for h in deaf: await c.stop(h, signal.SIGKILL); c.start(h); c.fault("wake", h)
            how = rng.choice(["plain", "empty", "old"]) if not A.etcd else "plain"
            if how == "empty": c.wipe("l1")
            if how == "old": c.put_back("l1")
            if A.pg and how != "plain": await c.pg_failover(0)
            await sleep(rng.choice([0, 2, 5]))
            for n in c.loaders: c.start(n)
            s.busy.clear(); then = rng.choice(["wait", "wait", "unload", "load", "rollback"])
            if then == "unload" and placed: await c.cmd("unload", placed[0][0], model="m")
            if then == "load": await s.reload()
            if then == "rollback": await sleep(2); s.saw(await c.cmd("rollback", "--timeout", 50, model="m"))
            await load; await s.settle()
            if not c.stages(): await s.reload()

    async def zombie(s):
        """PostgreSQL fails over, and the old primary boots again. Both then take writes."""
        c = s.c; c.fault("kill", "lpg"); c.pg_kill(0); c.psql(1, "select pg_promote()"); c.note("start", node="lpg"); await sleep(8); await c.pg_start(0); await s.storm()

    async def forget(s):
        """Two holders are destroyed, the loader restarts, and the operator forgets them. On PostgreSQL, a lagging replica is promoted too."""
        c = s.c; end = now() + A.seconds
        while now() < end:
            await s.operate(); await sleep(4); s.busy |= set(c.names); lag = c.bg(c.pg_failover(3)) if A.pg else None; await sleep(2.9)
            held = [n for n in c.hosts + c.gws if (f := c.state(n) / "node/log-copy/log.reserve").exists()]; gone = rng.sample(held, min(2, len(held)))
            for n in *c.loaders, *gone: c.sig(n, signal.SIGSTOP)
            for n in *c.loaders, *gone: c.kill(n)
            for n in gone: c.fault("lost copy", n); shutil.rmtree(c.state(n) / "node/log-copy")
            if lag: await lag
            for n in *c.loaders, *gone: c.start(n)
            s.busy.clear(); await sleep(8); log([p["text"] for p in (await c.status()).get("problems", [])])
            for n in gone: await c.cmd("forget", "agent" if n[0] == "h" else "gateway", n)
            await sleep(5); log([p["text"] for p in (await s.settle(20)).get("problems", [])])

    async def headless(s):
        c = s.c; s.busy |= set(c.names); end = now() + A.seconds / 3
        for n in c.loaders: c.kill(n)
        while now() < end:
            await sleep(rng.uniform(2, 8)); await c.stop(n := rng.choice([*c.hosts, *c.gws]), signal.SIGKILL); await sleep(rng.choice([0, 2])); c.start(n)
        for n in c.loaders: c.start(n)
        s.busy.clear(); await sleep(8)

    async def blackout(s):
        """Again and again in a change, every node, or a random half, dies or loses power. They return one by one."""
        c = s.c; end = now() + A.seconds
        while now() < end:
            await sleep(rng.uniform(6, 14)); op = c.bg(s.operate()); await sleep(rng.uniform(.5, 4)); how = rng.choice(["kill", "power"] if A.disks else ["kill"])
            nodes = rng.sample(c.names, rng.choice([len(c.names), len(c.names) // 2])); s.busy |= set(nodes)
            for n in nodes: c.sig(n, signal.SIGSTOP)
            for n in nodes: await c.lose_power(n) if how == "power" else c.kill(n)
            for n in nodes: await sleep(rng.choice([0, 0, .5, 2])); c.start(n)
            s.busy -= set(nodes); await op

    async def aimed(s):
        """Each change meets two or three short faults, within a second of each other."""
        async def soon(): await sleep(rng.uniform(0, 1)); await s.fault()
        end = now() + A.seconds
        while now() < end:
            await sleep(rng.uniform(2, 4)); op = s.c.bg(s.operate()); await sleep(rng.uniform(1, 2 + 2 * A.load_s))
            await asyncio.gather(op, *[soon() for _ in range(rng.choice([2, 3]))])

    async def fault(s):
        c = s.c; kinds = A.faults.split(",") if A.faults else "kill kill agent usr1 term stage child pause pause pause hang cut pair pair oneway reset starve ledger empty old".split()
        kind = rng.choice(kinds); n = rng.choice(rng.choices([c.hosts, c.gws, c.loaders], [float(x) for x in A.aim.split(",")])[0])
        if kind == "clock":
            c.clock(n, rng.choice([int(x) for x in A.steps.split(",")])); await sleep(float(rng.choice(A.lengths.split(","))))
            if rng.random() < .8: c.clock(n, 0)
            return
        if kind.startswith("pg"):
            if "pg" in s.busy or kind == "pgover" and now() < s.disk_at: return
            s.busy.add("pg"); length = float(rng.choice(A.lengths.split(",")))
            if kind == "pgkill": c.fault("kill", "lpg"); c.pg_kill(c.primary); await sleep(length); await c.pg_start(c.primary); c.note("start", node="lpg")
            if kind == "pgpause": c.fault("pause", "lpg"); c.pg_sig(c.primary, signal.SIGSTOP); await sleep(length); c.pg_sig(c.primary, signal.SIGCONT); c.fault("wake", "lpg")
            if kind == "pgterm": c.fault("reset", "lpg"); c.psql(c.primary, "select pg_terminate_backend(pid) from pg_stat_activity where usename='ringserve' and random() < .5")
            if kind == "pgover": s.disk_at = 1e9; await c.pg_failover(length); s.disk_at = now() + 12
            return s.busy.discard("pg")
        if kind == "ledger": n = rng.choice(c.loaders)
        if kind in ("usr1", "stage", "hang", "rot"): n = rng.choice(c.hosts)
        if n in s.busy or (n in c.etcd and s.busy & set(c.etcd)): return
        if loses := kind in ("empty", "old", "main-empty", "main-old"):  # The store promises to outlive one lost disk at a time.
            if now() < s.disk_at: return
            s.disk_at = 1e9
        s.busy.add(n); length = float(rng.choice(A.lengths.split(",")))
        def titled(test): return [(p, t) for node, p, t in c.processes() if node == n and p != c.proc[n].pid and t[:1] == ["ringserve"] and test(t[1])]
        try:
            if kind in ("stage", "child", "ledger"):
                if found := titled(lambda t: t == kind or kind == "child" and t != "stage"):
                    p, t = rng.choice(found); c.fault("kill child", n, title=" ".join(t)[:60]); os.kill(p, signal.SIGKILL); await sleep(3)
                    if n in c.loaders and c.proc[n].poll() is not None: c.start(n)
            elif kind == "hang":
                if found := titled(lambda t: t == "stage"): c.fault("pause", n, part="stage"); os.kill(rng.choice(found)[0], signal.SIGSTOP); await sleep(length); c.wake(n)
            elif kind == "starve":
                c.fault("pause", n, part="four fifths of the time"); end = now() + length
                while now() < end: c.sig(n, signal.SIGSTOP); await sleep(.4); c.sig(n, signal.SIGCONT); await sleep(.1)
                c.wake(n)
            elif kind == "loss": c.harm(n, "numgen random mod 100 lt 10"); await sleep(length); c.mend(n)
            elif kind == "full": await asyncio.to_thread(c.fill, n); await sleep(length); c.free(n)
            elif kind == "frozen": await asyncio.to_thread(c.freeze, n); await sleep(length); c.thaw(n)
            elif kind == "pause": c.pause(n); await sleep(length); c.wake(n)
            elif kind == "reset": c.reset(n)
            elif kind in ("cut", "pair", "oneway"):
                other = None if kind == "cut" else rng.choice([x for x in c.names if x != n])
                c.cut(n, other, kind != "oneway"); await sleep(length); c.heal(n, other, kind != "oneway")
            elif kind in ("main-empty", "main-old"):  # Only the main process dies, and its successor finds another folder.
                if n not in c.loaders: await c.stop(n, signal.SIGKILL); (c.wipe if kind == "main-empty" else c.put_back)(n); c.start(n)
            elif kind == "rot":  # Fetched weights are damaged or deleted, and then needed again.
                for path in (c.state(n) / "node/weights").rglob("*.safetensors"):
                    with contextlib.suppress(OSError):
                        if rng.random() < .3: path.unlink(); continue
                        with open(path, "r+b") as f:
                            for at in range(9000, path.stat().st_size - 4, 8192 * 15): f.seek(at); f.write(b"rot")
                c.fault("damaged weights", n); await sleep(length); c.kill(n); c.start(n)
            elif kind == "both":  # A ring's host and a gateway die together.
                if both := [x for x in (rng.choice(c.hosts), rng.choice(c.gws)) if x not in s.busy]:
                    s.busy |= set(both)
                    for x in both: c.kill(x)
                    await sleep(length)
                    for x in both: c.start(x)
                    s.busy -= set(both)
            else:
                if kind in ("agent", "usr1", "term"): await c.stop(n, dict(agent=signal.SIGKILL, usr1=signal.SIGUSR1, term=signal.SIGTERM)[kind])
                elif kind == "power": await c.lose_power(n)
                else: c.kill(n)
                if loses and rng.random() < .5: c.reboot(n)
                if kind == "empty": c.wipe(n)
                elif kind == "old": c.put_back(n)
                elif kind == "kill" and rng.random() < .5: c.copy(n)
                await sleep(length); c.start(n)
            if n in c.etcd: await sleep(6)
        finally:
            s.busy.discard(n)
            if loses: s.disk_at = now() + 25

    async def operate(s):
        c = s.c; op = rng.choice(A.ops.split(",") if A.ops else "load load swap rolling rollback rollback canary canary replace unload supersede next amend rename drain".split())
        m = rng.choice(["m", *MODELS]); own = [g for g in s.gens if s.model_of[g] == m]; named = ("--model", m, "--timeout", 50)
        if op == "none": pass
        elif op == "load": await s.reload(name=m)
        elif op == "swap": await s.reload(reload='strategy="swap"', name=m)
        elif op == "rolling": await s.reload(reload=f'strategy="{A.strategy}"\nrings_at_a_time=1', name=m)
        elif op == "rollback": s.saw(await c.cmd("rollback", *([rng.choice(own)] if rng.random() < .3 else []), *named, model=m), m)
        elif op == "canary":
            j = await s.reload("--hold", *["30%"] * (rng.random() < .7), name=m, reload=f'rings_at_a_time={rng.choice([0, 1])}'); await sleep(8)
            if rng.random() < .3: await c.cmd("promote", "--share", "60%", *named, model=m); await sleep(5)
            s.saw(await c.cmd(rng.choice(["promote", "promote", "abort", "abort", "rollback"]), *named, model=m), m)
        elif op == "fail":  # One of the new stages dies at every start.
            before = {x[0] for x in c.stages()}; load = c.bg(s.reload(reload=f'strategy="{rng.choice(["swap", "overlap"])}"\nrings_at_a_time=1', name=m)); ring, new = rng.choice(list(MODELS[m])), None
            while not load.done():
                await sleep(.03)
                for x in c.stages():
                    if x[0] not in before and x[0] == (new := new or x[0]) and x[1:3] == (ring, 1):
                        c.fault("kill child", x[3], title="a new stage")
                        with contextlib.suppress(ProcessLookupError): os.kill(x[4], signal.SIGKILL)
            s.saw({"generation": load.result().get("restored_as")}, m)
        elif op == "twice": await s.reload("--until", "serving", name=m); await s.reload("--until", "serving", name=m)
        elif op == "takeover":  # A host dies in a reload that has another load waiting behind it.
            await s.reload("--no-wait", name=m); queued = c.bg(s.reload("--next", name=m)); await sleep(rng.uniform(.5, 3 + A.load_s))
            if free := [x[3] for x in c.stages() if x[3] not in s.busy]:
                s.busy.add(h := rng.choice(free)); c.kill(h); await asyncio.wait([queued], timeout=20); c.start(h); s.busy.discard(h)
            await queued
        elif op == "supersede": await s.reload("--no-wait", name=m); await sleep(rng.uniform(0, 5)); await s.reload(name=m)
        elif op == "next":
            await s.reload("--no-wait", name=m); first = c.bg(s.reload("--next", "--until", "serving", name=m)); await sleep(rng.uniform(0, 4)); await s.reload("--next", name=m); await first
        elif op == "unload":
            if seen := [x for x in c.stages() if x[0] in own]: await c.cmd("unload", seen[-1][0], model=m); await sleep(2); await s.reload(name=m)
        elif op in ("amend", "rename") and (loads := [l for l in (await c.status()).get("loads", []) if l["state"] == "serving" and l["generation"] in own]):
            rings = dict(MODELS[m])
            if op == "rename": rings[f"r{rng.getrandbits(16):x}"] = rings.pop(rng.choice(list(rings)))  # Adds one ring, and removes another.
            j = await c.load(int(loads[-1]["model"].rsplit("m", 1)[1]), "--amend", "--keep-hosts", "--timeout", 50, *["--beside"] * (len(MODELS) > 1), rings=rings, name=m,
                             reload=f'strategy="{A.strategy}"', limits=f"sessions={rng.randrange(2000, 4000)}" * ("sessions" not in A.limits))
            if j.get("generation"): MODELS[m] = rings
        elif op == "drain":
            h = rng.choice(c.stages())[3]; await c.cmd("drain", "--host", h, "--timeout", 60); await sleep(4)
            for _ in range(10):
                if (await c.cmd("undrain", "--host", h, "--timeout", 60))["rc"] == 0: break
                await sleep(3)
        elif op == "replace" and (used := {x[3] for x in c.stages()}) and (free := [h for h in c.hosts if h not in used]):
            await c.cmd("replace", rng.choice(sorted(used)), "--with", rng.choice(free), "--timeout", 50)

    async def serial(s, at_once=1, operators=1):
        end = now() + A.seconds
        async def loop(step, gap):
            while now() < end: await sleep(rng.uniform(.4, 1.6) * gap); await step()
        await asyncio.gather(*[loop(s.operate, A.op_gap) for _ in range(operators)], *[loop(s.fault, A.gap) for _ in range(at_once)])

    async def rekey(s):
        """The keys file keeps changing, in ways that take no right away."""
        while True:
            await sleep(rng.uniform(.5, 4)); t = s.c.tenants
            t["b"] = f", weight = {rng.choice([.01, .5, 20])}"; t["c"] = rng.choice(["", ", sessions = 1", ", sessions = 6"]); t["e"] = rng.choice(["", ", cache_rows = 200", ", cache_rows = 1500"])
            t["d"] = rng.choice(["", ", tokens_per_minute = 6000", ", tokens_per_minute = 12000"]); t[f"n{rng.randrange(9)}"] = ""; s.c.write_keys()

    async def upgrade(s):
        """To the other release and back, by hand and in the manual's order, while changes and faults go on."""
        c = s.c; rest = c.bg(s.serial(int(bool(A.faults))))
        async def restart(nodes, number, to):
            await c.until(lambda: not s.busy & set(nodes), 200, "free nodes"); s.busy |= set(nodes); await asyncio.gather(*[c.stop(n, number) for n in nodes])
            for n in nodes: c.program[n] = to; c.start(n)
            s.busy -= set(nodes); await sleep(5)
        while not rest.done():
            to = OLD if c.program.get(c.gws[0], RS) == RS else RS; log("UPGRADE to", to)
            for n in *c.loaders, *c.gws: await restart([n], signal.SIGTERM, to)
            left = set(c.hosts)
            for ring in {x[1] for x in c.stages()}:
                if nodes := sorted({x[3] for x in c.stages() if x[1] == ring} & left): left -= set(nodes); await restart(nodes, signal.SIGUSR1, to)
            await restart(sorted(left), signal.SIGUSR1, to)

    async def recover(s):
        """Every copy of the log is lost. A backup is restored, and `recover` is run."""
        c = s.c; await s.operate(); await sleep(5); await c.cmd("backup", b := c.dir / f"b{now()}", keep=False); await sleep(rng.uniform(5, 15)); s.busy |= set(c.names); c.kill("l1"); c.wipe("l1"); sh(f"mkdir -m700 {c.state('l1')}/node; cp {b}/* {c.state('l1')}/node/")
        holders = [n for n in c.hosts + c.gws if list(c.state(n).glob("node/log-copy"))]
        for n in holders:
            await c.stop(n, signal.SIGKILL); c.fault("lost copy", n); sh(f"rm -r {c.state(n)}/node/log-copy"); c.start(n); await sleep(2)
        c.start("l1"); s.busy.clear(); await sleep(12); log([p["text"] for p in (await c.status()).get("problems", [])])
        await c.cmd("recover", "--yes"); await sleep(8); await c.cmd("recover", "--accept-keys"); await sleep(4)
        if gaps := [g["id"] for g in (await c.usage("--by", "tenant")).get("gap_details", [])]: await c.cmd("usage", "--accept", ",".join(gaps), "--reason", "test", keep=False)

    async def storm(s): await s.serial(A.at_once)
    async def operators(s): await s.serial(0, 3)

    async def main(s):
        c = s.c; c.note("setup", models=MODELS, args=vars(A), unix=time.time() - now())
        for m in MODELS: need((await s.reload(name=m))["rc"] == 0, "the first load failed")
        for task in s.watch(), s.traffic(), s.attend(), s.probe(): c.bg(task)
        if A.rekey: c.bg(s.rekey())
        if A.batch: s.go(s.batch())
        books = c.bg(s.books()); await sleep(5)
        for n in c.names: c.sig(n, signal.SIGSTOP); c.copy(n); c.sig(n, signal.SIGCONT)
        for name in A.scenarios.split(","):
            c.note("scenario", name=name); log("SCENARIO", name); await getattr(s, name)(); s.rate *= name != A.scenarios.split(",")[-1]; st = await s.settle()
            for m in MODELS:
                if not any(l["state"] == "serving" and s.model_of.get(l["generation"]) == m for l in st.get("loads", [])): await s.reload("--force", name=m); await s.settle()
        for n in c.names: c.clock(n, 0, True)
        c.note("scenario", name="end"); s.rate = 0; books.cancel()
        if s.open: await asyncio.wait(s.open, timeout=340)
        for gw in c.gws:
            for m in MODELS: await c.ask(query(user(words(rng, 5)), 3, model=m), gw=gw, kind="last")
        await sleep(2); j = await c.usage("--by", "tenant", before_accepting=True)
        for gap in j.get("gap_details", []): log("gap", gap)
        if gaps := [g["id"] for g in j.get("gap_details", [])]: await c.cmd("usage", "--accept", ",".join(gaps), "--reason", "test", keep=False); await sleep(2)
        s.marks.append(int(time.time()) + 1); await sleep(2)
        await asyncio.gather(*[s.period(a, b, final=True) for a, b in zip(s.marks, s.marks[1:])])
        for by in "request", "tenant,generation,stage", "tenant,tier,model", "tenant,model,generation": await c.usage("--by", by, final=True)
        ok = [r for r in s.old if len(r["tries"]) > 1 or r["gap"] > .5]
        for r in rng.sample(ok, min(12, len(ok))): await c.usage("--request", r["ids"][0], "--by", "stage", one=r["ids"][0])
        await c.cmd("history", quiet=True); c.note("done")


async def main():
    hosts = sorted({h for rings in MODELS.values() for hs, _ in rings.values() for h in hs} | {"h7", *SPARE})
    async with Cluster(hosts, [f"g{i}" for i in range(A.gateways)], MODELS["m"], A.load_s, A.batch_ms, A.row_us, record=A.record, etcd=A.etcd, fetch_mb=A.fetch_mb, disks=A.disks,
                       limits=A.limits.replace(",", "\n"), device_gb=A.device_gb, pg=A.pg, clocks=bool(A.clocks)) as c:
        await Run(c).main()
    return False, f"the record is in {A.record}; judge it with check.py"

run(main)
