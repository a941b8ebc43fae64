#!/usr/bin/env python3
"""Flex work with short prompts keeps starting however far its tenant is ahead of its rate.

http.md: "If a tenant uses both tiers, its flex work waits while it is half a minute ahead", which
is to leave room for its other requests. No fault. The tenant has `sessions = 2` and 300 tokens a
minute, and queues 30 flex requests for 50 tokens each. Then it sends one ordinary request.
With --control it sends the same flex requests two at a time.
"""

import time

from rig import CONTROL, Broken, main
from streams import Stream
from web import call, serve


def scenario(rig):
    keys = 'a = { key = "sk-a", sessions = 2, tokens_per_minute = 300 }\n'
    address, streams = serve(rig, keys, settings="load_s = 0\nbatch_ms = 1"), []
    end = time.monotonic() + 20
    while time.monotonic() < end:
        while len(streams) < 30 and (not CONTROL or sum(not s.done for s in streams) < 2):
            streams.append(Stream(address, "sk-a", f"p{len(streams)}", 50, service_tier="flex"))
        time.sleep(0.05)
    status, headers, _ = call(address, "POST", "/v1/completions", {"prompt": "Hi", "max_tokens": 1}, "sk-a")
    done = sum(s.done for s in streams)
    rig.stop("gw1", 9)
    if not done or status not in (200, 429):
        raise Broken(f"{done} done, {status}, {streams[0].error}")
    return done > 12, (
        f"in 20 s at 300 tokens a minute, {done} flex answers ({done * 50:,} tokens) ran; an ordinary "
        f"request then got {status}, Retry-After {headers.get('retry-after')}"
    )


main(scenario)
