"""Runs that have only the few kinds of fault which lead to some rare state.

Other runs reach such a state once in 30 to 300 seeds. A seed alone says what its run aims at, so a
test can pick its seeds whatever the runs then draw.
"""

from dataclasses import dataclass, replace

from ringserve.proof.mix import Mix
from ringserve.proof.simulator.faults import LOST_LOG

MIX = Mix(prompt=14, answer=8, keyed=0.25, resent=0.2, next_turn=0.4, hung_up=0.1, several=0.1)
DAY_S = 60
"""The length of a gateway's lease here. The real one is a day, which no run could wait for."""
ONCE = 1e9


@dataclass(frozen=True)
class Aim:
    kinds: tuple[str, ...]
    mean_gap_s: float = 1.5
    requests_per_s: float = 0.5
    has_spares: bool = False
    mix: Mix = MIX
    seconds: float = 15
    day_s: float = DAY_S


AIMS = {
    "recoveries": Aim((LOST_LOG, "load", "unload", "pause of a gateway"), 0.7),
    "lost keys": Aim((LOST_LOG,), 5, 2, mix=replace(MIX, keyed=1, resent=0.9), seconds=30),
    "old disks": Aim(
        ("old disk of the loader", "empty disk of the loader", "load", "unload"), 1, 2
    ),
    "holders": Aim(
        (
            "most holders away",
            "most holders destroyed",
            "old disk of the loader",
            "commit with no holders",
        ),
        8,
    ),
    "no holders": Aim(
        ("takeover with no holders", "unload with no holders"), ONCE, has_spares=True
    ),
    "leases": Aim(("load beside an island",), ONCE, 1, has_spares=True, seconds=24, day_s=10),
    "failed swaps": Aim(("ambush of a load",), 5),
    "elections": Aim(("pause of a loader", "load"), 0.7),
    "canaries": Aim(("canary",), 5),
    "other weights": Aim(("load onto other weights",), 4),
    "fetches": Aim(("load whose loaders die",), 3),
    "rollbacks": Aim(("load", "rollback"), 3, 2),
    "amendments": Aim(("amend",)),
    "streams": Aim(("ambush of a gateway", "ambush of a stage"), requests_per_s=2),
    "replays": Aim(("kill of an agent",), 3, 2, mix=replace(MIX, several=0.8)),
    "moves": Aim(("ambush of a move",)),
    "racks": Aim(("lost rack", "hung rack"), 8, has_spares=True),
    "takeovers": Aim(("second fault in a takeover", "site's power lost"), 8, has_spares=True),
    "silent rings": Aim(
        ("ambush of a ring", "ambush of both"), requests_per_s=2, mix=replace(MIX, answer=20)
    ),
}
_FIRST_AIMS = len(AIMS)
AIMS |= {
    "handovers": Aim(("ambush of a handover",), 3, 3, mix=replace(MIX, prompt=30, answer=40)),
    "crowds": Aim(
        ("kill of an agent", "load", "load"),
        3,
        6,
        mix=replace(MIX, prompt=40, answer=40, shared_prefix=0.9),
        seconds=8,
    ),
}


def aim_of(seed: int) -> Aim | None:
    """The last hundred seeds of each thousand take the first aims in turn, and the ten before them
    the others. So a further aim changes no run of the first ones, which pinned seeds rely on."""
    every = [*AIMS.values()]
    aims = every[:_FIRST_AIMS] if seed % 1000 >= 900 else every[_FIRST_AIMS:]
    return aims[seed % len(aims)] if seed % 1000 >= 890 else None
