"""SmolLM2 (the folder in MODEL) with tools, schemas, stop strings and log probabilities, through the official clients' stream helpers.

Connections are cut at random bytes, and nodes are killed. Each answer is compared with `reference`, its schema and its bill.
"""
import extras, asyncio, collections, json, os, random, shutil, subprocess, threading, time, warnings
import anthropic, jsonschema, openai, books, tiny
from rig import *
from ringserve.client.transport import Transport
warnings.simplefilter("ignore")
G, SECS = ("gw1", "gw2"), int(os.environ.get("SECS", 120))
SCHEMAS = [{"type": "object", "properties": {"city": {"type": "string", "maxLength": 20}, "days": {"type": "integer", "minimum": 1, "maximum": 9}}, "required": ["city", "days"], "additionalProperties": False},
           {"type": "object", "properties": {"tags": {"type": "array", "items": {"enum": ["猫", "🐕", "a\"b", "x\ny"]}, "minItems": 2, "maxItems": 3}}, "required": ["tags"], "additionalProperties": False}]
stats = collections.Counter()

class Cutter(extras.Relay):
    async def _pump(self, reader, writer, is_back):
        left = random.randrange(300, 12000)
        while data := await reader.read(65536):
            if is_back and len(data) >= left:
                writer.write(data[:left]); await writer.drain(); stats["cuts"] += 1
                raise OSError
            writer.write(data); left -= len(data)
        raise OSError

def ask(r, o, a):
    p, s = lambda x: r.random() < x, r.choice(SCHEMAS)
    api, kind = r.choice(["chat", "chat", "completions", "responses", "messages"]), r.choice(["plain", "tools", "schema"])
    q = r.choice(["Weather in Paris for 3 days?", "Write three emoji and a Chinese word.", "Count to ten."]); m = [{"role": "user", "content": q}]
    more = {"seed": r.randrange(999)}; stop = r.sample([" the ", ", and", "\n\n", "5.", " is a"], 2) if kind == "plain" and p(.7) else None
    if api == "chat":
        k = dict(messages=m, max_tokens=40, n=r.choice([1, 1, 2]), stop=stop, stream_options={"include_usage": True}) | ({"logprobs": True, "top_logprobs": 2} if p(.5) else {})
        if kind == "tools": k |= dict(tools=[{"type": "function", "function": {"name": "f", "parameters": s, "strict": True}}], tool_choice="required", parallel_tool_calls=False)
        if kind == "schema": k["response_format"] = {"type": "json_schema", "json_schema": {"name": "x", "schema": s}}
        with o.chat.completions.stream(model="m", extra_body=more, **k) as st:
            try: c = st.get_final_completion()
            except openai.LengthFinishReasonError: return None
        got = c.model_dump()
    elif api == "completions":
        k = dict(prompt=q, max_tokens=20, stop=stop, echo=p(.5), logprobs=r.choice([None, 2]), stream_options={"include_usage": True}); kind = "plain"
        text, lp = "", None
        for c in o.completions.create(model="m", stream=True, extra_body=more, **k):
            for h in c.choices:
                text += h.text; why = h.finish_reason
                if h.logprobs: lp = {n: (lp or {}).get(n, []) + v for n, v in h.logprobs.model_dump().items()}
        got = {"id": c.id, "usage": c.usage.model_dump(), "choices": [{"text": text, "logprobs": lp, "finish_reason": why}]}
    elif api == "responses":
        k = dict(input=q, max_output_tokens=40)
        if kind == "tools": k |= dict(tools=[{"type": "function", "name": "f", "parameters": s, "strict": True}], tool_choice="required", parallel_tool_calls=False)
        if kind == "schema": k["text"] = {"format": {"type": "json_schema", "name": "x", "schema": s}}
        text = ""
        for e in o.responses.create(model="m", stream=True, extra_body=more, **k): text += e.delta if e.type.endswith(".delta") else ""
        got = e.response.model_dump(); assert text == "".join(i.get("arguments") or i["content"][0]["text"] for i in got["output"]), "deltas differ"
    else:
        k = dict(messages=m, max_tokens=40) | ({"stop_sequences": stop} if stop else {})
        if kind == "tools": k |= dict(tools=[{"name": "f", "input_schema": s}], tool_choice={"type": "any", "disable_parallel_tool_use": True})
        if kind == "schema": k["output_config"] = {"format": {"type": "json_schema", "schema": s}}
        with a.messages.stream(model="m", extra_body=more, **k) as st: got = st.get_final_message().model_dump()
    return api, kind, s, {n: v for n, v in k.items() if v is not None and n != "stream_options"} | more, got

