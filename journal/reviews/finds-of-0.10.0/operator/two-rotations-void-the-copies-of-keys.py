"""After two rotations, a key gets a second answer if the machine of the store and gateway is lost.

Both hosts keep their copies of the key, and are in contact. The control rotates once.
"""

import shutil
import signal
import time

from rig import CONTROL, Broken, main, wait_for

KEY = {"Idempotency-Key": "order-1"}


def scenario(rig):
    rig.boot()
    plan = rig.plan("a", 1)
    rig.run("load", plan)
    status, first = rig.ask(headers=KEY)
    if status != 200:
        raise Broken(first)
    for _ in range(1 if CONTROL else 2):
        rig.run("credentials", "rotate", "--all")
        time.sleep(4)
        rig.joined(3)
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
    time.sleep(2)
    for name in "loader", "gw1":
        shutil.rmtree(rig.state(name))
    rig.run("recover", "--state-dir", rig.state("loader"))
    rig.start("loader")
    rig.start("gw1")
    rig.joined(3)
    rig.run("recover", "--plan", rig.plan("b", 2))
    rig.stop("gw1")  # As store.md says for a gateway that has lost its state folder.
    rig.run("forget", "gateway", "gw1")
    rig.start("gw1")
    rig.answer()
    status, second = wait_for(
        "keys", lambda: (got := rig.ask(headers=KEY))[0] != 503 and got
    )
    seen = [
        (each.get("id"), each.get("choices", [{}])[0].get("text"))
        for each in (first, second)
    ]
    return status == 200 and seen[0] != seen[1], f"the resend got {status}: {seen}"


main(scenario)
