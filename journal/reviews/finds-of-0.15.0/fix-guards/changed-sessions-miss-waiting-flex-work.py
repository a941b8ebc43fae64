#!/usr/bin/env python3
"""A changed `sessions` never reaches flex work that waits at a head.

http.md: "A change also applies to requests that are waiting". No fault. A flex tenant queues 60
streams with `sessions = 6`, and the operator lowers that to 2 (with --raise, 1 becomes 6).
With --control the tenant sends one more request after the change, which carries the new limit.
"""

import sys
import time

from rig import CONTROL, Broken, main, wait_for
from streams import Stream, most_at_once
from web import serve, write_keys

OLD, NEW = (1, 6) if "--raise" in sys.argv else (6, 2)
LINE = 'a = {{ key = "sk-a", tier = "flex", sessions = {} }}\n'


def scenario(rig):
    address = serve(rig, LINE.format(OLD), settings="load_s = 0\nbatch_ms = 5")
    streams = [Stream(address, "sk-a", f"p{n}", 50) for n in range(100)]
    wait_for("a token", lambda: any(s.times for s in streams))
    time.sleep(1)
    write_keys(rig, LINE.format(NEW), 3)
    if CONTROL:
        streams.append(Stream(address, "sk-a", "one more", 50))
    time.sleep(1)
    since = time.monotonic()
    time.sleep(14)
    most, begun = most_at_once(streams, since), sum(bool(s.times) and s.times[0] > since for s in streams)
    rig.stop("gw1", 9)
    if not begun:
        raise Broken("no stream began")
    return most != NEW, f"sessions went from {OLD} to {NEW}; {begun} streams began 4 to 18 s later, {most} at once"


main(scenario)
