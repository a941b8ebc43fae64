"""Random answers of tags, calls and sentences in the three APIs. Checks that streams add up, that log probabilities spell only
what is sent, and that answers can be sent back."""
import collections, json, random, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
import tiny

W = ["Hi", "Ok.", " so ", "<think>", "</think>", "<tool_call>", "</tool_call>", '{"name": "book", "arguments": {}}', "\n\n", "é。", ".<th", "ink>", "Go.<think>\n", "z</think>\nYes"]
ids = [259 + i for i in range(len(W))] + [10, 32, 258, 257, 0xC3, 0xA9]
url = tiny.up(tiny.plan(tiny.model("m", tiny.random_weights(1, 259 + len(W)), tiny.HERMES, W)))
bad, count, end = collections.defaultdict(list), [0], time.time() + 50
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def stream(body, path):
    with opener.open(urllib.request.Request(url + path, json.dumps(body | {"stream": True}).encode())) as reply:
        return [json.loads(line[6:]) for line in reply if line.startswith(b"data: {")]


def one(r):
    asked = [{"role": "user", "content": "q"}]
    body = dict(messages=asked, max_tokens=r.randint(2, 14), seed=r.randrange(1 << 30), temperature=2, logit_bias={str(i): 60 for i in ids})
    raw = tiny.post(url, body | dict(reasoning_format="none", skip_special_tokens=False))[1]["choices"][0]["message"]["content"]
    more = r.choice([{}, {}, {"stop": ["<|sep|>Hi"]}, {"stop": ["Ok.<|sep|>", "so H"]}, {"stop": ["</tool_call>"]}, {"stop_token_ids": [265]}])
    more |= r.choice([{}, {"include_reasoning": False}, {"reasoning_format": "none"}])
    more |= r.choice([{"logprobs": True}, {"tools": [{"type": "function", "function": {"name": "book", "strict": r.random() < 0.3}}]}])
    note = lambda kind, *seen: bad[kind].append((len(raw or ""), ascii((raw, more, *seen))))
    status, whole = tiny.post(url, body | more)
    if status != 200:
        return note("status", whole)
    choice = whole["choices"][0]
    message, parts = choice["message"], [c for e in stream(body | more, "/v1/chat/completions") for c in e["choices"]]
    for key in "content", "reasoning":
        if "".join(p["delta"].get(key) or "" for p in parts) != (message.get(key) or ""):
            note("stream", key, message)
    if parts[-1]["finish_reason"] != choice["finish_reason"]:
        note("finish", choice)
    if "logprobs" in more:
        notes = choice["logprobs"]["content"]
        if notes != [n for p in parts for n in (p.get("logprobs") or {}).get("content") or []]:
            note("notes in stream", message)
        spelled = bytes(b for n in notes for b in n["bytes"]).decode(errors="replace")
        if len(more.keys() & {"include_reasoning", "reasoning_format"}) and spelled != (message["content"] or ""):
            note("notes" + " of broken UTF-8" * ("\ufffd" in raw), spelled, message["content"])
    if (back := tiny.post(url, body | more | dict(messages=[*asked, message, *asked], max_tokens=1)))[0] != 200:
        note("back", back)
    for api, key, out, limit in ("messages", "messages", "content", "max_tokens"), ("responses", "input", "output", "max_output_tokens"):
        other = {k: v for k, v in body.items() if k not in ("messages", "max_tokens")} | {key: asked, limit: 16, "temperature": 1}
        other |= {"thinking": {"type": "adaptive"}} if api == "messages" and r.random() < 0.5 else {}
        status, answer = tiny.post(url, other, f"/v1/{api}")
        if status != 200:
            note(api, answer)
            continue
        said = answer[out] if api == "responses" else [{"role": "assistant", "content": answer[out]}]
        if (back := tiny.post(url, other | {key: [*asked, *said, *asked]}, f"/v1/{api}"))[0] != 200:
            note(api + " back", said, back)
    count[0] += 1


def work(seed):
    r = random.Random(seed)
    while time.time() < end:
        one(r)


list(ThreadPoolExecutor(6).map(work, range(6)))
for kind, found in bad.items():
    print(kind, len(found), *(text for _, text in sorted(found)[:4]), sep="\n  ")
tiny.finish(not bad, f"{count[0]} rounds")
