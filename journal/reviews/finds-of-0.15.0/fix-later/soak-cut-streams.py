"""Cuts running streams of a tiny Llama, resumes them with no copy at gateways of both releases, and compares each with an uncut resend and with its bill.

With --old-agents the hosts and the loader run 0.14.0.
"""
import tiny, asyncio, aiohttp, collections, os, sys, time, random, json, re
from rig import *
SECS=int(os.environ.get("SECS",120)); REAL=os.environ.get("REAL"); CONC=int(os.environ.get("CONC",30))
T=tiny.HERMES.replace("<|im_start|>assistant\n{% endif %}","<|im_start|>assistant\n{% if enable_thinking is defined and not enable_thinking %}<think>\n\n</think>\n\n{% elif enable_thinking %}<think>\n{% endif %}{% endif %}")
WORDS=["<tool_call>","</tool_call>",'<tool_call>\n{"name": "f", "arguments": {"a": "','"}}\n</tool_call>',"<think>","</think>"," the","ab","abab","\n\n","é","  ",'{"','":',"STOP","ST","OP"," a"]
SCH=[{"type":"object","properties":{"a":{"type":"string","minLength":20,"maxLength":60},"b":{"type":"array","items":{"type":"integer"},"minItems":4,"maxItems":9}},"required":["a","b"],"additionalProperties":False},
 {"type":"object","properties":{"a":{"type":"string","maxLength":90}},"required":["a"],"additionalProperties":False}]
def make(r):
    api=r.choice(["chat","chat","completions","responses","messages"]); p=lambda x:r.random()<x
    q=r.choice(["Tell me a story about 猫 and 🐕.","List colours in Chinese.","Call f with a poem.","Write emoji"])+str(r.randrange(5)); n=r.choice([8,30,60] if REAL else [5,60,200,400])
    b={"model":"m","stream":True,"temperature":r.choice([.8,1,1.5] if REAL else [1,2])}; s=r.choice(SCH)
    if p(.4): b["seed"]=r.randrange(99)
    if not REAL: b["logit_bias"]={str(259+i):r.choice([0,2,3]) for i in range(len(WORDS))}|{"257":-3}
    if p(.3): b["frequency_penalty"]=.4
    if p(.2): b["repetition_penalty"]=1.3
    if p(.2) and api!="messages": b["service_tier"]="flex"
    stop=r.sample(["ababab","STOPST"," the the","\n\n\n","éé"," a cat","end of","ST a"],3) if p(.5) else None
    m=[{"role":"user","content":q}]; tools=p(.45); schema=p(.3); think=p(.35)
    if api in("chat","completions"):
        b["max_tokens"]=n
        if stop: b["stop"]=stop
        if p(.4): b["n"]=r.choice([2,3])
        if p(.3): b["return_token_ids"]=True
        if p(.15): b["skip_special_tokens"]=False
        if p(.7): b["stream_options"]={"include_usage":True,"continuous_usage_stats":p(.3)}
        if schema: b["response_format"]={"type":"json_schema","json_schema":{"name":"x","schema":s}}
        elif p(.2) and not tools: b["min_tokens"]=4
    if api=="completions":
        b["prompt"]=[q,q+" é"] if p(.3) else q
        if p(.3): b["echo"]=True
        if p(.2): b["logprobs"]=2
    elif api=="chat":
        b["messages"]=m
        if p(.2): b|={"logprobs":True,"top_logprobs":2}
        if tools: b|={"tools":[{"type":"function","function":{"name":"f","parameters":s,"strict":p(.4)}}],"tool_choice":r.choice(["auto","required"]),"parallel_tool_calls":p(.7)}
        if think:
            b["reasoning_effort"]="high"
            if p(.5): b["thinking_token_budget"]=r.randrange(2,30)
            if p(.3): b["include_reasoning"]=False
    elif api=="responses":
        b|={"input":m,"max_output_tokens":n}
        if tools: b|={"tools":[{"type":"function","name":"f","parameters":s,"strict":p(.4)}],"tool_choice":r.choice(["auto","required"])}
        if schema: b["text"]={"format":{"type":"json_schema","name":"x","schema":s}}
        if think: b["reasoning"]={"effort":"high"}
    else:
        b|={"messages":m,"max_tokens":n,"temperature":1}
        if stop: b["stop_sequences"]=stop
        if tools: b|={"tools":[{"name":"f","input_schema":s}],"tool_choice":{"type":r.choice(["auto","any"])}}
        if schema: b["output_config"]={"format":{"type":"json_schema","schema":s}}
        if think: b["thinking"]={"type":"enabled","budget_tokens":r.randrange(2,30)}
    return api,b
