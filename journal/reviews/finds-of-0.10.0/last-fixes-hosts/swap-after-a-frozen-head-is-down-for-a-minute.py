"""The head's disk freezes, and its stage moves to the standby. Then the operator loads by `swap`.

The model must not be down for long, since no answer is left to drain. Needs root and a loop device.
--control freezes the last host's disk instead.
"""

import itertools

import disks
import rig as rigs

SWAP = '[reload]\nstrategy = "swap"'


def scenario(rig):
    folder = disks.mount(rig, "h2" if rigs.CONTROL else "h1")
    rig.boot(hosts=("h1", "h2", "h3"))
    one, two = (rig.plan(f"v{seed}", seed, standby=["h3"], extra=SWAP) for seed in (1, 2))
    rig.run("load", one)
    clients = disks.Clients(rig, count=2)
    clients.during(3)
    disks.sh(f"fsfreeze -f {folder}")
    try:
        print("frozen:", clients.during(20), disks.problems(rig))
        done = rig.run("load", two, "--timeout", 100, check=False)
        print(done.stderr, done.stdout)
        clients.during(3)
    finally:
        disks.sh(f"fsfreeze -u {folder}")
    clients.stop()
    times = [at for at, status, _ in clients.ends if status == 200]
    down = max(later - earlier for earlier, later in itertools.pairwise(times))
    return down > 20, f"load exited {done.returncode}, and nobody was answered for {down:.0f} s"


rigs.main(scenario)
