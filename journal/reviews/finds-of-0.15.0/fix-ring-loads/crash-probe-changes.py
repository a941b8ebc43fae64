import sys
from concurrent.futures import ThreadPoolExecutor
from poison import *
from rig import main
from scene import tell
def scenario(rig):
    mode=sys.argv[1]
    path=boot(rig, {"east":["h1","h2"]}, ["h3"] if mode=="standby" else [], hosts=("h1","h2","h3"))
    o=Others(rig); time.sleep(3)
    cached=lambda: post(rig.addresses["gw1"],dict(model="m",prompt=[4]*900,max_tokens=1))[1].get("usage")
    cached(); t=time.monotonic()
    if mode=="standby":
        for i in range(3):
            print(ask(rig,prompt=[i,666],max_tokens=2), crashes(rig), time.monotonic()-t); time.sleep(1)
            print(cached(), rig.run("history").stdout.split("DETAIL")[1],flush=True)
    else:
        with ThreadPoolExecutor() as p:
            f=p.submit(ask,rig,100,prompt=[5]*2300,max_tokens=900); g=p.submit(ask,rig,100,prompt=[5]*100,max_tokens=1500); time.sleep(1)
            tell(rig,*(["replace","h1","--with","h3"] if mode=="move" else ["load",path,"--force"]))
            print(str(f.result())[:100],str(g.result())[:60],crashes(rig),time.monotonic()-t)
            print("innocent right:", g.result()==ask(rig,100,prompt=[5]*100,max_tokens=1500))
    print(dict(o.seen)); o.going=False
    return False,""
main(scenario)
