#!/usr/bin/env python3
"""Token ids and log probabilities: whole, streamed, and resumed from every event, with each client's headers."""
import collections, json, random, sys, time
import books, tiny
from rig import *
r = random.Random(int(sys.argv[1]))
PIECES = ["<think>", "six", " twicé", "</think>", "<answer>", "12", "</", "answer>", " Done.", "<tool_call>", '\n{"name": "f", ', '"arguments": {"a": 1}}\n', "</tool_call>"]
def events(rig, path, body, headers):
    c = books.send(rig.addresses["gw1"], body, headers, path); resp = c.getresponse(); raw = resp.read(); c.close()
    if resp.status != 200: return resp.status, raw
    out = []
    for block in raw.decode().split("\n\n"):
        ls = block.split("\n"); data = "\n".join(l[5:].removeprefix(" ") for l in ls if l.startswith("data"))
        ids = [l[3:].strip() for l in ls if l.startswith("id:")]
        if data: out.append((ids[-1] if ids else None, data if data.startswith("[DONE]") else json.loads(data)))
    return 200, out
def lps(c):
    l = c.get("logprobs") or {}
    return [(e["token"], e["logprob"]) for e in l.get("content") or []] if "tokens" not in l else list(zip(l["tokens"], l["token_logprobs"], l["text_offset"]))
def gather(evs):
    got = collections.defaultdict(lambda: [[], [], "", "", ""])
    for _, e in evs:
        for c in e.get("choices", []) if isinstance(e, dict) else []:
            g, d = got[c["index"]], c.get("delta") or c.get("message") or {}
            g[0] += c.get("token_ids") or []; g[1] += lps(c); g[2] += c.get("text") or d.get("content") or ""; g[3] += d.get("reasoning") or ""
            g[4] += "".join(t["function"].get("arguments", "") for t in d.get("tool_calls") or [])
    return dict(got)
def scenario(rig):
    rig.boot()
    rig.run("load", tiny.plan(tiny.scripted(rig.root / "s", PIECES, tiny.HERMES), "s"))
    rig.run("load", tiny.plan(tiny.model(rig.root / "m", tiny.random_weights(1))), "--beside")
    rig.answer(); bad, n, end = collections.Counter(), collections.Counter(), time.time() + int(sys.argv[2])
    def fail(kind, *more):
        bad[kind] += 1
        if bad[kind] <= 2: print(kind, body, h, *(str(m)[:700] for m in more), sep="\n  ", flush=True)
    while time.time() < end:
        chat, p = r.random() < .6, lambda x: r.random() < x
        body = {"model": r.choice("sm"), "seed": r.randrange(999), "max_tokens": r.choice([1, 3, 7, 12, 20]), "temperature": r.choice([0, 1, 4]), "return_token_ids": p(.85)}
        if chat:
            body |= {"messages": [{"role": "user", "content": "x"}], "logprobs": p(.85)}
            if p(.4): body["include_reasoning"] = False
            if p(.2): body["thinking_token_budget"] = r.randrange(3)
            if p(.3): body["tools"] = [{"type": "function", "function": {"name": "f", "parameters": {"type": "object"}}}]
        else:
            body |= {"prompt": r.choice(["é\n", ["a\n", "bc\n"]]), "logprobs": r.randrange(3), "echo": p(.4)}
            if body["echo"] and p(.2): body["max_tokens"] = 0
        if p(.4): body["stop"] = r.choice([["</answer>"], ["2</ax"], ["ix t"], ["e", "ab"], ["<|im_end|>"], ["<think>"]])
        if p(.3): body["n"] = 2
        if p(.2): body["ignore_eos"] = True
        if p(.2): body["skip_special_tokens"] = False
        path = "/v1/chat/completions" if chat else "/v1/completions"
        h = r.choice([{}, {"x-stainless-lang": "js"}, *({"x-stainless-lang": l, "x-stainless-helper-method": "stream"} for l in ("js", "python"))])
        status, whole = post(rig.addresses["gw1"], body, path=path); n[status] += 1
        if status != 200: n[whole["error"]["message"][:60]] += 1; continue
        want = gather([(0, whole)])
        if body["return_token_ids"] and body["logprobs"] is not False:
            for c in whole["choices"]:
                if len(lps(c)) != len(c["token_ids"]) + (len(c["prompt_token_ids"]) if body.get("echo") else 0): fail("pairs", c)
        body |= {"stream": True, "stream_options": {"include_usage": p(.5)}}
        try: status, evs = events(rig, path, body, h)
        except ValueError as e: fail("unparsable", e.doc); continue
        if gather(evs) != want: fail("stream", gather(evs), want)
        for at in r.sample(range(len(evs) - 1), min(4, len(evs) - 1)):
            status, rest = events(rig, path, body, h | {"Last-Event-ID": evs[at][0]}); n["resumes"] += 1
            if status != 200: fail("refused", rest)
            elif gather(evs[:at + 1] + rest) != want: fail("resume", at, gather(evs[:at + 1] + rest), want)
    return bool(bad), f"{dict(bad)} in {dict(n)}"
main(scenario)
