"""Of three gateways one is down, and a long unstreamed request happens to try it first. When the gateway that took the
request dies over 30 s later, the transport gives up at once, without trying the third, which is healthy.

--control has all three up at first. The script fixes `random.choice`, so that the gateways are tried in order.
"""
import random
import threading

import sdk
import rig as rigs


def scenario(rig):
    names = "gw1", "gw2", "gw3"
    rig.boot(gateways=names)
    rig.run("load", rig.plan("v1", 1, settings="load_s = 0\nbatch_ms = 12"))
    for name in names:
        rig.answer(name)
    if not rigs.CONTROL:
        rig.stop("gw1")
    random.choice = lambda among: among[0]
    kill = threading.Timer(33, rig.stop, ("gw1" if rigs.CONTROL else "gw2", 9))
    kill.start()
    client = sdk.client([rig.addresses[name] for name in names], max_retries=0)
    try:
        client.completions.create(model="m", prompt="hi", max_tokens=400, extra_body={"ignore_eos": True}, extra_headers={"Idempotency-Key": "k"})
    except sdk.openai.APIConnectionError:
        return True, f"the request failed, and gw3 is healthy: {rigs.healthy(rig.addresses['gw3'])}"
    if kill.is_alive():
        kill.cancel()
        raise rigs.Broken("the answer came before the kill")
    return False, "another gateway answered"


rigs.main(scenario)
