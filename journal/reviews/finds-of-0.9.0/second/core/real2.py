"""Runs a tiny Llama with random weights under faults, and compares each answer with the one that the calm cluster gave.

    real.py RECORD.jsonl [--seed N] [--seconds S] [--rings 2] [--cache-rows N] [--faults a,b] [--plant 1]

Requests have seeds, penalties, log probabilities, echoes, choices, stops, schemas, tools and thinking budgets, whose state must
survive a restart, a replay and a resumed stream. Exits 1 if an answer or a bill differs. --plant changes one expected answer.
"""
from cluster import *
import argparse, collections
import numpy as np

ap = argparse.ArgumentParser(); ap.add_argument("record")
for name, default in dict(seed=1, seconds=120, rings=1, cache_rows=4000, bodies=120, clients=14, plant=0, kinds="chat,think,think,schema,tools,echo,list", beside=0, threads=1, device_gb=0.0, faults="stage,stage,stage,agent,keeper,kill,reset,gateway,child").items():
    ap.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
A = ap.parse_args(); rng = random.Random(A.seed)
TEMPLATE = ("{% if tools %}<|im_start|>system\n<tools>{% for t in tools %}{{ t | tojson }}{% endfor %}</tools><|im_end|>\n{% endif %}{% for m in messages %}"
            '<|im_start|>{{ m.role }}\n{{ m.content }}{% for c in m.tool_calls or [] %}<tool_call>\n{"name": "{{ c.function.name }}", "arguments": '
            "{{ c.function.arguments | tojson }}}\n</tool_call>{% endfor %}<|im_end|>\n{% endfor %}{% if add_generation_prompt %}<|im_start|>assistant\n"
            "{% if enable_thinking %}<think>\n{% endif %}{% endif %}")
SCHEMA = {"type": "object", "additionalProperties": False, "required": ["a", "b"], "properties": {
    "a": {"type": "array", "minItems": 6, "maxItems": 9, "items": {"type": "string", "minLength": 3, "maxLength": 12}}, "b": {"enum": ["left", "right", 7]}}}


def write_model(folder):
    folder.mkdir(); draw, names, width = np.random.default_rng(1), ["<|im_start|>", "<|im_end|>", "<think>", "</think>"], 64
    shapes = {"model.embed_tokens": (260, width), "lm_head": (260, width), "model.norm": (width,)}
    for i in range(4):
        shapes |= {f"model.layers.{i}.{x}_layernorm": (width,) for x in ("input", "post_attention")}
        shapes |= {f"model.layers.{i}.{x}_proj": (width, width) for x in [*(f"self_attn.{y}" for y in "qkvo"), "mlp.gate", "mlp.up", "mlp.down"]}
    head, data = {}, b""
    for name, shape in shapes.items():
        raw = (draw.normal(0, .25, shape) if shape[1:] else np.ones(shape)).astype("<f4").tobytes()
        head[name + ".weight"] = dict(dtype="F32", shape=shape, data_offsets=[len(data), len(data) + len(raw)]); data += raw
    head = json.dumps(head).encode(); head += b" " * (-len(head) % 8); (folder / "model.safetensors").write_bytes(len(head).to_bytes(8, "little") + head + data)
    odd = [b for b in range(256) if b < 33 or 126 < b < 161 or b == 173]; level = dict(type="ByteLevel", add_prefix_space=False, trim_offsets=False, use_regex=False)
    pieces = [chr(256 + odd.index(b) if b in odd else b) for b in range(256)] + names
    added = [dict(id=256 + i, content=x, special=i < 2, single_word=False, lstrip=False, rstrip=False, normalized=False) for i, x in enumerate(names)]
    for name, j in dict(config=dict(model_type="llama", num_hidden_layers=4, hidden_size=width, intermediate_size=width, vocab_size=260, num_attention_heads=2, max_position_embeddings=2048, eos_token_id=257),
                        tokenizer_config=dict(eos_token=names[1], chat_template=TEMPLATE),
                        tokenizer=dict(added_tokens=added, pre_tokenizer=level, decoder=level, model=dict(type="BPE", merges=[], vocab={p: i for i, p in enumerate(pieces)}))).items():
        (folder / f"{name}.json").write_text(json.dumps(j))


