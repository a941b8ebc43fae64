"""`batch` on etcd through faults, reloads and an upgrade. Every line and its bill are checked.

etcd's ports are fixed, so run it in a private network: unshare -n sh -c 'ip link set lo up; ...'
With MORE=N, N further keyed requests follow, under faults, and their bill is checked too.
"""
import asyncio, collections, json, os, random, signal, subprocess, threading, time
import books, etcd_boot, oracle
from rig import *

N, MORE = int(os.environ.get("LINES", 100000)), int(os.environ.get("MORE", 0))
L, H, G = ("l1", "l2", "l3"), ("h1", "h2", "h3"), ("gw1", "gw2")
RINGS = {"east": ["h1", "h2"], "west": ["h3"]}
def say(*a): print(time.strftime("%T"), *a, flush=True)

def line(i):
    text, n = f"line {i} é {i * 7919 % 1000}", 1 + i % 6
    b = {"seed": i % 5} | ({"model": "m"} if i % 2 else {})
    if i % 3 == 0: return "/v1/completions", b | {"prompt": text, "max_tokens": n}, oracle.text_ids(text), n
    m = [{"role": "user", "content": text}]
    if i % 3 == 1: return "/v1/chat/completions", b | {"messages": m, "max_tokens": n}, oracle.chat_ids(m), n
    return "/v1/responses", b | {"input": text, "max_output_tokens": n}, oracle.chat_ids(m), n

def text_of(b):
    if "choices" in b:
        c = b["choices"][0]
        return c["text"] if "text" in c else c["message"]["content"]
    return b["output"][0]["content"][0]["text"]

