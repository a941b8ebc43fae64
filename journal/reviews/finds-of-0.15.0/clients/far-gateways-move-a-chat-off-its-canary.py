#!/usr/bin/env python3
"""Two gateways are 150 ms (round trip) from the ring. A chat's next turn often takes the other side of a 50% canary.

With --control the same relay adds 20 ms.
"""
import os
from concurrent.futures import ThreadPoolExecutor
import extras
from rig import CONTROL, Broken, main, post

CHATS = 40


def scenario(rig):
    trip_s = 0.02 if CONTROL else float(os.environ.get("TRIP_S", 0.15))
    relay = extras.Relay(rig, "relay", rig.address("h1"), trip_s / 2)
    rig.boot(hosts=(), gateways=("gw1", "gw2"))
    rig.node("agent", "h1", "--advertise", relay.address)
    rig.joined(3)
    rig.run("load", rig.plan("old", 1, hosts=("h1",)))
    rig.run("load", rig.plan("new", 2, hosts=("h1",)), "--hold", "50%")

    def chat(number):
        messages, sides = [], []
        for turn in range(4):  # As behind a balancer, and with no pause, as in an agent's loop.
            messages.append({"role": "user", "content": f"chat {number}, turn {turn}"})
            body = {"model": "m", "messages": messages, "max_tokens": 12, "ignore_eos": True}
            status, reply = post(rig.address(f"gw{1 + turn % 2}"), body, path="/v1/chat/completions")
            if status != 200:
                raise Broken(reply)
            messages.append({"role": "assistant", "content": reply["choices"][0]["message"]["content"]})
            sides.append(reply["system_fingerprint"][-1])
        return "".join(sides)

    with ThreadPoolExecutor(4) as threads:
        chats = list(threads.map(chat, range(CHATS)))
    if len(set("".join(chats))) < 2:
        raise Broken("only one side answered")
    mixed = [each for each in chats if len(set(each)) > 1]
    return bool(mixed), f"{len(mixed)} of {CHATS} chats changed sides: {mixed[:6]}"


main(scenario)