def draw_body(openings):
    text = rng.choice(openings) + words(rng, rng.randrange(1, 25)); b = dict(model="m", max_tokens=rng.choice([3, 12, 40]), seed=rng.randrange(10**6))
    for k, v in dict(repetition_penalty=1.3, frequency_penalty=.4, presence_penalty=.7, temperature=rng.choice([0, .6, 1.4]), min_p=.03, top_k=30, top_p=.9, n=3,
                     logit_bias={"195": 5, "169": 5, "97": 3}, stop=["aé", "zq"], skip_special_tokens=False).items():
        if rng.random() < .3: b[k] = v
    kind = rng.choice(A.kinds.split(","))
    if kind in ("echo", "list"):
        b["prompt"] = text if kind == "echo" else [text, *(rng.choice([text[:70], "x", words(rng, 20)]) for _ in range(rng.choice([1, 2, 5])))]
        if rng.random() < .6: b["echo"] = True
        if rng.random() < .6: b["logprobs"] = 2
        if b.get("echo") and rng.random() < .4: b["max_tokens"] = 0; return "completions", b
    else:
        b["messages"] = user(text)
        if rng.random() < .4: b.update(logprobs=True, top_logprobs=2)
    if kind == "think": b.update(chat_template_kwargs={"enable_thinking": True}, thinking_token_budget=rng.choice([10, 60, 150]))
    if kind == "schema": b["response_format"] = {"type": "json_schema", "json_schema": {"name": "x", "schema": SCHEMA}}
    elif kind == "tools": b.update(tools=[{"type": "function", "function": {"name": x, "parameters": SCHEMA}} for x in ("f", "g")], tool_choice="required")
    elif rng.random() < .7: b |= rng.choice([{"ignore_eos": True}, {"min_tokens": b["max_tokens"] // 2, "logit_bias": {"257": 4}}])
    return ("completions" if "prompt" in b else "chat/completions"), b


def add(whole, chunk):
    """Add a response, or one event of a stream, to the answer so far."""
    if u := chunk.get("usage"): whole["usage"] = [u["prompt_tokens"], u["completion_tokens"]]
    for x in chunk["choices"]:
        m = x.get("delta") or x.get("message") or {}
        parts = {"text": x.get("text") or m.get("content"), "thinking": m.get("reasoning"), "finish": x.get("finish_reason"), **(x.get("logprobs") or {})}
        for i, call in enumerate(m.get("tool_calls") or []): parts |= {f"call {call.get('index', i)} {k}": v for k, v in call["function"].items()}
        for k, v in parts.items():
            if v: k = f"{x['index']} {k}"; whole[k] = whole.get(k, v[:0]) + v


async def ask(c, path, body, stream, drop=0, key=None):
    body = {**body, "stream": True, "stream_options": {"include_usage": True}} if stream else body
    headers, r = {"Authorization": "Bearer sk-test-key-of-tenant-a"}, dict(whole={}, id=None, sent=now(), tries=0)
    if key: headers["Idempotency-Key"] = key
    for r["tries"] in range(1, 40):
        try:
            async with c.http.post(f"http://{c.ip(rng.choice(c.gws))}:21400/v1/{path}", json=body, headers=headers, read_bufsize=2**22) as z:
                if z.status != 200: return r | {"end": (await z.json())["error"]["code"], "why": await z.text()}
                if not stream: add(r["whole"], j := await z.json()); return r | {"end": "ok", "id": j["id"]}
                event = {}
                async for line in z.content:
                    if line != b"\n": k, _, v = line.decode().rstrip("\n").partition(": "); event[k] = v; continue
                    e, event = event, {}
                    if e.get("data") == "[DONE]": return r | {"end": "ok"}
                    if "data" not in e: continue
                    if error := (j := json.loads(e["data"])).get("error"):
                        if error["code"] == "stream_resumed": break
                        return r | {"end": error["code"], "why": error["message"]}
                    add(r["whole"], j); r["id"] = j["id"]; headers["Last-Event-ID"] = e["id"]
                    if r["tries"] < 4 and rng.random() < drop: z.close(); break
        except (aiohttp.ClientError, json.JSONDecodeError): await sleep(.3)
    return r | {"end": "gave up"}


about = {}
async def main():
    rings = {"east": (["h1", "h2", "h3"], ["h4"])} if A.rings == 1 else {"east": (["h1", "h2", "h2"], []), "west": (["h3", "h3", "h4"], [])}
    async with Cluster(["h1", "h2", "h3", "h4"], ["g0", "g1"], rings, record=A.record) as c:
        write_model(model := c.dir / "models" / "tiny")
        text = f'name="m"\nmodel="{model}"\n[llama]\nthreads={A.threads}\n{f"device_gb={A.device_gb}" * bool(A.device_gb)}\n[limits]\ncache_rows={A.cache_rows}\nspare_after_s=2\n'
        for (name, (hosts, standby)), spans in zip(rings.items(), (["0", "1-2", "3"], ["0-1", "2", "3"])):
            text += f'[[rings]]\nname="{name}"\nstandby={json.dumps(standby)}\nstages=[' + ",".join(f'{{host="{h}",layers="{l}"}}' for h, l in zip(hosts, spans)) + "]\n"
        (c.dir / "plan.toml").write_text(text); need((await c.cmd("load", c.dir / "plan.toml"))["rc"] == 0, "the load failed")
        openings = [words(rng, rng.randrange(2, 40)) + " " for _ in range(12)]; bodies = [draw_body(openings) for _ in range(A.bodies)]; calm = []
        for i in range(0, len(bodies), 3): calm += await asyncio.gather(*(ask(c, *b, False) for b in bodies[i:i + 3]))
        log("calm", collections.Counter(r.get("why", "ok")[:170] for r in calm))
        good, seen, wrong, done, end = [i for i, r in enumerate(calm) if r["end"] == "ok"], collections.Counter(), [], {}, now() + A.seconds
        if A.plant:
            for i in good[::4]: calm[i]["whole"]["0 finish"] = "other"

        async def client():
            while now() < end:
                i = rng.choice(good); stream = rng.random() < .8; path, b = bodies[i]; key = uuid.uuid4().hex if rng.random() < .6 else None; hist = []
                if key and rng.random() < .6: b = b | {"cache_salt": key}
                for _ in range(rng.choice([0, 1, 1, 3, 10]) * bool(key)):
                    t = rng.choice([.01, .03, .1, .3, 1]) * rng.random(); st = rng.random() < .5; hist.append((now(), round(t, 3), st))
                    with contextlib.suppress(TimeoutError): await asyncio.wait_for(ask(c, path, b, st, 0, key), t)
                    await sleep(rng.choice([0, .1, 1.5]))
                r = await asyncio.wait_for(ask(c, path, b, stream, rng.choice([0, 0, .01]), key), 240); about[r["id"]] = b, hist, r["sent"], r["tries"], stream
                if r["id"] and rng.random() < .3: await ask(c, path, b, False, 0, key or r["id"])
                want, got = calm[i]["whole"], r["whole"]; seen[r["end"]] += 1; seen["resumed"] += r["tries"] > 1
                odd = [k for k in {*want, *got} if (want.get(k) != got.get(k) if r["end"] == "ok" else k in got and want.get(k, "")[:len(got[k])] != got[k])]
                if r["end"] == "ok": done[r["id"]] = got["usage"], i
                if odd or r["end"] != "ok": c.note("odd", body=bodies[i][1], stream=stream, parts=odd, want=want, **r)
                if odd: wrong.append(i); log("DIFFERS", i, odd, stream, r["end"], r["tries"])

        async def faults():
            while now() < end - 8 and A.faults:
                await sleep(rng.uniform(2, 6)); kind, n = rng.choice(A.faults.split(",")), rng.choice(c.stages())[3]; seen["faults"] += 1
                if kind in ("stage", "keeper", "child"):
                    if ps := [(p, t) for node, p, t in c.processes() if node == n and p != c.proc[n].pid and (t[1:2] == [kind] or kind == "child" and t[1:2] not in (["stage"], ["keeper"]))]:
                        p, t = rng.choice(ps); c.fault("kill " + " ".join(t)[:40], n); os.kill(p, signal.SIGKILL)
                elif kind == "replace": await c.cmd("replace", n, "--with", rng.choice([h for h in c.hosts if h != n]), "--timeout", 30)
                elif kind == "reload": await c.cmd("load", c.dir / "plan.toml", "--force", "--timeout", 30)
                elif kind == "pause": c.pause(n); await sleep(rng.choice([.5, 3, 6])); c.wake(n)
                elif kind == "pair": g, h = rng.choice(c.gws), rng.choice(["h1", "h3"]); c.cut(g, h); await sleep(rng.choice([2, 7])); c.heal(g, h)
                elif kind == "reset": c.reset(n)
                elif kind == "agent": await c.stop(n, signal.SIGKILL); c.start(n)
                else: c.kill(n := rng.choice(c.gws) if kind == "gateway" else n); await sleep(rng.choice([0, 7])); c.start(n)

        async def neighbour():
            """A stand-in on the same hosts, whose rows are 64 times as wide."""
            need((await c.load(5, "--beside", name="n"))["rc"] == 0, "the second model's load failed")
            while now() < end:
                for r in await asyncio.gather(*(c.ask(user(words(rng, 200)), 60, model="n", tenant="b") for _ in range(4))):
                    seen["beside " + r["end"]] += 1
                    if not reference(5, r["body"])[0].startswith(r["text"]): wrong.append(r); log("DIFFERS", brief(r))

        await asyncio.gather(*[neighbour() for _ in range(A.beside)], faults(), *(client() for _ in range(A.clients)))
        async def whole(): return (j := await c.cmd("usage", "--by", "request", quiet=True)).get("complete") and j
        lines = {l["id"]: l for l in (await c.until(whole, 60, "a complete report"))["requests"]}
        bills = [(lines.get(k), u, bodies[i][1]) for k, (u, i) in done.items() if k not in lines or [lines[k]["prompt_tokens"], lines[k]["completion_tokens"]] != u]
        for b in bills[:4]: log("BILL", str(b)[:900])
        for k in done:
            l, (b, *h) = lines[k], about[k]; many = isinstance(b.get("prompt"), list); ps = len(b["prompt"]) if many else 1
            want = l["prompt_tokens"] - l["cached_tokens"] + l["completion_tokens"] - ps * (b.get("n", 1) if b["max_tokens"] else 1)
            for name, bad in ("FORMULA", l["rows"] != want), ("OWN", "cache_salt" in b and not many and l["cached_tokens"]):
                if bad: seen[name] += 1; log(name, want, list(l.values())[5:], ps, {x: b.get(x) for x in ("n", "echo", "logprobs", "max_tokens")}, "cache_salt" in b, h)
        seen["ran rows again"] = sum(lines[k]["repeated_rows"] > 0 for k in done if k in lines)
        return bool(wrong or bills), f"{len(wrong)} answers and {len(bills)} bills differ; {dict(seen)}"

run(main)
