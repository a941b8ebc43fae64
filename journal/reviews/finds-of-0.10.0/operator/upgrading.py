"""The upgrade from 0.8.0, whose program is in RINGSERVE_OLD."""

import os

from rig import RINGSERVE

OLD = os.environ["RINGSERVE_OLD"]


def stop_all(rig):
    """Gateways, then agents, then loaders, as the guide says. What starts next is the new release."""
    for role in "gateway", "agent", "loader":
        for name in [
            name for name in rig.processes if rig.commands.get(name, [""])[0] == role
        ]:
            rig.stop(name)
    rig.exe = RINGSERVE
