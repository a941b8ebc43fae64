"""No find: random answers with thinking, calls and stops, in three APIs, through the official SDKs' stream helpers and the
shipped transport, behind relays that cut streams at random bytes, while any process is killed or paused. Each gathered
stream must equal the whole answer, strict calls must be valid, and each answer must be accepted when sent back."""
import asyncio, collections, json, os, random, signal, sys, time
import sdk, tiny, rig, anthropic, openai, jsonschema, psutil
from ringserve.client.transport import AsyncTransport

P = ["<think>", "</think>", "\n\n", "Hello", " wörld\u2028", "<tool_call>", "</tool_call>", '{"name": "f", "arguments": ', '{"a": "', "x\\n", "😀%d",
     '"}', "}", " ", "<to", "ol_call>", "STO", "P", '{"name": "g"}', "\r\ndata: [DONE]\n\n", "<|im_start|>x"]
I = {p: 259 + i for i, p in enumerate(P)} | {"$": tiny.END, "f0": 0xF0, "9f": 0x9F, "sep": tiny.SEP}
N = {"<think>": ["Hello", "\n\n", "<tool_call>", "</think>"], "</think>": ["\n\n", "Hello", "<tool_call>"], "\n\n": ["Hello", "<tool_call>", "</think>", "<to"],
     "Hello": [P[4], "STO", "</think>", "f0", "<to", "sep"], P[4]: ["\n\n", "$", P[19], "<think>", P[20]], "<tool_call>": [P[7], P[18], "Hello"],
     "</tool_call>": ["$", "<tool_call>", "\n\n", "</think>"], P[7]: [P[8]], P[8]: [P[9], P[10]], P[9]: ['"}', P[10]], P[10]: ['"}', P[9], "STO"],
     '"}': ["}"], "}": ["</tool_call>", " "], " ": ["</tool_call>", "Hello"], "<to": ["ol_call>", "Hello"], "ol_call>": [P[7]], "STO": ["Hello", "P", '"}'],
     "P": ["\n\n", '"}'], P[18]: ["</tool_call>"], P[19]: ["Hello"], P[20]: ["Hello"], "f0": ["9f"], "9f": ["9f", "Hello"], "sep": ["Hello"]}
F = {I[k]: [I[x] for x in v] for k, v in N.items()} | {10: [I["<think>"], I["<tool_call>"], I["Hello"], I["\n\n"]]}
plan = tiny.plan(tiny.model("m", tiny.scripted_weights(F, 259 + len(P)), tiny.HERMES, P))
plan.write_text(plan.read_text() + '[[rings]]\nname = "s"\nstages = [{host = "h3", layers = "0"}, {host = "h4", layers = "1"}]\n')
cluster, GATEWAYS = rig.Rig(), ("gw1", "gw2", "gw3")
tiny.sys.excepthook = lambda *error: (cluster.close(), tiny._harness_failed(*error))
cluster.boot(("h1", "h2", "h3", "h4"), GATEWAYS)
cluster.run("load", plan)
url, ports = "http://" + cluster.addresses["gw1"], [int(cluster.addresses[name].split(":")[1]) for name in GATEWAYS]
C = collections.Counter()
S = {"type": "object", "properties": {"a": {"type": "string"}}, "required": ["a"], "additionalProperties": False}
END = time.monotonic() + float(os.environ.get("SECONDS_TO_RUN", 60))


async def relay(r, w):
    try: r2, w2 = await asyncio.open_connection("127.0.0.1", random.choice(ports))
    except OSError: return w.close()
    async def pump(r, w, cuts):
        while data := await r.read(700):
            if cuts and random.random() < 0.12 and b"HTTP/1.1" not in data:
                w.write(data[: random.randrange(len(data))]); C["cuts"] += 1
                return
            w.write(data)
    tasks = [asyncio.create_task(pump(r, w2, False)), asyncio.create_task(pump(r2, w, True))]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for t in tasks: t.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    w.close(); w2.close()


def norm(api, a):
    a = a.model_dump(warnings=False)
    if api == "chat":
        return [(c["index"], c["finish_reason"], c["message"]["content"] or "", c["message"].get("reasoning"),
                 [(t["id"], t["function"]["name"], t["function"]["arguments"]) for t in c["message"]["tool_calls"] or []],
                 c["logprobs"] and c["logprobs"]["content"] or []) for c in a["choices"]], a["usage"]["completion_tokens"]
    if api == "messages":
        return [[b.get(k) for k in "type text thinking id name input signature".split()] for b in a["content"]], a["stop_reason"], a["stop_sequence"], a["usage"]["output_tokens"]
    return [[b.get(k) for k in "type status call_id name arguments".split()] + [p["text"] for p in b.get("content") or []] for b in a["output"]], a["status"], a["usage"]["output_tokens"], a["usage"]["output_tokens_details"]


