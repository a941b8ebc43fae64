"""A drill's faults, drawn from a seed before it starts."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from random import Random

KINDS = {
    "kill-stage": ("agent", 2),
    "pause-stage": ("agent", 1),
    "unkillable-stage": ("agent", 1),
    "kill-stage-twice": ("agent", 1),
    "damage-stage": ("agent", 1),
    "kill-keeper": ("agent", 1),
    "kill-agent": ("agent", 1),
    "kill-host": ("agent", 1),
    "pause-host": ("agent", 3),
    "cut-host": ("agent", 2),
    "reset-host": ("agent", 1),
    "drop-large": ("agent", 1),
    "lose-bursts": ("agent", 1),
    "slow-link": ("agent", 1),
    "wipe-host": ("agent", 1),
    "old-disk-host": ("agent", 1),
    "lose-host": ("agent", 1),
    "replace": ("agent", 1),
    "interrupt-replace": ("loader", 1),
    "slow": ("place", 1),
    "kill-gateway": ("gateway", 1),
    "pause-gateway": ("gateway", 1),
    "wipe-gateway": ("gateway", 1),
    "kill-loader": ("loader", 2),
    "pause-loader": ("loader", 1),
    "old-disk-loader": ("loader", 1),
    "reload": ("", 4),
    "unload": ("", 1),
}
"""For each kind of fault: its victim's role, and its count in one deck of all kinds."""
AT_ONCE = 3
LOST_S = 20
"""How long a lost host stays paused."""
LENGTHS_S = (0.2, 1, 2, 3, 5, 8, 20)
"""The durations of faults: shorter and longer than the lease and the loader's timeouts."""


@dataclass(frozen=True)
class Strike:
    at_s: float
    lasts_s: float
    kind: str
    victim: str
    choice: int
    """A random number for choices that depend on the cluster's state, such as which stage."""


def draw(
    seed: int, seconds: float, gap_s: float, kinds: Sequence[str], victims: Mapping[str, list[str]]
) -> list[Strike]:
    """Draw kinds without replacement, so that a short drill has many. No victim has two at once."""
    random = Random(seed)
    strikes: list[Strike] = []
    deck: list[str] = []
    at_s = gap_s
    while at_s < seconds:
        if not deck:
            deck = [kind for kind in kinds for _ in range(KINDS[kind][1])]
            random.shuffle(deck)
        busy = [each.victim for each in strikes if each.victim and each.at_s + each.lasts_s >= at_s]
        free = {role: [name for name in victims[role] if name not in busy] for role in victims}
        free[""] = [""]
        kind = next((kind for kind in deck if free[KINDS[kind][0]]), None)
        if kind and len(busy) < AT_ONCE:
            deck.remove(kind)
            lasts_s = 0 if kind == "kill-stage" else min(random.choice(LENGTHS_S), seconds - at_s)
            lasts_s = LOST_S if kind == "lose-host" else lasts_s
            victim = random.choice(free[KINDS[kind][0]])
            strikes.append(Strike(at_s, lasts_s, kind, victim, random.getrandbits(32)))
        at_s += random.expovariate(1 / gap_s)
    return strikes
