"""`chmod -R go-rwx` on the running loader's folder changes no mode and copies nothing. When the loader later restarts and
a host is lost, the standby must take over. --control leaves the chmod out."""
import signal, subprocess, time
import books
from rig import CONTROL, healthy, main


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"))
    rig.run("load", rig.plan("v1", 1, standby=("h3",)))
    if not CONTROL:
        subprocess.run(["chmod", "-R", "go-rwx", rig.state("loader")], check=True)
    rig.run("load", rig.plan("v2", 2, standby=("h3",)))
    rig.answer()
    for name in "loader", "h2":
        rig.stop(name, signal.SIGKILL)
    rig.start("loader")
    rig.joined(3)
    time.sleep(5)
    end = time.monotonic() + 45
    while not (is_up := healthy(rig.addresses["gw1"]) and rig.ask()[0] == 200) and time.monotonic() < end:
        time.sleep(1)
    return not is_up, f"serving: {is_up}; problems {books.problems(rig)}"


main(scenario)
