"""The hosts are off while a generation is unloaded, so only the gateway hears of it. The loader dies, the
operator rotates, and its disk goes back to a snapshot. --control leaves the rotation out.
"""
import shutil, signal, time
import books
from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.stop("h1"), rig.stop("h2")
    rig.processes["loader"].send_signal(signal.SIGSTOP)
    shutil.copytree(rig.state("loader"), rig.root / "snapshot", ignore=shutil.ignore_patterns("*.sock"))
    rig.processes["loader"].send_signal(signal.SIGCONT)
    rig.run("unload", 1)
    time.sleep(3)
    rig.stop("loader", signal.SIGKILL)
    time.sleep(1)
    if not CONTROL:
        rig.run("credentials", "rotate", "--all")
    for path in rig.state("loader").glob("*.sqlite*"):
        old = rig.root / "snapshot" / path.name
        path.write_bytes(old.read_bytes()) if old.exists() else path.unlink()
    rig.start("loader")
    time.sleep(6)  # The gateway speaks first.
    rig.start("h1"), rig.start("h2")
    rig.node("gateway", "gw2")
    time.sleep(12)
    status, body = rig.ask("gw2")
    return status == 200, f"{status} {body.get('system_fingerprint')}; status has {books.problems(rig)}"


main(scenario)
