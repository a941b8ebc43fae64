"""Takes a stream from a gateway of one release, resumes it at the other's after many of its events, and compares the sums."""
import extras, tiny, asyncio, aiohttp, collections, os, sys, time, random, json, re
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
    rig.boot(gateways=("new",)); rig.exe = OLD; rig.node("gateway", "old"); rig.exe = RINGSERVE; rig.joined(4)
    rig.run("load", tiny.plan(tiny.model(rig.root/"models"/"a", tiny.random_weights(1, 259+len(WORDS)), T, WORDS)))
    stats = collections.Counter(); end = time.monotonic()+SECS
    def note(k, *a):
        stats[k] += 1
        if stats[k] < 2: print(k, *a)
    async def go():
        S = aiohttp.ClientSession(read_bufsize=1<<22)
        async def get(g, api, b, h):
            async with S.post(f"http://{rig.address(g)}"+PATH.get(api, "/v1/"+api), json=b, headers=h) as x:
                t = await x.text()
            if x.status != 200: return t
            return [(re.search("(?:^|\n)id: (.*)", e)[1], re.search("(?:^|\n)data: (.*)", e)[1]) for e in t.split("\n\n") if "data: " in e]
        def summed(api, evs):
            x = fold(api, [e[1] for e in evs])
            return json.loads(json.dumps(x, default=sorted))
        async def worker(w):
            i = 0
            while time.monotonic() < end:
                i += 1; r = random.Random(f"{w}-{i}"); api, b = make(r)
                for k in "max_tokens", "max_output_tokens":
                    if k in b: b[k] = min(b[k], r.choice([12, 40, 90]))
                lang = r.choice(["", "python", "js"]) if api == "chat" else ""
                h = {"Ringserve-Copy": "true"} | ({"x-stainless-helper-method": "stream", "x-stainless-lang": lang} if lang else {})
                if r.random() < .5: h["Idempotency-Key"] = f"{w}-{i}"
                A, B = r.choice([("old", "new"), ("new", "old"), ("new", "new")]); shown = {k: v for k, v in b.items() if k != "logit_bias"}
                a = await get(A, api, b, h)
                if isinstance(a, str): stats["refused"] += 1; continue
                e = json.loads(a[0][1]); name = e.get("id") or (e.get("response") or e["message"])["id"]
                c = await get(B, api, b, {"Idempotency-Key": name} | h)
                if isinstance(c, str): note(("resend refused", A, B, c[:140]), api, shown); continue
                x, y = summed(api, a), summed(api, c)
                if x != y: note(("releases differ", A == B, api, lang, re.sub(r"\d+", "", diff(x, y).split(":")[0])), A, shown, diff(x, y))
                for k in {1, 2, len(a)-1, len(a)-2, len(a)-3, r.randrange(len(a))}:
                    if not 0 < k < len(a): continue
                    rest = await get(B, api, b, h | {"Last-Event-ID": a[k-1][0]})
                    if isinstance(rest, str): note(("resume refused", A, B, rest[:140]), api, shown); continue
                    z = summed(api, a[:k]+rest); stats["resumes"] += 1
                    if z not in (x, y): note(("WRONG", A, B, api, lang, re.sub(r"\d+", "", diff(x, z).split(":")[0])), k, len(a), a[k-1][0][-16:], shown, diff(x, z))
        await asyncio.gather(*map(worker, range(CONC))); await S.close()
    asyncio.run(go())
    for k, v in stats.items(): print(v, k)
    return any(k[0] == "WRONG" for k in stats), f"{stats['resumes']} resumes"
main(scenario)
