"""The official Python clients. Prints a line for each request, until the file `stop` exists."""
import json, os, random, sys, threading, time, warnings
import anthropic, openai
from ringserve.client.transport import Transport
routes, each = json.loads(sys.argv[1]), int(sys.argv[2])
warnings.simplefilter("ignore")
lock = threading.Lock()
def work(name, urls, resumes, w):
    made = {}
    for sdk, cls, path in (openai, openai.OpenAI, "/v1"), (anthropic, anthropic.Anthropic, ""):
        more = {"http_client": sdk.DefaultHttpxClient(transport=transports[name])} if resumes else {}
        made[sdk] = cls(base_url=urls[0] + path, api_key=f"sk-py-{name}", max_retries=0, **more)
    o, a, r, i = made[openai], made[anthropic], random.Random(), 0
    while not os.path.exists("stop"):
        i += 1; q, n = f"py {name} {w} {i} " + "shared words " * r.choice([0, 0, 30]), r.choice(json.loads(os.environ.get("TOKENS", "[1, 5, 40, 150, 400]")))
        x = dict(tenant=f"py-{name}", api=r.choice(["chat", "completions", "responses", "messages"]), mode=r.choice(["whole", "stream", "stream", "helper"]),
                 prompt=q, n=n, key=r.random() < .5, text="", t0=time.time(), flex=n == 1)
        k = dict(model="m", extra_headers={"Idempotency-Key": f"{w}-{i}"} if x["key"] else {}, extra_body={"service_tier": "flex"} if x["flex"] and x["api"] != "messages" else {})
        m, api, mode = [{"role": "user", "content": q}], x["api"], x["mode"]
        try:
            if api in ("chat", "completions"):
                f, k = (o.chat.completions, k | {"messages": m}) if api == "chat" else (o.completions, k | {"prompt": q})
                if mode == "helper" and api == "chat":
                    with f.stream(max_tokens=n, stream_options={"include_usage": True}, **k) as s:
                        for e in s:
                            if e.type == "chunk": x["id"] = e.chunk.id
                            if e.type == "content.delta": x["text"] += e.delta
                        c = s.current_completion_snapshot
                elif mode == "whole":
                    c = f.create(max_tokens=n, **k); x["text"] = c.choices[0].message.content if api == "chat" else c.choices[0].text
                else:
                    for c in f.create(max_tokens=n, stream=True, stream_options={"include_usage": True}, **k):
                        x["id"] = c.id
                        for h in c.choices: x["text"] += (h.delta.content or "") if api == "chat" else h.text
                x["id"] = c.id; x["usage"] = c.usage and [c.usage.prompt_tokens, c.usage.completion_tokens]
            elif api == "responses":
                k |= dict(input=q, max_output_tokens=n)
                if mode == "whole": c = o.responses.create(**k); x["text"] = c.output_text
                else:
                    with (o.responses.stream(**k) if mode == "helper" else o.responses.create(stream=True, **k)) as s:
                        for e in s:
                            if hasattr(e, "response"): c = e.response; x["id"] = c.id
                            if e.type == "response.output_text.delta": x["text"] += e.delta
                            if e.type == "error": x["error_event"] = e.model_dump_json()
                x["id"] = c.id; x["usage"] = c.usage and [c.usage.input_tokens, c.usage.output_tokens]
            else:
                k |= dict(messages=m, max_tokens=n)
                if mode == "whole": c = a.messages.create(**k); x["text"] = c.content[0].text
                else:
                    with a.messages.stream(**k) as s:
                        for e in s:
                            if e.type == "message_start": x["id"] = e.message.id
                            if e.type == "text": x["text"] += e.text
                        c = s.get_final_message()
                x["id"] = c.id; x["usage"] = [c.usage.input_tokens + (c.usage.cache_read_input_tokens or 0), c.usage.output_tokens]
        except Exception as e:
            x["error"] = f"{type(e).__name__} {e} {e.__cause__ or ''}"[:200]
        with lock: print(json.dumps(x | {"t1": time.time()}), flush=True)
        if "error" in x: time.sleep(1)
transports = {name: Transport(urls) for name, (urls, resumes) in routes.items() if resumes}
threads = [threading.Thread(target=work, args=(name, *route, w)) for name, route in routes.items() for w in range(each)]
for t in threads: t.start()
for t in threads: t.join()