def scenario(rig):
    say(rig.root)
    keys = rig.root / "keys.toml"; keys.write_text('batch = "sk-batch-0123456789"\nmore = "sk-more-0123456789"\n')
    rig.env["RINGSERVE_API_KEY"] = "sk-batch-0123456789"
    rig.exe = OLD
    etcd_boot.boot(rig, L, H, G, ("--api-keys", keys))
    rig.exe = RINGSERVE
    exe, seeds, r = dict.fromkeys(rig.commands, OLD), {}, random.Random(int(os.environ.get("SEED", 1)))
    def load():
        seed = len(seeds) + 1; t = time.time()
        g = rig.json("load", books.plan(rig, "p", RINGS, seed), exe=exe["l1"], timeout=400)["generation"]
        seeds[g] = seed; say("loaded", g, f"{time.time() - t:.0f} s")
    load()
    src, out = rig.root / "in.jsonl", rig.root / "out.jsonl"
    src.write_text("".join(json.dumps({"custom_id": f"q{i}", "url": line(i)[0], "body": line(i)[1]}) + "\n" for i in range(N)))
    urls = [x for g in G for x in ("--url", "http://" + rig.address(g))]
    def batch(): rig.spawn("batch", [RINGSERVE, "batch", src, out, *urls])
    def done(): return out.read_bytes().count(b"\n") if out.exists() else 0
    def restart(n, sig=signal.SIGKILL, new=False, gap=0):
        rig.stop(n, sig, 200); time.sleep(gap)
        if new: exe[n] = RINGSERVE
        rig.start(n, exe[n])
        if n in G: wait_for(n, lambda: healthy(rig.address(n)), 100)
        else: time.sleep(5)
    def interrupt(sig): say("batch exit", rig.stop("batch", sig)); batch()
    def pause(n, s):
        rig.processes[n].send_signal(signal.SIGSTOP); time.sleep(s); rig.processes[n].send_signal(signal.SIGCONT)
    def ring(name):
        rig.run("drain", "--ring", name, timeout=300)
        for h in RINGS[name]: rig.processes[h].send_signal(signal.SIGUSR1)
        for h in RINGS[name]: rig.processes[h].wait(60); exe[h] = RINGSERVE; rig.start(h)
        time.sleep(6); rig.run("undrain", "--ring", name)
    T = signal.SIGTERM
    steps = [(restart, "gw1"), (interrupt, signal.SIGINT), (load,),
             *[(restart, n, T, True) for n in (*etcd_boot.MEMBERS, *L, *G)], (interrupt, 9), (ring, "east"), (restart, "gw2"), (ring, "west"),
             (load,), (restart, "gw1"), (interrupt, signal.SIGINT), (pause, "gw2", 12), (load,), (restart, "h2"), (interrupt, T),
             (restart, "l1"), (restart, "l2"), (restart, "l3"), (restart, "gw2"), (load,), (interrupt, 9)]
    batch(); t0 = time.time()
    for i, (f, *a) in enumerate(steps):
        while done() < N * (i + 1) / (len(steps) + 8) and rig.processes["batch"].poll() is None: time.sleep(1)
        if rig.processes["batch"].poll() is not None: say("batch has ended early", rig.log("batch")[-300:])
        say(done(), f.__name__, *a)
        try: f(*a)
        except Exception as e: say("STEP FAILED", repr(e))
    say("exit", rig.processes["batch"].wait(), f"{time.time() - t0:.0f} s", rig.log("batch")[-200:])
    bad, seen, ids = collections.Counter(), set(), {}
    def flag(k, *a):
        bad[k] += 1
        if bad[k] < 5: say(k, *a)
    bill = {x["id"]: x for x in books.report(rig, "--by", "request", "--tenant", "batch")["requests"]}
    for o in map(json.loads, out.open()):
        i = int(o["custom_id"][1:])
        if i in seen: flag("twice", i)
        seen.add(i)
        if o["error"]: flag("error " + o["error"]["code"], o); continue
        b = o["response"]["body"]; _, asked, prompt, n = line(i); u = b["usage"]
        g = int(b["system_fingerprint"].split("-")[1])
        want = oracle.answer(seeds[g], 8, prompt, n, asked["seed"], False)[0]
        counts = len(prompt), len(want.split())
        if text_of(b) != want: flag("wrong", o, want)
        if (u.get("prompt_tokens", u.get("input_tokens")), u.get("completion_tokens", u.get("output_tokens"))) != counts: flag("usage", o)
        x = bill.pop(o["response"]["request_id"], None)
        if not x: flag("not billed", o)
        elif (x["prompt_tokens"], x["completion_tokens"], x["result"], x["rows"]) != (*counts, "completed", books.rows_by_formula(x)): flag("bill differs", x, counts)
    for x in bill.values():
        if x["completion_tokens"] or x["prompt_tokens"]: flag("billed with no line", x)
    say(len(seen), "lines", dict(bad), "other lines of the bill", collections.Counter(x["result"] for x in bill.values()))
    say(rig.run("usage", "--by", "tenant,tier").stdout)
    if MORE:
        import aiohttp, uvloop
        total, over = collections.Counter(), threading.Event()
        def chaos():
            while not over.wait(40):
                n = r.choice([*G, *L, *etcd_boot.MEMBERS, *H]); say(total["completed"], "kill", n)
                try: restart(n)
                except Exception as e: say("STEP FAILED", repr(e))
        async def go():
            todo = iter(range(MORE))
            async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=None)) as s:
                async def worker():
                    for i in todo:
                        if (rig.root / "enough").exists(): return
                        while True:
                            try:
                                async with s.post(f"http://{rig.address(r.choice(G))}/v1/completions", json={"prompt": f"more {i}", "max_tokens": 2, "ignore_eos": True},
                                                  headers={"Authorization": "Bearer sk-more-0123456789", "Idempotency-Key": f"more-{i}"}) as a:
                                    b = await a.json()
                                if a.status == 200: break
                                total[b["error"]["code"]] += 1
                            except (aiohttp.ClientError, OSError): total["broken"] += 1
                            await asyncio.sleep(.5)
                        if b["choices"][0]["text"] != oracle.answer(seeds[max(seeds)], 8, oracle.text_ids(f"more {i}"), 2)[0]: flag("wrong", b)
                        total["completed"] += 1
                await asyncio.gather(*(worker() for _ in range(400)))
        th = threading.Thread(target=chaos); th.start()
        try: uvloop.run(go())
        finally: over.set(); th.join()
        time.sleep(5); say(total)
        [x] = rig.json("usage", "--require-complete", "--by", "tenant", "--tenant", "more")["tenants"]; say(x)
        n = total["completed"]
        if (x["completed"], x["prompt_tokens"], x["completion_tokens"], x["rows"]) != (n, 2 * n, 2 * n, 3 * n): flag("total differs", x, n)
    return bool(bad) or len(seen) != N, f"{len(seen)} lines, {dict(bad)}"

main(scenario)
