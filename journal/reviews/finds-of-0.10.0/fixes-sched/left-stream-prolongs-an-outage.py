"""A host dies, the only stream's client hangs up, and 7 s later a `swap` goes round that host.

--control lets the stream finish before the host dies. $LATER_S changes the 7 s.
"""

import http.client
import json
import os
import signal
import time

import rig as rigs


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"))
    how = {"settings": "batch_ms = 3", "extra": '[reload]\nstrategy = "swap"'}
    old, new = rig.plan("a", 1, **how), rig.plan("b", 2, hosts=("h1", "h3"), **how)
    rig.run("load", old)
    rig.answer()
    body = {"model": "m", "prompt": "a", "ignore_eos": True, "stream": True}
    body["max_tokens"] = 5 if rigs.CONTROL else 5000
    connection = http.client.HTTPConnection(rig.address("gw1"), timeout=60)
    connection.request("POST", "/v1/completions", json.dumps(body))
    response = connection.getresponse()
    response.readline()
    time.sleep(1)
    rig.stop("h2", signal.SIGKILL)
    time.sleep(3)
    response.close()
    connection.close()
    time.sleep(float(os.environ.get("LATER_S", "7")))
    began = time.monotonic()
    done = rig.run("load", new, timeout=200)
    took = time.monotonic() - began
    return took > 4 and "draining" in done.stderr, f"the load took {took:.1f} s: {done.stderr!r}"


rigs.main(scenario)
