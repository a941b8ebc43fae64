import extras, tiny, asyncio, aiohttp, collections, os, signal, ssl, sys, time, random, json, re, shutil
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
    ca=extras.Authority(rig); pem=ca.issue("gw"); G=("gw1","gw2")
    rig.boot(gateways=G,gateway_options=("--tls-cert",pem,"--tls-key",pem))
    if REAL:
        f=rig.root/"smol"; shutil.copytree("smol",f); (f/"chat_template.jinja").write_text(T)
        plan=rig.root/"p.toml"; plan.write_text(f'name="m"\nmodel="{f}"\n[llama]\nthreads=1\n[limits]\nqueue_s=60\n[[rings]]\nname="r"\nstages=[{{host="h1",layers="0-14"}},{{host="h2",layers="15-29"}}]\n')
    else:
        f=tiny.model(rig.root/"models"/"a",tiny.random_weights(1,259+len(WORDS)),T,WORDS); plan=tiny.plan(f)
    rig.run("load",plan)
    stats=collections.Counter(); end=time.monotonic()+SECS
    async def go():
        S=aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0,ssl=ssl.create_default_context(cafile=ca.path)),timeout=aiohttp.ClientTimeout(sock_read=60),read_bufsize=1<<22)
        async def stream(r,api,b,h,cuts):
            evs=[];left=[];log=[];copy=r.random()<.6;t0=time.monotonic()
            try:
              while time.monotonic()<t0+200:
                hh=dict(h);bb=dict(b)
                if copy: hh["Ringserve-Copy"]="true"
                if evs:
                    hh["Last-Event-ID"]=evs[-1][0]
                    if c:=" ".join(x for e in evs for x in e[2]): bb["ringserve_copy"]=c
                g=r.choice(G); log.append((g,len(evs),evs and evs[-1][0][-24:]))
                try:
                    resp=await S.post(f"https://{rig.address(g)}"+PATH.get(api,"/v1/"+api),json=bb,headers=hh); left.append(resp)
                    if resp.status!=200:
                        t=await resp.text()
                        if resp.status in(429,503,409): stats[resp.status]+=1; await asyncio.sleep(.5); continue
                        return None,(resp.status,len(evs)>0,t,log)
                    todo=r.choice([1,2,3,7,20,60]) if cuts>0 else 1e9; cuts-=1; id=None;cp=[];data=None
                    async for line in resp.content:
                        line=line.decode(errors="replace")
                        if line.startswith("id: "): id=line[4:-1]
                        elif line.startswith(": copy "): cp.append(line[7:-1])
                        elif line.startswith("data: "): data=line[6:-1]
                        elif line=="\n" and data:
                            if data.startswith(('{"error"','{"type":"error"')):
                                if "stream_resumed" in data or "gateway_stopping" in data: stats["passing"]+=1; break
                                return None,("event",True,data,log)
                            evs.append((id,data,cp));cp=[];todo-=1
                            if END.search(data): return [e[1] for e in evs],log
                            data=None
                            if todo<=0:
                                how=r.choice(["take","take","cut","back"]); stats[how]+=1
                                if how=="cut": resp.close()
                                if how=="back": del evs[r.randrange(len(evs))+1:]
                                break
                    else: return None,("ended",True,"no final event",log)
                except (aiohttp.ClientError,OSError) as e:
                    stats["broken"]+=1; await asyncio.sleep(.2)
              return None,("timeout",True,"",log)
            finally:
                for x in left: x.close()
        async def worker(w):
            i=0
            while time.monotonic()<end:
                i+=1; r=random.Random(f"{os.getpid()}-{w}-{i}"); api,b=make(r)
                h={"Idempotency-Key":f"k{w}-{i}"} if r.random()<.3 else {}
                a,log=await stream(r,api,b,h,r.choice([0,1,3,6]))
                if a:
                    e=json.loads(a[0]); id=e.get("id") or (e.get("response") or e["message"])["id"]
                    c,log2=await stream(r,api,b,h or {"Idempotency-Key":id},0)
                    if c:
                        x,y=fold(api,a),fold(api,c); stats["same" if x==y else "DIFF"]+=1
                        if x!=y and stats["DIFF"]<12: print("DIFF",api,{k:v for k,v in b.items() if k!="logit_bias"},h,log,diff(x,y))
                        continue
                    log=log2
                k=(log[0],log[1],api,re.sub(r"\d+","N",log[2])[:170]); stats[k[:2]]+=1
                if k not in seen: seen.add(k); print("ERR",k,log[3][-3:] if log[1] else "")
        async def chaos():
            r=random.Random()
            while time.monotonic()<end-8:
                await asyncio.sleep(r.uniform(3,7)); n=r.choice([*G,*G,"h1","h2"]); stats["kill"+n[0]]+=1
                await asyncio.to_thread(rig.stop,n,signal.SIGKILL); rig.start(n); ca.issue("gw"); await asyncio.sleep(3 if n in G else 7)
        seen=set()
        await asyncio.gather(chaos(),*map(worker,range(CONC))); await S.close()
    asyncio.run(go()); print(stats)
    for n in (*G,"h1","h2"):
        for l in rig.log(n).splitlines():
            if "Traceback" in l: print(n,l[-900:])
    return False,""
main(scenario)
