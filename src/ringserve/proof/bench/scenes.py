"""The scenes of `bench cell`: what happens to a cell of rings, and when.

They are data, so that real processes (`cell.py`) and simulated rings can both play them.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from random import Random
from typing import Literal, NamedTuple

from ringserve.proof.bench.record import Crowd
from ringserve.protocol.plan.schema import Ring

Kind = Literal["lose", "stop", "slow", "lose-gateway", "lose-loader", "reload"]
HEAD, MIDDLE, ALL = (0,), (3,), tuple(range(6))
WARM_S = 45
WARM_UP = (Crowd(0, 15, 2), Crowd(15, 40, 1.4))
"""More conversations start at first, which fills a cell in 45 s in place of two minutes."""


@dataclass(frozen=True)
class Act:
    kind: Kind
    count: int = 1
    """How many rings or gateways it strikes, unless `share` of the rings is more."""
    share: float = 0
    hosts: tuple[int, ...] = MIDDLE
    at_s: float = 0
    for_s: float = math.inf
    """It is undone after this long, or when the scene ends."""
    stop_s: float = math.inf
    every_s: float = math.inf
    """It comes for `stop_s`, at a random moment in each span of this length."""


@dataclass(frozen=True)
class Scene:
    length_s: float
    acts: tuple[Act, ...] = ()
    settle_s: float = 0
    """Requests are scored from this far into the scene."""
    cause_ends_s: float = 0
    """Recovery is timed from then."""
    times: float = 1
    """The traffic is this many times the usual, until the cause or else the scene ends."""
    retries: int = 0


_RELOAD = Act("reload")
_TENTH = (
    Act("lose", share=0.1, at_s=30),
    Act("lose-gateway", 2, at_s=30),
    Act("lose-loader", at_s=30, for_s=10),
)
_SHORTAGE = Act("stop", share=1, hosts=ALL, for_s=30, stop_s=0.06, every_s=0.11)
SCENES = {
    "steady": Scene(30),
    "lose-host": Scene(15, (Act("lose"),)),
    "lose-head": Scene(15, (Act("lose", hosts=HEAD),)),
    "false-alarm": Scene(15, (Act("stop", share=0.5, for_s=1),)),
    "ring-and-gateway": Scene(30, (Act("lose"), Act("lose-gateway", 2))),
    "sick": Scene(50, (Act("stop", share=0.2, stop_s=0.3, every_s=1),), settle_s=20),
    "slow": Scene(50, (Act("slow", share=0.2),), settle_s=20),
    "overload": Scene(100, settle_s=40, times=2.5, retries=5),
    "crowd": Scene(75, cause_ends_s=30, times=4.15, retries=5),
    "shortage": Scene(75, (_SHORTAGE,), cause_ends_s=30),
    "reload": Scene(150, (_RELOAD,)),
    "lose-tenth": Scene(80, (_RELOAD, *_TENTH), cause_ends_s=30),
}


class Strike(NamedTuple):
    at_s: float
    kind: Kind
    node: str
    for_s: float


def timed(names: Sequence[str], warm_s: float) -> Iterator[tuple[float, Scene]]:
    """The scenes follow each other, so that they share one warm-up."""
    scenes = [SCENES[name] for name in names]
    starts = itertools.accumulate((scene.length_s for scene in scenes), initial=warm_s)
    return zip(starts, scenes, strict=False)


def crowds(names: Sequence[str], warm_s: float) -> Iterator[Crowd]:
    yield from (crowd for crowd in WARM_UP if crowd.until_s <= warm_s)
    for at, scene in timed(names, warm_s):
        yield Crowd(at, at + (scene.cause_ends_s or scene.length_s), scene.times)


def strikes(
    names: Sequence[str], warm_s: float, rings: Sequence[Ring], gateways: int, random: Random
) -> Iterator[Strike]:
    """Each act takes the rings or gateways that have been spared the longest."""
    next_rings = itertools.cycle(random.sample(rings, len(rings)))
    next_gateways = itertools.cycle(f"gw{number + 1}" for number in range(gateways))
    for at, scene in timed(names, warm_s):
        for act in scene.acts:
            count = max(act.count, round(act.share * len(rings)))
            if act.kind in ("lose-loader", "reload"):
                nodes = ["loader"]
            elif act.kind == "lose-gateway":
                nodes = list(itertools.islice(next_gateways, min(count, gateways - 1)))
            else:
                struck = itertools.islice(next_rings, count)
                nodes = [r.hosts[n * len(r.hosts) // len(ALL)] for r in struck for n in act.hosts]
            end = at + min(act.at_s + act.for_s, scene.length_s)
            for node in dict.fromkeys(nodes):
                yield from repeated(act, node, at + act.at_s, end, random)


def repeated(act: Act, node: str, start: float, end: float, random: Random) -> Iterator[Strike]:
    if math.isinf(act.every_s):
        yield Strike(start, act.kind, node, end - start)
    for number in range(int((end - start) / act.every_s)):
        at_s = start + number * act.every_s + random.uniform(0, act.every_s - act.stop_s)
        yield Strike(at_s, act.kind, node, act.stop_s)
