import extras, asyncio, collections, os, signal, ssl, sys, time, random, json, subprocess, re, warnings
from rig import *
from openai import AsyncOpenAI, DefaultAsyncHttpxClient
import anthropic
from ringserve.client.transport import AsyncTransport
SECS=int(os.environ.get("SECS",240)); R=random.Random(int(os.environ.get("SEED",1))); FAULTS=os.environ.get("FAULTS","1")=="1"
def scenario(rig):
    ca=extras.Authority(rig); pem=ca.issue("gw"); G=("gw1","gw2"); H=("h1","h2","h3","h4")
    rel={n:extras.Relay(rig,"r"+n,rig.address(n),float(os.environ.get("D",.06))) for n in ("loader",*H,*G)}
    (rig.root/"keys.toml").write_text('t = "sk-0123456789abcdefghij"\n')
    rig.run("init","--loaders",rel["loader"].address,"--state-dir",rig.state("loader"))
    rig.node("loader","loader","--advertise",rel["loader"].address)
    for h in H: rig.node("agent",h,"--advertise",rel[h].address)
    for g in G: rig.node("gateway",g,"--tls-cert",pem,"--tls-key",pem,"--api-keys",rig.root/"keys.toml","--grace-s","20")
    rig.joined(6)
    def plan(s):
        p=rig.plan("p",s,settings="batch_ms=1"); p.write_text(p.read_text()+'[[rings]]\nname="west"\nstages=[{host="h3",layers="0-3"},{host="h4",layers="4-7"}]\n'); return p
    t=time.time(); rig.run("load",plan(1),"--label","1"); print("first load",time.time()-t)
    recs=[]; errs=collections.Counter(); floors=[(0,1)]; T0=time.time(); end=T0+SECS
    def ops():
        seed=1
        def run(*a):
            t=time.time(); d=rig.run(*a,"--json",check=False,timeout=300); print(f"{t-T0:.0f}",a[0],*a[2:],d.returncode,f"{time.time()-t:.0f}s",d.stderr[-300:] if d.returncode else "")
            return d.returncode==0 and json.loads(d.stdout).get("generation")
        while time.time()<end-25:
            time.sleep(R.uniform(2,6)); k=R.choice(["load","canary","canary","rollback"]); seed+=1; g=None
            if k=="load": g=run("load",plan(seed),"--label",seed)
            elif k=="rollback": g=run("rollback")
            elif run("load",plan(seed),"--label",seed,"--hold","50%"):
                time.sleep(8)
                if R.random()<.5: g=run("promote")
                else: run("abort")
            if g: floors.append((time.time(),g))
    def faults():
        while FAULTS and time.time()<end-20:
            time.sleep(R.uniform(4,9)); k=R.choice(["kill","kill","term","pause","cut","cut","delay"]); n=R.choice([*G,*G,*G,*H,"loader"]); print(f"{time.time()-T0:.0f}","  fault",k,n)
            if k in("kill","term"): rig.stop(n,signal.SIGKILL if k=="kill" else signal.SIGTERM,60); rig.start(n); time.sleep(4)
            elif k=="pause": p=rig.processes[n]; p.send_signal(signal.SIGSTOP); time.sleep(R.choice([1,4,12])); p.send_signal(signal.SIGCONT)
            elif k=="cut": rel[n].cut()
            else: rel[n].delay_s=R.choice([.01,.06,.15])
    async def go():
        tr=lambda:AsyncTransport(["https://"+rel[g].address for g in G],verify=ssl.create_default_context(cafile=ca.path))
        c=AsyncOpenAI(base_url="https://any/v1",api_key="sk-0123456789abcdefghij",max_retries=0,http_client=DefaultAsyncHttpxClient(transport=tr()))
        async def send(b,key,stream):
            t=time.time(); text=""; ids=set()
            try:
                raw=await c.chat.completions.with_raw_response.create(model="m",extra_body=b,messages=b["messages"],stream=stream,extra_headers={"Idempotency-Key":key} if key else {},**({"stream_options":{"include_usage":True}} if stream else {}))
                r=raw.parse()
                if stream:
                    async for e in r:
                        ids.add((e.id,e.system_fingerprint)); u=e.usage
                        text+="".join(x.delta.content or "" for x in e.choices)
                else: ids.add((r.id,r.system_fingerprint)); text=r.choices[0].message.content; u=r.usage
                assert len(ids)==1,ids
                (id,g),=ids; recs.append(dict(b=b,key=key,t=t,id=id,g=int(g[11:]),label=raw.headers.get("ringserve-label"),text=text,u=(u.prompt_tokens,u.completion_tokens),stream=stream))
            except Exception as e:
                k=(bool(text),bool(key),"service_tier" in b,re.sub(r"\d+","N",repr(e))[:150]); errs[k]+=1
                if errs[k]==1: print(f"{time.time()-T0:.0f} ERR began {t-T0:.0f}",k)
                await asyncio.sleep(1)
        async def worker(w):
            i=0
            while time.time()<end:
                i+=1; b=dict(messages=[{"role":"user","content":f"q {w} {i} "+"x "*R.randrange(10)}],max_tokens=R.choice([1,3,15,40]),ignore_eos=True,seed=i)
                if R.random()<.3: b["service_tier"]="flex"
                key=R.random()<.5 and f"k{w}-{i}"
                await asyncio.gather(*(send(b,key,R.random()<.7) for _ in range(R.choice([1,2,3]) if key else 1)))
        await asyncio.gather(asyncio.to_thread(ops),asyncio.to_thread(faults),*map(worker,range(24)))
    asyncio.run(go())
    bad=collections.Counter(); by=collections.defaultdict(list); lab={r["g"]:r["label"] for r in recs if r["label"]}
    for r in recs: by[lab[r["g"]]].append(r)
    for l,rs in by.items():
        out=subprocess.run([rig.exe,"reference",rig.root/"models"/f"v{l}"],input="\n".join(json.dumps(r["b"]) for r in rs),text=True,capture_output=True).stdout.splitlines()
        for r,o in zip(rs,out,strict=True):
            if json.loads(o)["choices"][0]["message"]["content"]!=r["text"]: bad["text"]+=1; print("TEXT",r)
    keys=collections.defaultdict(set)
    for r in recs:
        if r["key"]: keys[r["key"]].add((r["id"],r["text"]))
        if r["g"]<max(g for t,g in floors if t<r["t"]): bad["old"]+=1; print("OLD",r,floors)
    for k,v in keys.items():
        if len(v)>1: bad["key"]+=1; print("KEY",k,v)
    time.sleep(8); u=rig.run("usage","--by","request","--json",check=False); open("usage.json","w").write(u.stdout); json.dump(recs,open("recs.json","w"))
    print(len(recs),bad,u.stdout[:900],u.stderr[-300:]); [print(v,k) for k,v in errs.items()]
    for n in (*G,*H,"loader"):
        for l in rig.log(n).splitlines():
            if "Traceback" in l: print(n,l[-900:])
    return False,""
main(scenario)
