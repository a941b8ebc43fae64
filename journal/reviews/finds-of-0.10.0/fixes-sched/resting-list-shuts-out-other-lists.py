"""One list rests at its memory limit while its long prompts are read. Small `n=2` calls run beside.

--control leaves the list's log probabilities out, so that it stays below the limit.
"""

import http.client
import json
import threading
import time

import rig as rigs
import tiny


def scenario(rig):
    words = [f" w{i:03}" + "x" * 990 for i in range(400)]  # Long tokens reach the limit quickly.
    weights = tiny.random_weights(1, 659)
    folder = tiny.model(rig.root / "t", weights, words=words, max_position_embeddings=65536)
    rig.boot()
    rig.run("load", tiny.plan(folder, extra="[limits]\ncache_rows = 2200000\ntoken_gap_ms = 100"))
    rig.answer()
    prompts = [f"p{i}" for i in range(70)] + [f"{i:07} " * 4000 for i in range(58)]
    body = {"model": "m", "prompt": prompts, "max_tokens": 200, "ignore_eos": True, "stream": True}
    if not rigs.CONTROL:
        body["logprobs"] = 20
    ends = []

    def ask():
        connection = http.client.HTTPConnection(rig.address("gw1"), timeout=200)
        connection.request("POST", "/v1/completions", json.dumps(body))
        response = connection.getresponse()
        ends.append((response.status, next((x[:200] for x in response if b"{" in x), b"")))

    threading.Thread(target=ask, daemon=True).start()
    began, seen = time.monotonic(), []
    while time.monotonic() < began + 70:
        seen.append(
            (
                round(time.monotonic() - began),
                rig.ask(n=2, max_tokens=2)[0],
                rig.ask(max_tokens=2)[0],
            )
        )
        time.sleep(0.5)
    refused = [at for at, several, lone in seen if (several, lone) == (429, 200)]
    both = sum(lone != 200 for _, _, lone in seen)
    return len(refused) > 10, (
        f"{len(refused)} of {len(seen)} n=2 calls got 429 while n=1 passed, at {refused[:1]} to "
        f"{refused[-1:]} s; n=1 failed {both} times; the list: {ends}"
    )


rigs.main(scenario)
