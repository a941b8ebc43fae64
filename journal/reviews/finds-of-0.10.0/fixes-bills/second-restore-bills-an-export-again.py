"""Usage that was exported is billed again, though its node is back before a recovery's gap ends.

Back up, serve through gw2, and export. Restore while gw2 and h1 are off, accept the gaps, and
export the next period. Restore again with every node up. In the control, none is off.
"""

import time

from desk import accept_all, add_ring, moment, tokens
from restoring import put_back, restore
from rig import CONTROL, main


def billed(rig, *words):
    report = rig.json("usage", "--by", "tenant", *words)
    return sum(line["completion_tokens"] for line in report["tenants"]), report["complete"]


def recover(rig):
    rig.run("recover", "--yes")
    time.sleep(5)
    print("accepted:", accept_all(rig))


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"))
    rig.run("load", add_ring(rig.plan("a", 1, hosts=("h1",)), "west", "h2"))
    rig.run("usage")
    rig.run("backup", "b")
    sent = tokens(rig, "gw2", 20, "b")
    one = moment()
    first, _ = billed(rig, "--until", one, "--require-complete")
    if not CONTROL:
        rig.stop("gw2")
        rig.stop("h1")
    restore(rig, "b", 5 if CONTROL else 3)
    recover(rig)
    two = moment()
    second, _ = billed(rig, "--since", one, "--until", two, "--require-complete")
    rig.stop("loader")
    put_back(rig, "b")
    rig.start("loader")
    rig.joined(3)
    if not CONTROL:
        rig.start("gw2")
        rig.start("h1")
    rig.joined(5)
    recover(rig)
    again, third = billed(rig, "--until", one), billed(rig, "--since", two)
    return first + second + third[0] != sent, (
        f"{sent} tokens sent, billed {first} + {second} + {third}, the first export again {again}"
    )


main(scenario)