def gist(api, b):
    u = b["usage"]
    counts = u.get("prompt_tokens") or u["input_tokens"] + (u.get("cache_read_input_tokens") or 0), u.get("completion_tokens", u.get("output_tokens"))
    if api == "completions": return counts, [(c["text"], c["finish_reason"], c["logprobs"]) for c in b["choices"]]
    if api == "chat": return counts, [(c["message"]["content"] or "".join(t["function"]["arguments"] for t in c["message"].get("tool_calls") or ()), c["finish_reason"], c["logprobs"] and c["logprobs"]["content"] or None) for c in b["choices"]]
    if api == "responses": return counts, [("".join(i.get("arguments") or i["content"][0]["text"] for i in b["output"]), b["status"], None)]
    return counts, [("".join(json.dumps(c["input"]) if c["type"] == "tool_use" else c["text"] for c in b["content"]), b["stop_reason"], b["stop_sequence"])]

def scenario(rig):
    rig.boot(gateways=G)
    f = rig.root / "smol"; shutil.copytree(os.environ["MODEL"], f, copy_function=os.link); (f / "chat_template.jinja").write_text(tiny.HERMES)
    plan = rig.root / "p.toml"
    plan.write_text(f'name="m"\nmodel="{f}"\n[llama]\nthreads=1\n[limits]\nqueue_s=60\ncache_rows=16384\n[[rings]]\nname="r"\nstages=[{{host="h1",layers="0-16"}},{{host="h2",layers="17-29"}}]\n')
    rig.run("load", plan)
    t = Transport(["http://" + Cutter(rig, "c" + g, rig.address(g)).address for g in G]); end, done = time.time() + SECS, []
    o = openai.OpenAI(base_url="http://any/v1", api_key="x", max_retries=0, http_client=openai.DefaultHttpxClient(transport=t))
    a = anthropic.Anthropic(base_url="http://any", api_key="x", max_retries=0, http_client=anthropic.DefaultHttpxClient(transport=t))
    def work(w):
        r = random.Random(w)
        while time.time() < end:
            try: done.append(ask(r, o, a))
            except Exception as e: stats[repr(e)[:160]] += 1; time.sleep(1)
    threads = [threading.Thread(target=work, args=(w,)) for w in range(8)]
    for x in threads: x.start()
    for n in ["gw1", "h2", "gw2", "h1", "gw1"]:
        time.sleep(SECS / 6); rig.stop(n, 9); rig.start(n)
    for x in threads: x.join()
    done = list(filter(None, done)); time.sleep(2); print(len(done), stats, flush=True)
    bill = {x["id"]: x for x in books.report(rig, "--by", "request")["requests"]}
    path = {"chat": "/v1/chat/completions"}
    for api in {d[0] for d in done}:
        own = [d for d in done if d[0] == api]; flags = ["--api", api] if api in ("responses", "messages") else []
        out = subprocess.run([RINGSERVE, "reference", f, *flags], input="".join(json.dumps(d[3]) + "\n" for d in own), capture_output=True, text=True)
        if out.returncode: raise Broken(out.stderr + out.stdout[-300:])
        for (_, kind, s, body, got), want in zip(own, map(json.loads, out.stdout.splitlines()), strict=True):
            x, y, b = gist(api, got), gist(api, want), bill.pop(got["id"])
            for text, why, _ in x[1]:
                if kind != "plain" and why in ("stop", "tool_calls", "completed", "end_turn", "tool_use"): jsonschema.validate(json.loads(text), s); stats["valid"] += 1
            if x != y: stats["WRONG"] += 1; print(api, body, str(x)[:700], str(y)[:700], sep="\n")
            if (b["prompt_tokens"], b["completion_tokens"], b["result"]) != (*x[0], "completed"): stats["WRONG"] += 1; print("bill", b, x[0])
    return bool(stats["WRONG"]), f"{len(done)} answers, {dict(stats)}, {len(bill)} other bills"

main(scenario)
