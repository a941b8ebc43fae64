#!/usr/bin/env python3
"""With thinking hidden, a stream that is resumed at the other release's gateway is neither release's answer.

One generation, one gateway of OLD_RINGSERVE (0.14.0) and one of RINGSERVE, as in a rolling upgrade.
Each stream is resumed after every one of its events. --control: both gateways are of RINGSERVE.
"""
import os

import books
import tiny
from rig import CONTROL, healthy, main, wait_for

SCRIPTS = {
    "closed": ["<think>", "a", "</think>", "One.", "<think>b", "c", "d", "</think>Two", "."],
    "unclosed": ["<think>", "a", "</think>", "Tags:", "<think>opens", " a", " block", " of", " thought."],
}


def stream(rig, gateway, model, headers=None):
    body = {"model": model, "messages": [{"role": "user", "content": "Hi"}], "temperature": 0,
            "max_tokens": 40, "stream": True, "include_reasoning": False}
    response = books.send(rig.addresses[gateway], body, headers, "/v1/chat/completions").getresponse()
    if response.status != 200:
        return [(None, f"[{response.status} {response.read()}]")]
    return [(name, "".join(c["delta"].get("content") or "" for c in event["choices"])) for name, event in books.events(response)]


def scenario(rig):
    rig.boot(gateways=("a", "b"))
    if not CONTROL:
        rig.stop("a")
        rig.start("a", os.environ["OLD_RINGSERVE"])
    wrong = []
    for model, pieces in SCRIPTS.items():
        rig.run("load", tiny.plan(tiny.scripted(rig.root / model, pieces), model), "--replace")
        wait_for("health", lambda: all(healthy(rig.addresses[g]) for g in "ab"))
        whole = {g: stream(rig, g, model) for g in "ab"}
        right = {"".join(text for _, text in each) for each in whole.values()}
        print(model, "uncut:", right)
        for first, then in "ab", "ba":
            for count, (name, _) in enumerate(whole[first][:-1], 1):
                got = "".join(text for _, text in whole[first][:count] + stream(rig, then, model, {"Last-Event-ID": name}))
                if got not in right:
                    wrong.append(f"{first}->{then} {got!r}")
    return bool(wrong), f"resumed streams that are no gateway's answer: {wrong}"


main(scenario)
