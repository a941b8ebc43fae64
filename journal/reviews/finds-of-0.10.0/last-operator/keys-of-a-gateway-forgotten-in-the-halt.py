"""The loader's and the only gateway's machine is lost, while the hosts with a key's copies are off.

The lost gateway is forgotten during the halt. The control forgets it after `recover`, and so does
`--two-gateways`, in which a second gateway was being restarted when the key was bound.
"""

import shutil
import signal
import sys
import time

from restoring import put_back
from rig import CONTROL, main

TWO = "--two-gateways" in sys.argv
IN_HALT = not (CONTROL or TWO)
KEY = {"Idempotency-Key": "order-17"}


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3", "h4", "h5"), gateways=("gw1", "gw2")[: 1 + TWO])
    rig.run("load", rig.plan("a", 1, hosts=("h3", "h4")))
    rig.run("backup", "b")
    if TWO and not CONTROL:
        rig.stop("gw2")
    status, first = rig.ask(headers=KEY)
    assert status == 200, first
    if TWO and not CONTROL:
        rig.start("gw2")
        rig.joined(7)
    time.sleep(3)
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
    for name in "h1", "h2":
        rig.stop(name)
    for name in "loader", "gw1":
        shutil.rmtree(rig.state(name))
    rig.state("loader").mkdir()
    put_back(rig, "b")
    rig.start("loader")
    rig.joined(3 + TWO)
    if IN_HALT:
        rig.run("forget", "gateway", "gw1")
    print(rig.run("recover", "--yes").stdout)
    if not IN_HALT:
        rig.run("forget", "gateway", "gw1")
    if not TWO:
        rig.node("gateway", "gw2")
    rig.joined(4)
    rig.run("load", rig.plan("b", 2, hosts=("h3", "h4")), timeout=150)
    rig.answer("gw2")
    print("problems:", [each["kind"] for each in rig.json("status")["problems"]])
    status, again = rig.ask("gw2", headers=KEY)
    print("with the hosts off:", status, again.get("error", ""))
    for name in "h1", "h2":
        rig.start(name)
    rig.joined(6)
    time.sleep(5)
    late, body = rig.ask("gw2", headers=KEY)
    print("with them back:", late, body.get("id") or body["error"]["code"])
    if status != 200:
        return False, f"the resend gets {status}, and {late} once the hosts are back"
    said = [(each["id"], each["choices"][0]["text"]) for each in (first, again)]
    return said[0] != said[1], f"one key got {said[0]} and then {said[1]}"


main(scenario)
