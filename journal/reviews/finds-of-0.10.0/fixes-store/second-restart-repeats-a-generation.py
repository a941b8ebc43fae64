"""A snapshot of the whole cluster's disk is put back. The loader restarts while nodes come up.

Needs root and a loop device, which it mounts in a namespace of its own. The control does not
restart the loader.
"""

import time

from rig import CONTROL, main
from stores import isolate, sh

NODES = "gw1", "h1", "h2", "loader"


def scenario(rig):
    image, state = rig.root / "disk", rig.root / "state"
    mount = f"mount -o loop {image} {state}"
    sh(f"truncate -s 4G {image}; mkfs.ext4 -q {image}; mkdir {state}; {mount}")
    rig.cleanups.append(lambda: sh(f"umount -l {state}"))

    def stop_and_copy(source, target):
        time.sleep(5)
        for name in NODES:
            rig.stop(name)
        time.sleep(3)
        sh(f"umount {state}; cp --sparse=always {source} {target}; {mount}")

    rig.cluster = state / "cluster"  # It remembers the highest number too.
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.stop("loader")
    sh(f"fsfreeze -f {state}; cp --sparse=always {image} {image}.old || :; fsfreeze -u {state}")
    rig.start("loader")
    rig.joined(3)
    rig.run("load", rig.plan("b", 2))
    first = rig.answer()
    stop_and_copy(f"{image}.old", image)
    rig.start("loader")
    rig.start("gw1")
    rig.joined(1)
    time.sleep(3)
    if not CONTROL:
        rig.stop("loader")
        rig.start("loader")
    rig.start("h1")
    rig.start("h2")
    rig.joined(3)
    rig.run("load", rig.plan("c", 3))
    second = rig.answer()
    return first[1] == second[1] and first != second, f"first {first}, and then {second}"


isolate()
main(scenario)
