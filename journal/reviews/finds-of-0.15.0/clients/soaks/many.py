import extras, asyncio, collections, os, signal, ssl, sys, time
from rig import *
from openai import AsyncOpenAI, DefaultAsyncHttpxClient
from ringserve.client.transport import AsyncTransport
N=int(os.environ.get("N",800)); HOW=os.environ.get("HOW","KILL")
def scenario(rig):
    ca=extras.Authority(rig); pem=ca.issue("gw")
    rig.boot(gateways=("gw1","gw2"),gateway_options=("--tls-cert",pem,"--tls-key",pem))
    rig.run("load",rig.plan("p",1,settings="batch_ms = 100",extra="[limits]\ntoken_gap_ms=2000\nqueue_s=60"))
    async def go():
        t=AsyncTransport(["https://"+rig.address(g) for g in ("gw1","gw2")],verify=ssl.create_default_context(cafile=ca.path))
        c=AsyncOpenAI(base_url="https://any/v1",api_key="x",max_retries=0,http_client=DefaultAsyncHttpxClient(transport=t))
        begun=set(); gaps=[]; res=collections.Counter()
        async def one(i):
            await asyncio.sleep(i/float(os.environ.get("RATE",80)))
            last=None;gap=0;text=""
            try:
                async for ch in await c.completions.create(model="m",prompt=f"hi {i}",max_tokens=60,stream=True,extra_body={"ignore_eos":True}):
                    begun.add(i); now=time.monotonic(); gap=max(gap,now-(last or now)); last=now; text+=ch.choices[0].text
                res[len(text.split())]+=1
            except Exception as e: res[(i in begun,repr(e)[:80],repr(e.__cause__)[:80])]+=1
            gaps.append(gap)
        async def fault():
            t0=time.monotonic()
            while len(begun)+sum(res.values())<N: await asyncio.sleep(.2)
            print("begun",len(begun),time.monotonic()-t0,time.process_time(),res)
            await asyncio.sleep(3)
            if not CONTROL: rig.processes["gw1"].send_signal(getattr(signal,"SIG"+HOW))
        await asyncio.gather(fault(),*map(one,range(N)))
        gaps.sort(); print(res,gaps[N//2],gaps[-1],time.process_time())
    asyncio.run(go())
    return False,""
main(scenario)
