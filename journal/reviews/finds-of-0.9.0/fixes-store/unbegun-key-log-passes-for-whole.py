"""A gateway whose disk is full at its first start answers a keyed request, and notes no hole. Its log, begun later,
passes for whole after a loss of the store, so the key gets a second answer and bill. --control leaves room."""
import time
import books, disks
from rig import CONTROL, main


def scenario(rig):
    disk = disks.mount(rig, "gw1")
    rig.boot(gateways=())
    rig.stop("loader")
    rig.node("gateway", "gw1")
    time.sleep(6)
    if not CONTROL:
        disks.fill(disk)
    rig.start("loader")
    rig.joined(3)
    rig.run("load", rig.plan("v1", 1), "--timeout", 40)
    rig.answer()
    asked = {"headers": {"Idempotency-Key": "order-1"}, "ignore_eos": True}
    status, first = rig.ask(**asked)
    if status != 200:
        return False, f"the first request was refused with {status}"
    disks.free(disk)
    time.sleep(5)
    rig.ask(headers={"Idempotency-Key": "order-2"})
    books.lose_store(rig)
    rig.joined(3)
    rig.run("recover", "--yes")
    rig.run("load", rig.plan("v2", 2))
    rig.answer()
    status, second = rig.ask(**asked)
    if status != 200:
        return False, f"the resend was refused with {status} {second['error']['code']}"
    texts = [each["choices"][0]["text"] for each in (first, second)]
    bills = sum(line["id"] in (first["id"], second["id"]) for line in rig.json("usage", "--by", "request")["requests"])
    return texts[0] != texts[1] or bills > 1, f"one key got {texts[0]!r} and {texts[1]!r}, and {bills} bills"


main(scenario)
