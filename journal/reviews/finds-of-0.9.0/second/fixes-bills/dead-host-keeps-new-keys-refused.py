"""One machine dies for good. It ran the loader, one of two gateways, and a host of the second ring.

The operator restores a backup, recovers, and forgets what is gone. --standby makes that host a mere standby.
--control leaves the host alive.
"""
import shutil, signal, sys, time
import psutil
from desk import add_ring
from rig import CONTROL, main, wait_for


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"))
    plan = rig.plan("a", 1, standby=["h3"]) if "--standby" in sys.argv else add_ring(rig.plan("a", 1), "west", "h3")
    rig.run("load", plan)
    wait_for("an answer", lambda: rig.ask(headers={"Idempotency-Key": "old"})[0] == 200)
    rig.run("backup", "copy")
    for name in "loader", "gw1":
        rig.stop(name, signal.SIGKILL)
    if not CONTROL:
        children = psutil.Process(rig.processes["h3"].pid).children(recursive=True)
        rig.stop("h3", signal.SIGKILL)
        for child in children:
            try:
                child.kill()
            except psutil.NoSuchProcess:
                pass
    time.sleep(1)
    shutil.rmtree(rig.state("loader"))
    shutil.copytree(rig.root / "copy", rig.state("loader"))
    rig.start("loader")
    rig.joined(3)
    rig.run("recover", "--yes")
    rig.run("forget", "gateway", "gw1")
    if not CONTROL:
        done = rig.run("forget", "agent", "h3", check=False)
        print("forget agent h3:", done.returncode, (done.stdout + done.stderr).strip())
    time.sleep(20)
    plain, keyed = rig.ask("gw2")[0], rig.ask("gw2", headers={"Idempotency-Key": "new"})[0]
    text = [each["text"] for each in rig.status()["problems"] if each["kind"] == "keys_awaited"]
    return keyed != 200, f"no key: {plain}; a new key: {keyed}; {text}"


main(scenario)
