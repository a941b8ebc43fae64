import sys
from concurrent.futures import ThreadPoolExecutor
from poison import *
from rig import main
def scenario(rig):
    mode=sys.argv[1]
    path=boot(rig, {"east":["h1","h2"],"west":["h3","h4"]} if mode=="two" else {"east":["h1","h2"]}, ["h3"] if mode=="standby" else [])
    o=Others(rig)
    cases=dict(last=[dict(prompt=[1,666,2])], first=[dict(prompt=[1,667,2])], decode=[dict(prompt=[5]*2990,max_tokens=40)], flex=[dict(prompt=[1,666,4],service_tier="flex")],
      lend=[dict(prompt=[7]*2000+[666]),dict(prompt=[7]*2000+[9]),dict(prompt=[7]*2000+[10])], three=[dict(prompt=[k,666]) for k in range(3)], list=[dict(prompt=[[1,2],[3,666]],n=2)], long=[dict(prompt=[8]*9000)])
    for name,bs in cases.items():
        c,t=crashes(rig),time.monotonic(); o.seen.clear()
        with ThreadPoolExecutor() as p: got=list(p.map(lambda b: ask(rig,45,**{"max_tokens":2,**b}),bs))
        s=time.monotonic()-t; time.sleep(3)
        print(mode,name,f"{s:.0f}s crashes",crashes(rig)-c,got,dict(o.seen),flush=True)
    o.going=False
    print(rig.run("history").stdout[-900:])
    for n in rig.commands:
        if "Traceback" in (x:=rig.log(n)): print(n,x[x.index("Traceback"):][:1500])
    return False,""
main(scenario)