PATH={"chat":"/v1/chat/completions"}
def merge(a,b,key=None):
    if b is None: return a
    if isinstance(b,dict):
        a=dict(a or {})
        for k,v in b.items(): a[k]=merge(a.get(k),v,k)
        return a
    if key=="tool_calls":
        a=dict(a or {})
        for c in b: a[c["index"]]=merge(a.get(c["index"]),c)
        return a
    if key=="index" or a is None: return b
    return a+b if isinstance(b,(str,list)) else b
def fold(api,evs):
    if api in("chat","completions"):
        out={"heads":set()}
        for e in evs:
            if e=="[DONE]": out["done"]=out.get("done",0)+1; continue
            e=json.loads(e)
            out["heads"].add(json.dumps({k:v for k,v in e.items() if k not in("choices","usage","prompt_token_ids")},sort_keys=True))
            out["p"]=merge(out.get("p"),e.get("prompt_token_ids"))
            if e.get("usage"): out["usage"]=e["usage"]
            for c in e["choices"]: out[c["index"]]=merge(out.get(c["index"]),c)
        return out
    out=[]
    for i,e in enumerate(map(json.loads,evs)):
        if e.pop("sequence_number",i)!=i: out.append("BADSEQ")
        if e["type"].endswith("delta") and e["type"]!="message_delta" and out and out[-1]["type"]==e["type"] and (isinstance(e["delta"],str) or e["delta"]["type"]==out[-1]["delta"]["type"]):
            if isinstance(e["delta"],str): out[-1]["delta"]+=e["delta"]
            else: out[-1]["delta"]=merge(out[-1]["delta"],{k:v for k,v in e["delta"].items() if k!="type"})
        else: out.append(e)
    return out
def diff(a,b,p=""):
    if type(a)==type(b)==dict:
        for k in {*a,*b}:
            if a.get(k)!=b.get(k): return diff(a.get(k),b.get(k),f"{p}.{k}")
    if type(a)==type(b)==list:
        for i,(x,y) in enumerate(zip(a,b)):
            if x!=y: return diff(x,y,f"{p}[{i}]")
    return f"{p}: {a!r:.400} != {b!r:.400}"