async def one(seed, direct, cut):
    g = random.Random(seed)
    api, strict, limit = g.choice(["chat", "messages", "responses"]), g.random() < 0.3, g.choice([3, 8, 20, 60, 60])
    stop = g.choice([[], [], ["STOP"], ["</tool_call>"], ["\n\nH", "o w"], ["<|sep|>H"]])
    more = dict(seed=seed, temperature=2, skip_special_tokens=g.random() < 0.8, stop_token_ids=g.choice([[], [], [I["P"]]]))
    need, parallel, asked = g.random() < 0.15, g.random() < 0.8, [{"role": "user", "content": f"hi {seed}"}]
    if api == "chat":
        more |= dict(tools=[{"type": "function", "function": {"name": "f", "parameters": S, "strict": strict}}], reasoning_format=g.choice(["auto", "none", "hidden"]), thinking_token_budget=g.choice([None, None, 3]))
        q = dict(model="m", messages=asked, max_tokens=limit, stop=stop, n=g.choice([1, 1, 3]), logprobs=g.random() < 0.3, tool_choice="required" if need else "auto", parallel_tool_calls=parallel, extra_body=more)
        whole = await direct[0].chat.completions.create(**q)
        async with cut[0].chat.completions.stream(**q, stream_options={"include_usage": True}) as s:
            await s.until_done(); got = s.current_completion_snapshot
        calls = [t.function.arguments for c in whole.choices if c.finish_reason == "tool_calls" for t in c.message.tool_calls]
        m = got.choices[0].message
        back = direct[0].chat.completions.create(**q | {"max_tokens": 1, "messages": [*asked, m, *({"role": "tool", "tool_call_id": t.id, "content": "1"} for t in m.tool_calls or []), *asked]})
    elif api == "messages":
        q = dict(model="m", messages=asked, max_tokens=limit, stop_sequences=stop, tools=[{"name": "f", "input_schema": S, "strict": strict}], tool_choice={"type": "any" if need else "auto", "disable_parallel_tool_use": not parallel}, extra_body=more | g.choice([{}, {"thinking": {"type": "adaptive"}}]))
        whole = await direct[1].messages.create(**q)
        async with cut[1].messages.stream(**q) as s:
            got = await s.get_final_message()
        uses = [b for b in got.content if b.type == "tool_use"]
        calls = [json.dumps(b.input) for b in uses if got.stop_reason == "tool_use"]
        back = direct[1].messages.create(**q | {"max_tokens": 1, "messages": [*asked, {"role": "assistant", "content": got.content}, {"role": "user", "content": [{"type": "tool_result", "tool_use_id": b.id, "content": "1"} for b in uses] or "go"}]})
    else:
        q = dict(model="m", input=asked, max_output_tokens=limit, tool_choice="required" if need else "auto", parallel_tool_calls=parallel, extra_body=more | {"stop": stop, "tools": [{"type": "function", "name": "f", "parameters": S, "strict": strict}]})
        whole, deltas, numbers = await direct[0].responses.create(**q), collections.defaultdict(str), []
        async with cut[0].responses.stream(**q) as s:
            async for e in s:
                numbers.append(e.sequence_number)
                if e.type.endswith(".delta"): deltas[e.output_index] += e.delta
        got = e.response
        assert numbers == list(range(len(numbers))), numbers
        for i, b in enumerate(got.output):
            assert deltas[i] == (b.arguments if b.type == "function_call" else b.content[0].text), (deltas, got.output)
        uses = [b for b in got.output if b.type == "function_call"]
        calls = [b.arguments for b in uses if got.status == "completed"]
        back = direct[0].responses.create(**q | {"max_output_tokens": 1, "input": [*asked, *got.output, *({"type": "function_call_output", "call_id": b.call_id, "output": "1"} for b in uses), *asked]})
    await back
    assert norm(api, whole) == norm(api, got), (api, q, norm(api, whole), norm(api, got))
    for call in calls * (strict or need): jsonschema.validate(json.loads(call), S)
    C[api] += 1; C["calls"] += len(calls)


async def main():
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    relays = [await asyncio.start_server(relay, "127.0.0.1", 0) for _ in range(3)]
    urls = [f"http://127.0.0.1:{r.sockets[0].getsockname()[1]}" for r in relays]
    def pair(how):
        return (openai.AsyncOpenAI(base_url=url + "/v1", api_key="x", max_retries=0, http_client=openai.DefaultAsyncHttpxClient(trust_env=False, **how())),
                anthropic.AsyncAnthropic(base_url=url, api_key="x", max_retries=0, http_client=anthropic.DefaultAsyncHttpxClient(trust_env=False, **how())))
    direct, cut, seeds = pair(dict), pair(lambda: {"transport": AsyncTransport(urls)}), iter(range(int(os.environ.get("SEED", 1)), 10**9))
    async def work():
        while time.monotonic() < END:
            try: await one(seed := next(seeds), direct, cut)
            except Exception as e:
                C[kind := f"{type(e).__name__} {str(e)[:25]}"] += 1
                if C[kind] < 2: print(seed, repr(e)[:2500], flush=True)
                await asyncio.sleep(0.5)
    async def faults():
        while time.monotonic() < END - 5 and not tiny.CONTROL:
            await asyncio.sleep(2)
            try:
                name, how = random.choice(["h1", "h2", "h3", "h4", "gw2", "gw3", "gw2", "gw3", "loader"]), random.choice(["kill", "child", "pause"])
                p = psutil.Process(cluster.processes[name].pid)
                if how == "pause": p.suspend(); await asyncio.sleep(random.uniform(0.5, 4)); p.resume()
                elif how == "child" and (below := p.children(recursive=True)) and name != "loader": random.choice(below).kill()
                else: cluster.stop(name, signal.SIGKILL); cluster.start(name)
                C["faults"] += 1
            except psutil.NoSuchProcess: pass
    await asyncio.gather(faults(), *(work() for _ in range(10)))

asyncio.run(main())
cluster.close()
tiny.finish(not any(k.startswith(("Assert", "Validation", "BadRequest")) for k in C), str(dict(C)))
