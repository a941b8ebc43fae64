#!/usr/bin/env python3
"""A flex stream has its 200 and no token. Two gateways restart in turn, and the transport gives up though the first is back.

With --control only the first restarts.
"""
import threading, time
import extras
from openai import DefaultHttpxClient, OpenAI
from rig import CONTROL, healthy, held_bytes, main, wait_for
from ringserve.client.transport import Transport


def scenario(rig):
    names = ["gw1", "gw2"]
    rig.boot(gateways=names)
    rig.run("load", rig.plan("plan", 1, settings="row_us = 2000"))
    transport = Transport([f"http://{rig.address(name)}" for name in names])
    client = OpenAI(base_url="http://any/v1", api_key="-", http_client=DefaultHttpxClient(transport=transport))
    messages = [{"role": "user", "content": "a " * 9000}]  # It stands for any long wait.
    stream = client.chat.completions.create(model="m", messages=messages, max_tokens=3, service_tier="flex", stream=True)
    names.sort(key=lambda name: -held_bytes(rig.address(name)))

    def roll():
        for name in names[: 2 - CONTROL]:
            rig.stop(name)
            rig.start(name)
            wait_for("its health", lambda: healthy(rig.address(name)))
            time.sleep(3)

    (rolling := threading.Thread(target=roll)).start()
    began = time.monotonic()
    try:
        return False, "answered: " + "".join(chunk.choices[0].delta.content or "" for chunk in stream)
    except Exception as error:
        return True, f"{error!r} after {time.monotonic() - began:.0f} s; the first gateway's health: {healthy(rig.address(names[0]))}"
    finally:
        rolling.join()


main(scenario)