END=re.compile(r'^\[DONE\]$|^\{"type":"(message_stop|response\.(completed|incomplete))"')
def scenario(rig):
    (keys := rig.root/"keys.toml").write_text('a = { key = "sk-test-key-of-tenant-a" }\nb = { key = "sk-test-key-of-tenant-b" }\n')
    if "--old-agents" in sys.argv: rig.exe = OLD
    rig.boot(gateways=()); own = rig.exe
    for name, rig.exe in ("new", RINGSERVE), ("old", OLD): rig.node("gateway", name, "--api-keys", keys)
    rig.exe = own; rig.joined(4)
    rig.run("load", tiny.plan(tiny.model(rig.root/"models"/"a", tiny.random_weights(1, 259+len(WORDS)), T, WORDS)))
    stats = collections.Counter(); end = time.monotonic()+SECS; done = {}
    def note(k, *a):
        stats[k] += 1
        if stats[k] < 2: print(k, *a)
    async def go():
        S = aiohttp.ClientSession(read_bufsize=1<<22, connector=aiohttp.TCPConnector(force_close=True))
        async def get(g, api, b, h, most=10**9, wait=0):
            evs = []
            async with S.post(f"http://{rig.address(g)}"+PATH.get(api, "/v1/"+api), json=b, headers={"Authorization": "Bearer sk-test-key-of-tenant-a"} | h) as x:
                if x.status != 200: return f"{x.status} " + await x.text()
                while len(evs) < most and (e := (await x.content.readuntil(b"\n\n")).decode()):
                    if "data: " not in e: continue
                    if not (i := re.search("(?:^|\n)id: (.*)", e)): return e
                    evs.append((i[1], re.search("(?:^|\n)data: (.*)", e)[1]))
                await asyncio.sleep(wait); x.close()
            return evs
        def summed(api, evs):
            text = json.dumps(fold(api, [e[1] for e in evs]), default=sorted)
            return json.loads(text)
        async def worker(w):
            i = 0
            while time.monotonic() < end:
                i += 1; r = random.Random(f"{w}-{i}-{os.environ.get('SEED')}"); api, b = make(r); b["logit_bias"]["257"] = -8
                for k in "max_tokens", "max_output_tokens":
                    if k in b: b[k] = r.choice([40, 90, 200])
                pool = ["new"] if b.get("return_token_ids") else ["new", "new", "new", "old"]
                h = {"Idempotency-Key": f"{w}-{i}"} if r.random() < .5 else {}; evs, path = [], []; shown = {k: v for k, v in b.items() if k != "logit_bias"}
                for step in range(n := r.choice([2, 3, 5, 12])):
                    path.append(g := r.choice(pool)); last = {"Last-Event-ID": evs[-1][0]} if evs else {}
                    if evs and r.random() < .1:
                        other = await get(g, api, b, h | last | {"Authorization": "Bearer sk-test-key-of-tenant-b"})
                        note(("other tenant", other[:3]) if isinstance(other, str) else ("WRONG", "other tenant"))
                        other = await get(g, api, b | {"temperature": .31}, h | last)
                        note(("other body", other[:3]) if isinstance(other, str) else ("WRONG", "other body"))
                    more = await get(g, api, b, h | last, *(() if step == n-1 else (r.choice([1, 2, 3, 8, 20]), r.choice([0, 0, .05, .3]))))
                    if isinstance(more, str): note(("refused", bool(evs), g, more[:170]), api, shown); evs = []; break
                    evs += more; stats["resumes"] += bool(last)
                    if END.match(evs[-1][1]): break
                    await asyncio.sleep(r.choice([0, .05, .3]))
                if not evs: continue
                e = json.loads(evs[0][1]); name = e.get("id") or (e.get("response") or e["message"])["id"]
                c = await get("new", api, b, {"Idempotency-Key": name} | h)
                if isinstance(c, str): note(("resend refused", c[:140]), api, shown); continue
                x, y = summed(api, evs), summed(api, c); stats["answers"] += 1
                if x != y: note(("WRONG", "old" in path, api, re.sub(r"\d+", "", diff(x, y).split(":")[0])), path, shown, diff(x, y))
                if api in ("chat", "completions") and y.get("usage"): done[name] = y["usage"], b.get("n", 1) * (len(b["prompt"]) if isinstance(b.get("prompt"), list) else 1), shown, path
        await asyncio.gather(*map(worker, range(CONC))); await S.close()
    asyncio.run(go()); time.sleep(2)
    lines = rig.json("usage", "--require-complete", "--by", "request")["requests"]; print(lines[0])
    for line in lines:
        if not (found := next((done[v] for v in line.values() if isinstance(v, str) and v in done), None)): continue
        u, n, shown, path = found; stats["bills"] += 1
        if (u["prompt_tokens"], u["completion_tokens"]) != (line["prompt_tokens"], line["completion_tokens"]): note(("WRONG", "bill"), line, found)
        rows = line["prompt_tokens"] - line["cached_tokens"] + line["completion_tokens"] - n
        if n == 1 and line["rows"] != rows * 2 and line["rows"] != rows: note(("WRONG", "rows"), line, found)
    for k, v in stats.items(): print(v, k)
    print("tracebacks in", [n for n in rig.processes if "Traceback" in rig.log(n)])
    return any(k[0] == "WRONG" for k in stats), f"{stats['resumes']} resumes"
main(scenario)
