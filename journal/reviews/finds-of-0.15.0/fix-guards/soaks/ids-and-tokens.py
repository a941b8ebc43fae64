import socket,time,json,threading
import desk
from rig import *
from web import *
from streams import *
def scenario(rig):
    a=desk.start(rig,'t = "sk-t"\n',tokens={"tr":'may = "release", model = "m"'},hosts=("h1","h2","h3"))
    desk.load(rig, desk.plan(rig,"m",1,settings="load_s = 0\nbatch_ms = 5"))
    for path in (b"/metrics",b"/v1/models"):
        s=socket.create_connection(("127.0.0.1",int(a.split(":")[1])));s.settimeout(3)
        threading.Thread(target=s.sendall,args=(b"GET %b HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer sk-t\r\n\r\n"%path*1500,),daemon=True).start()
        d=bytearray()
        try:
            while x:=s.recv(1<<20): d+=x
        except OSError as e: print(e)
        print(path,d.count(b"HTTP/1.1 200"),d.count(b"HTTP/1.1 "))
    held=desk.load(rig, desk.plan(rig,"m",2,settings="load_s = 0\nbatch_ms = 5"),"--hold","0%")
    for h in [{"Ringserve-Generation":str(held),"Idempotency-Key":"k1"}]*2+[{"Idempotency-Key":"k1"}]:
        s,b=desk.ask(rig,"sk-t",h);print(s,b.get("system_fingerprint") or b)
    rig.run("promote","--share","99%");time.sleep(1)
    for ep,body in bodies().items():
      for more in ({},{"stream":True}):
        s,h,t=call(a,"POST",ep,body|more,"sk-t"); 
        globals().setdefault("L",[]).append((ep,body|more,h["x-request-id"] if "x-request-id" in h else h["request-id"],h["ringserve-generation"],t))
    big=bodies("w "*9000)["/v1/completions"]|{"n":2}
    s,h,t=call(a,"POST","/v1/completions",big,"sk-t");print(s);L.append(("/v1/completions",big,h["x-request-id"],h.get("ringserve-generation"),t))
    rig.run("promote","--share","0%");time.sleep(1)
    for ep,body,i,g,t in L:
        s,h,t2=call(a,"POST",ep,body,"sk-t",{"Idempotency-Key":i});print(ep,g,s,t==t2)
    rig.run("abort")
    rig.run("load",desk.plan(rig,"b",3),"--replace")
    for b in ({},{"generation":1},{"generation":2}): print(desk.control(rig,"tr","rollback",b))
    print(desk.control(rig,"tr","load",{"weights":str(rig.root/"models/v1")}))
    print(rig.run("status",check=False).stdout[:600]); print([l[:300] for l in rig.log("gw1").splitlines() if "rror" in l][:5])
    return False,""
main(scenario)
