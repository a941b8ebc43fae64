"""A keyed answer, a rotation, and then the machine of the loader and the lone gateway loses its disk.

Both hosts still have the key. --control leaves the rotation out.
--after rotates after the loss and before `recover`, as one would if that machine was stolen.
"""
import shutil, signal, sys, time
import books
from rig import CONTROL, healthy, main, wait_for

AFTER = "--after" in sys.argv


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "before")

    def send():
        status, body = rig.ask(headers={"Idempotency-Key": "order-17"})
        return status == 200 and body["id"]

    first = wait_for("the answer", send)
    if not (CONTROL or AFTER):
        rig.run("credentials", "rotate", "--all")
    time.sleep(4)
    copies = [path.stat().st_size for host in ("h1", "h2") for path in rig.state(host).glob("keys/*.v4")]
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
    time.sleep(1)
    for name in "loader", "gw1":
        shutil.rmtree(rig.state(name))
    if AFTER and not CONTROL:
        rig.run("credentials", "rotate", "--all")
    shutil.copytree(rig.root / "before", rig.state("loader"))
    rig.start("loader")
    rig.start("gw1")
    rig.joined(3)
    rig.run("recover", "--yes")
    time.sleep(2)
    rig.stop("gw1")
    rig.run("forget", "gateway", "gw1")  # As `status` advises for one that has lost its disk.
    time.sleep(1)
    rig.start("gw1")
    wait_for("the gateway", lambda: healthy(rig.address("gw1")))
    time.sleep(3)
    if not (second := send()):
        return False, f"the resend is refused; status has {books.problems(rig)}"
    bills = [line["completion_tokens"] for line in rig.json("usage", "--by", "request")["requests"]]
    return first != second, f"hosts' logs have {copies} bytes; ids end in {first[-14:]} and {second[-14:]}; billed tokens {bills}"


main(scenario)
