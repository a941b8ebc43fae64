import time,signal,os
from rig import *
from web import *
def scenario(rig):
    L='a = {{ key = "sk-a", tokens_per_minute = {} }}\n'
    serve(rig,L.format(100),gateways=("gw1","gw2"))
    def ask(g,p="Hi"): return call(rig.addresses[g],"POST","/v1/completions",{"prompt":p,"max_tokens":1},"sk-a")[0]
    def both(w): time.sleep(3.5); print(w,ask("gw1"),ask("gw2"))
    ask("gw1"," w"*2000); both("owing: 429")
    rig.processes["loader"].send_signal(signal.SIGSTOP)
    write_keys(rig,L.format(1000000)); both("raised, loader paused: 200")
    rig.processes["loader"].send_signal(signal.SIGCONT); both("loader back: 200")
    write_keys(rig,L.format(100)); both("lowered after paying: 200")
    ask("gw1"," x"*2000); both("owing: 429")
    rig.stop("loader",9); write_keys(rig,L.format(1000000)); rig.start("loader"); both("raised, new loader: 200")
    time.sleep(2);write_keys(rig,L.format(100)); both("lowered: 200")
    ask("gw1"," y"*2000); both("owing: 429")
    write_keys(rig,'a = "sk-a"\n'); both("no limit: 200")
    write_keys(rig,L.format(100)); both("limit again: 429?")
    return False,""
main(scenario)
