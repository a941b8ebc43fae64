"""gw2 never answers a keyed request, but its disk is full while gw1 answers one. After a later loss of the store, both
gateways are there with every key that they answered, so new keys must work. --control fills no disk."""
import time
import books, disks
from rig import CONTROL, main


def scenario(rig):
    disk = disks.mount(rig, "gw2")
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("v1", 1))
    if not CONTROL:
        disks.fill(disk)
    rig.answer(headers={"Idempotency-Key": "order-1"})
    time.sleep(1)
    disks.free(disk)
    time.sleep(5)
    books.lose_store(rig)
    rig.joined(4)
    rig.run("recover", "--yes")
    time.sleep(10)
    status, _ = rig.ask(headers={"Idempotency-Key": "order-2"})
    said = [each["text"] for each in rig.status()["problems"] if "keys" in each["kind"]]
    return status != 200, f"a new key got {status}; status says {said}"


main(scenario)
