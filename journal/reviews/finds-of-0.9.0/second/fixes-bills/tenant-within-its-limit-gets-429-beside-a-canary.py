"""A tenant with `sessions = 1` sends one request at a time, through two gateways in turn.

A canary with half the traffic has its head on another host. --control uses one gateway.
GAP is the client's pause after each whole answer, in seconds.
"""
import os, time
from collections import Counter
from rig import CONTROL, Broken, main


def scenario(rig):
    keys = rig.root / "keys.toml"
    keys.write_text('acme = { key = "acme-0123456789abcdef0123", sessions = 1 }\n')
    rig.boot(gateways=("gw1", "gw2"), gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("a", 1))
    rig.run("load", rig.plan("b", 2, hosts=("h2", "h1")), "--hold", "50%")
    time.sleep(2)
    seen, error = Counter(), None
    for number in range(100):
        gateway = "gw1" if CONTROL or number % 2 else "gw2"
        status, body = rig.ask(gateway, f"{number} hello", {"Authorization": "Bearer acme-0123456789abcdef0123"}, ignore_eos=True)
        seen[body.get("system_fingerprint", status)] += 1
        error = body.get("error", error)
        time.sleep(float(os.environ.get("GAP", 0.02)) if status == 200 else 1)
    if sum(isinstance(each, str) for each in seen) < 2:
        raise Broken(f"only one generation answered: {seen} {error}")
    return seen[429] > 0, f"{dict(seen)} {error}"


main(scenario)
