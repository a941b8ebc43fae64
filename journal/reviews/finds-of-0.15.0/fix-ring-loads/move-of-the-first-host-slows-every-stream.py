#!/usr/bin/env python3
"""While `replace` drains a ring's first host, one short request a second slows a stream on an idle ring several times.

With --control the second host is replaced instead. With --quiet there are no short requests.
"""

import http.client
import json
import sys
import threading
import time

from rig import CONTROL, Broken, main
from scene import boot_apart, model, plan


def scenario(rig):
    boot_apart(rig, ["h1", "h2", "h3"])
    from scene import publish, web

    server, tables = web(rig), "[stand_in]\nbatch_ms = 3"
    publish(rig, model(rig, 1), tables)
    rig.run("load", plan(rig, "plan", f"{server.url}/v1", {"east": ["h1", "h2"]}, tables))
    times, done = [], threading.Event()
    rig.cleanups.append(done.set)

    def stream():
        connection = http.client.HTTPConnection(rig.addresses["gw1"], timeout=60)
        body = {"model": "m", "prompt": "Hi", "max_tokens": 20000, "ignore_eos": True, "stream": True}
        connection.request("POST", "/v1/completions", json.dumps(body))
        for line in connection.getresponse():
            if done.is_set():
                return connection.close()
            if line.startswith(b"data: {"):
                times.extend([time.monotonic()] * json.loads(line[6:])["choices"][0]["text"].count(" "))

    def short():
        while not (done.wait(1) or "--quiet" in sys.argv):
            rig.ask(prompt=f"Hello at {time.monotonic()}", max_tokens=2)

    def rate(seconds):
        before = len(times)
        time.sleep(seconds)
        return (len(times) - before) / seconds

    for target in stream, short:
        threading.Thread(target=target, daemon=True).start()
    time.sleep(3)
    if not (calm := rate(8)):
        raise Broken("no tokens")
    rig.run("replace", "h2" if CONTROL else "h1", "--with", "h3", "--no-wait")
    rates = [rate(5) for _ in range(6)]
    done.set()
    return max(rates[2:]) < calm / 3, f"the stream got {calm:.0f} tokens a second before the move, and then {rates}"


main(scenario)
