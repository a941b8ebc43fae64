"""One host's ext4 turns read-only after an error, under load. Its stage should serve on."""

from disks import Clients, mount, sh, stages
from rig import CONTROL, Broken, main


def scenario(rig):
    folder = mount(rig, "h2")
    rig.boot()
    rig.run("load", rig.plan("a", 1, settings="load_s = 0\nbatch_ms = 2\nrow_us = 1.0"))
    clients = Clients(rig)
    if 200 not in clients.during(3):
        raise Broken("no answers")
    before = stages()
    if not CONTROL:
        sh(f"mount -o remount,abort {folder}")
    clients.during(2)
    ends = clients.during(6)
    print(*[line for line in rig.log("h2").splitlines() if ".behind" in line][:1])
    return 200 not in ends, f"answers in 6 s: {ends}; same stages: {stages() == before}"


main(scenario)
