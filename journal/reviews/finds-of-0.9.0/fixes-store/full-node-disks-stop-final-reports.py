"""A period that is final must still be reported when the nodes' disks are full. The loader's has room.
--control fills no disk."""
import time
import books, disks
from rig import CONTROL, main


def scenario(rig):
    full = [disks.mount(rig, name) for name in ("gw1", "h1")]
    rig.boot()
    rig.run("load", rig.plan("v1", 1))
    rig.answer()
    export = "usage", "--by", "tenant", "--csv", "--until", time.time()
    first = rig.run(*export, "--require-complete").stdout
    for disk in () if CONTROL else full:
        disks.fill(disk)
    rig.answer()
    rig.run("usage")
    again = rig.run(*export, check=False)
    return again.stdout != first, f"exit {again.returncode}: {again.stderr.strip() or 'the same lines'}"


main(scenario)
