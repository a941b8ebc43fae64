"""Keys from before the upgrade get a second answer after a loss, though their gateway's log is whole.

`keys.sqlite` is found damaged after the upgrade, and the runbook's cure is followed.
The control does the same after a plain restart of the new release.
"""

import time

from rig import CONTROL, RINGSERVE, main, wait_for
from upgrading import OLD, stop_all

KEY = {"Idempotency-Key": "order-17"}


def kinds(rig):
    return [problem["kind"] for problem in (rig.status() or {}).get("problems", ())]


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("a", 1))
    first = rig.answer("gw2", headers=KEY)
    time.sleep(3)
    stop_all(rig)
    for name in "loader", "h1", "h2", "gw1", "gw2":
        rig.start(name)
    rig.joined(4)
    rig.answer(prompt="The upgrade works")
    time.sleep(5)
    rig.stop("loader")
    for path in rig.state("loader").glob("keys.sqlite*"):
        with path.open("r+b") as file:
            file.write(b"\xff" * 4096)
    rig.start("loader")
    wait_for("keys_down", lambda: "keys_down" in kinds(rig))
    for path in rig.state("loader").glob("keys.sqlite*"):
        path.rename(rig.root / path.name)
    rig.joined(4)
    time.sleep(5)
    done = rig.run("recover", "--yes", "--json", check=False)
    print("recover:", done.returncode, " ".join(done.stdout.split()), "problems:", kinds(rig))
    rig.run("load", rig.plan("b", 2))
    status, body = rig.ask(headers=KEY)
    second = (body["choices"][0]["text"], body["system_fingerprint"]) if status == 200 else status
    return status == 200 and second[0] != first[0], f"the key first got {first}, and then {second}"


main(scenario, RINGSERVE if CONTROL else OLD)
