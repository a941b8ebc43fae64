"""Load with every sampling option, `n`, lists, echo, schemas and tools on a tiny real model, under faults.

soak.py SEED SECONDS [CACHE_ROWS] [RINGS]. Clients have keys, resume, and now and then hang up and resume.
Each choice is compared with `ringserve reference` on a request of that one choice, and each bill with what was read.
"""
import asyncio, collections, json, os, random, signal, subprocess, sys, threading, time

import sdk
import httpx2, psutil
import rig as rigs, tiny

given = [int(a) for a in sys.argv[1:] if a.isdigit()]
SEED, SECONDS, CACHE, RINGS = given + [1, 60, 6000, 1][len(given):]
rng = random.Random(SEED)
SCHEMA = {"type": "object", "properties": {"a": {"type": "string", "maxLength": 40}, "b": {"type": "array", "items": {"enum": ["x", "é", 3]}, "minItems": 9}}, "required": ["a", "b"], "additionalProperties": False}
STEMS = ["".join(rng.choices("abc é中", k=rng.choice([0, 15, 16, 100, 250]))) for _ in range(8)]


def body():
    text = lambda: rng.choice(STEMS) + "".join(rng.choices("xyz", k=rng.choice([1, 1, 2, 15, 16, 17, 32, 33])))
    b = dict(model="m", seed=rng.randrange(1 << 40), max_tokens=rng.choice([1, 2, 17, 80, 200, 300]), temperature=rng.choice([0, 0.7, 1, 2]))
    for name, values in dict(top_k=[1, 5, 50], top_p=[0.5, 0.9], min_p=[0.05], repetition_penalty=[0.8, 1.5], frequency_penalty=[-0.1, 1], presence_penalty=[1.5], logit_bias=[{"97": 3, "98": 3, "257": -5}], stop=[["ab", "zz"], "Q"], n=[2, 3, 5]).items():
        if rng.random() < 0.3:
            b[name] = rng.choice(values)
    if rng.random() < 0.5:
        b["messages"] = [{"role": "user", "content": text()}]
        if rng.random() < 0.3:
            b |= dict(logprobs=True, top_logprobs=2)
        if (r := rng.random()) < 0.2:
            return b | dict(response_format=tiny.schema_format(SCHEMA))
        if r < 0.4:
            return b | dict(tools=[{"type": "function", "function": {"name": "f", "parameters": SCHEMA}}], tool_choice="required")
    else:
        b["prompt"] = [text() for _ in range(rng.choice([1, 1, 2, 4]))]
        if rng.random() < 0.4:
            b["logprobs"] = rng.choice([0, 2])
        if rng.random() < 0.4:
            b["echo"] = True
            if rng.random() < 0.3:
                return b | dict(max_tokens=0)
    return b | rng.choice([{}, {"ignore_eos": True}, {"min_tokens": b["max_tokens"] // 2, "stop_token_ids": [10, 11, 12]}])


def gather(chunks):
    out = collections.defaultdict(lambda: dict(text="", calls={}, lp=[], finish=[]))
    for chunk in chunks:
        for c in chunk["choices"]:
            o, m, lp = out[c["index"]], c.get("delta") or c.get("message") or {}, c.get("logprobs") or {}
            o["text"] += c.get("text") or m.get("content") or ""
            for i, t in enumerate(m.get("tool_calls") or []):
                i = t.get("index", i)
                o["calls"][i] = o["calls"].get(i, "") + t.get("id", "") + t["function"].get("name", "") + t["function"]["arguments"]
            o["lp"] += lp["content"] if "content" in lp else list(zip(*lp.values()))
            o["finish"] += [c["finish_reason"]] if c["finish_reason"] else []
    return [out[i] for i in range(len(out))]


async def ask(http, urls, b, counts):
    stream, chunks, headers = rng.random() < 0.7, [], {"Idempotency-Key": os.urandom(8).hex()}
    sent = b | dict(stream=True, stream_options={"include_usage": True}) if stream else b
    for _ in range(300):
        try:
            async with http.stream("POST", rng.choice(urls) + ("/v1/chat/completions" if "messages" in b else "/v1/completions"), json=sent, headers=headers) as r:
                if r.status_code != 200 or not stream:
                    got = json.loads(await r.aread())
                    if r.status_code == 200:
                        return [got], None
                else:
                    got, rest, cut = None, b"", rng.randrange(1, 200) if rng.random() < 0.2 else -1
                    async for data in r.aiter_raw():
                        *events, rest = (rest + data).split(b"\n\n")
                        for event in events:
                            f = dict(line.split(b": ", 1) for line in event.split(b"\n"))
                            if f[b"data"] == b"[DONE]":
                                return chunks, None
                            if "error" in (chunk := json.loads(f[b"data"])):
                                got = chunk
                                continue
                            chunks.append(chunk)
                            headers["Last-Event-ID"] = f[b"id"].decode()
                            if (cut := cut - 1) == 0:
                                raise httpx2.CloseError("hung up")
                    if not got:
                        return chunks, "ended with no last event"
                counts[code := got["error"]["code"]] += 1
                if code not in "overloaded no_ring stalled store_unavailable gateway_stopping gateway_full stream_resumed".split():
                    return chunks, got["error"]
        except httpx2.TransportError as error:
            counts[type(error).__name__] += 1
        await asyncio.sleep(0.3)
    return chunks, "gave up"


def faults(rig, hosts, end, counts):
    r = random.Random(SEED)
    while time.monotonic() < end - 4:
        time.sleep(r.uniform(1.5, 4))
        kind = r.choice("stage stage stage agent gateway gateway pause host loader".split())
        name = r.choice(["gw1", "gw2"] if kind == "gateway" else ["loader"] if kind == "loader" else hosts + ["gw1"] * (kind == "pause"))
        counts["fault " + kind] += 1
        below = psutil.Process(rig.processes[name].pid).children(recursive=True)
        for p in psutil.process_iter():  # Stages that an agent has adopted.
            try:
                if p not in below and p.pid != rig.processes[name].pid and p.environ().get("SOAK_NODE") == f"{rig.root}/{name}":
                    below.append(p)
            except psutil.Error:
                pass
        for p in r.sample(below, min(2, len(below))) if kind == "stage" else below if kind == "host" else []:
            try:
                p.kill()
            except psutil.Error:
                pass
        if kind == "pause":
            rig.processes[name].send_signal(signal.SIGSTOP), time.sleep(r.choice([1, 6])), rig.processes[name].send_signal(signal.SIGCONT)
        elif kind != "stage":
            rig.stop(name, 9), time.sleep(r.choice([0.1, 1, 5])), rig.start(name)


def scenario(rig):
    start = rig.start
    def marked(name):
        rig.env["SOAK_NODE"] = f"{rig.root}/{name}"
        try:
            return start(name)
        finally:
            del rig.env["SOAK_NODE"]
    rig.start = marked
    hosts = ["h1", "h2", "h3"] + ["h4"] * (RINGS > 1)
    model = tiny.model("m", tiny.random_weights(SEED), tiny.HERMES)
    plan = tiny.plan(model, f"[limits]\ncontext_tokens = 1500\ncache_rows = {CACHE}\nspare_after_s = 2", ring='standby = ["h3"]')
    if RINGS > 1:
        plan.write_text(plan.read_text() + '[[rings]]\nname = "s"\nstages = [{host = "h4", layers = "0-1"}]\n')
    rig.boot(hosts, ("gw1", "gw2"))
    rig.run("load", plan)
    urls, counts, record, end = [f"http://{rig.addresses[g]}" for g in ("gw1", "gw2")], collections.Counter(), [], time.monotonic() + SECONDS
    async def loop(http):
        while time.monotonic() < end:
            record.append((b := body(), *await ask(http, urls, b, counts)))
    async def load():
        async with httpx2.AsyncClient(timeout=45, trust_env=False) as http:
            await asyncio.gather(*(loop(http) for _ in range(16)))
    thread = threading.Thread(target=faults, args=(rig, hosts, 0 if rigs.CONTROL else end, counts))
    thread.start(), asyncio.run(load()), thread.join()
    rig.joined(len(hosts) + 2), time.sleep(3)
    report = rig.json("usage", "--by", "request")
    lines, wrong = {line["id"]: line for line in report["requests"]}, collections.defaultdict(list)
    if not report["complete"]:
        wrong["gap"].append(report["gaps"])
    alone = lambda b: [b | dict(n=1, seed=b["seed"] + i) | ({"prompt": p} if p else {}) for p in b.get("prompt", [None]) for i in range(b.get("n", 1))]
    done = subprocess.run([rig.exe, "reference", model], input="".join(json.dumps(x) + "\n" for b, *_ in record for x in alone(b)).encode(), capture_output=True, env=rig.env | {"OMP_NUM_THREADS": "1"})
    answers = map(json.loads, done.stdout.splitlines())
    for b, chunks, error in record:
        lone = [next(answers) for _ in alone(b)]
        if error:
            wrong["error"].append((error, b))
            continue
        counts["choices"] += len(lone)
        if gather(chunks) != [gather([x])[0] for x in lone] or len({c["id"] for c in chunks}) > 1:
            wrong["answer"].append((b, gather(chunks), [gather([x])[0] for x in lone]))
        usage, line = chunks[-1]["usage"], lines.pop(chunks[0]["id"], None)
        want = sum(x["usage"]["prompt_tokens"] for x in lone) // b.get("n", 1), sum(x["usage"]["completion_tokens"] for x in lone)
        rows = sum(want) - (len(lone) if b["max_tokens"] else len(b["prompt"]))
        if not line or any((x["prompt_tokens"], x["completion_tokens"]) != want for x in (usage, line)) or line["result"] != "completed":
            wrong["bill"].append((line, usage, want, b))
        elif not rows - line["cached_tokens"] <= line["rows"] <= rows:
            wrong["rows"].append((rows, line, b))
    wrong["stray bill"] = [line for line in lines.values() if line["completion_tokens"] or line["rows"]]
    for kind, cases in wrong.items():
        for case in cases[:3]:
            print(kind, str(case)[:1200])
    return any(wrong.values()), f"{len(record)} requests, {dict(counts)}, wrong: { {k: len(v) for k, v in wrong.items()} }"


rigs.main(scenario)
