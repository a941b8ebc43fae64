"""A power cut soon after `up` first serves empties the example's weights, and `up` never starts again.

It needs root and loop devices. The control runs `sync -f` on that disk before the same cut.
"""

import subprocess

from power import inside, power_off, power_on
from rig import CONTROL, Broken, main, wait_for


def scenario(rig):
    disk = rig.root / "disk"
    listing = disk / "cluster" / "nodes.json"

    def up(times):
        process = power_on(rig, "up", disk, [rig.exe, "up", "--port", 0, "--cluster", listing.parent])
        serves = lambda: rig.log("up").count("is serving at") >= times
        wait_for("up", lambda: serves() or process.poll() is not None, 180)
        return serves()

    if not up(1):
        raise Broken(rig.log("up"))
    if CONTROL:
        subprocess.run(["sync", "-f", inside(rig, "up", disk)], check=True)
    power_off(rig, {"up": disk})
    if up(2):
        power_off(rig, {"up": disk})
        return False, "the saved load serves again"
    return True, f"generation 1 was saved and served; now `up` says: {rig.log('up').splitlines()[-1]}"


main(scenario)
