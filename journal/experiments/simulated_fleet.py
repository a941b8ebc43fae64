"""Real gateways over real heads, in simulated time: steady, through a reload, and losing rings.

From the repository's root: python -m journal.experiments.simulated_fleet CASE:RATE[:SEED]
A case joins words with +: reload, rollback, loss, uneven, stolen, full, rings=N and gateways=N.
Unless full, a ring has 4 stages, and so a third of a Tessaly ring's speed. RATE is for each ring.
"""

import dataclasses
import itertools
import statistics
import sys
from collections import Counter
from random import Random

import numpy as np
from msgspec.structs import replace

from bench import simulated_reload as one
from ringserve.gateway.core import Gateway
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import AssignedLoad, Assignment, Current, Load, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.plan.schema import Plan, Ring, Stage
from ringserve.protocol.sessions import Tokens
from tests.schedule.model_ring import ModelRing, Shape

WARM_S, WINDOW_S, LOSS_AT_S, TAIL_S = 90, 100, 20, 15


class Clock:
    now, events, order = 0.0, [], itertools.count()


class Timed:
    """Puts rings and gateways on one clock."""

    now = property(lambda _: Clock.now, lambda _, now: setattr(Clock, "now", max(now, Clock.now)))
    _events = property(lambda _: Clock.events, lambda *_: None)
    _order = property(lambda _: Clock.order, lambda *_: None)


class FleetRing(Timed, ModelRing):
    name, gateways, lost = "", (), False

    def _call(self, *call):
        if not self.lost:
            super()._call(*call)

    def _carry_out(self, host):
        for order in self.cores[host].out:
            if hasattr(order, "gateway") and self.gateways:
                message = renamed(order.message, self.name)
                self.after(0.001, self.gateways[order.gateway]._from_head, message)
        super()._carry_out(host)

    def _deliver(self, message):
        pass

    def steal(self, jitter_ms):
        """Its machine is short of CPU time, by an amount that changes every few seconds."""
        self.shape = dataclasses.replace(
            self.shape, jitter_ms=jitter_ms * self.luck.uniform(0.4, 1.6)
        )
        self.after(4, self.steal, jitter_ms)


def renamed(message, name):
    return replace(message, ring=replace(message.ring, ring=name))


class FleetGateway(Timed, one.World):
    def __init__(self, rings, seed):
        self.rings, self.exchanges, self.unlimited = rings, [], False
        self.gateway = Gateway(self.now, Random(seed))
        self.after(Random(seed).random() / 4, self._tick_gateway)

    def _hear_status(self, status):
        pass

    def _to_head(self, message):
        ring = self.rings[message.ring.ring]
        number = ring.gateways.index(self)
        self.after(0.001, ring._call, "h0", "from_gateway", number, renamed(message, "ring"))

    def _from_head(self, message):
        view = self.gateway.rings.views.get(message.ring)
        for session, index, *_ in message.tokens if view and isinstance(message, Tokens) else ():
            if request := view.sessions.get(session):
                exchange = self.exchanges[request.arrival.client]
                exchange.first = min(exchange.first, self.now)
                exchange.longest_gap = max(exchange.longest_gap, self.now - exchange.last)
                exchange.count, exchange.last = index + 1, self.now
                exchange.ring = message.ring.ring
        if view:
            self._tell("from_head", message.ring.ring, message)


class Fleet(Timed):
    after, run = ModelRing.after, ModelRing.run

    def __init__(self, words, seed):
        self.random, self.sequence = Random(seed), itertools.count(1)
        layers = (8,) * 12 if "full" in words else (24,) * 4
        self.shape = Shape(layers, wire_us=13.7, check_order=False, **one.HOPS["usual"])
        count = int(words.get("rings", 10))
        self.rings = {f"r{n}": FleetRing(self.shape, 100 * seed + n) for n in range(count)}
        count = int(words.get("gateways", 8))
        self.gateways = [FleetGateway(self.rings, 100 * seed + n) for n in range(count)]
        slowdowns = itertools.cycle([1.4, 1.2, 1.1] * ("uneven" in words) + [1] * 7)
        for name, ring in self.rings.items():
            ring.name, ring.gateways = name, self.gateways
            ring.slowdown = [next(slowdowns)] * len(layers)
            for number in range(1, count):
                ring._call("h0", "gateway_joined", number)

    def assign(self, *states, rolled_back=False):
        rings = tuple(Ring(name, (Stage(name, 0, 0),)) for name in self.rings)
        loads = tuple(
            AssignedLoad(
                Load(number, number, Plan("model", "/model", rings), self.shape.pin(number)),
                dict.fromkeys(self.rings, state),
                on_trial=frozenset(self.rings if state == RingState.PLACING else ()),
                rolled_back=rolled_back and number == 1,
            )
            for number, state in enumerate(states, 1)
        )
        addresses = dict.fromkeys(self.rings, "host:1")
        assignment = Assignment(1, next(self.sequence), len(loads), loads, Tombstones(), addresses)
        for gateway in self.gateways:
            gateway._tell("from_loader", Current(self.now))
            gateway._tell("from_loader", SIGNER.sign(assignment))

    def say(self, *turn):
        self.random.choice(self.gateways).say(*turn)


def run(case, rate, seed=1):
    words = dict(word.partition("=")[::2] for word in case.split("+"))
    fleet = Fleet(words, seed)
    rings = list(fleet.rings.values())
    fleet.assign(RingState.SERVING)
    for ring, jitter_ms in zip(rings, [2.5, 1.5] * ("stolen" in words), strict=False):
        ring.luck = Random(seed + jitter_ms)
        ring.steal(jitter_ms)
    fleet.run(1)
    one.chat(fleet, seed, rate * len(rings))
    fleet.run(WARM_S)
    if words.keys() & {"reload", "rollback"}:
        for ring in rings:
            ring.load(2)
        fleet.assign(RingState.SERVING, RingState.PLACING)
        fleet.run(10)
        fleet.assign(RingState.DRAINING, RingState.SERVING, rolled_back="rollback" in words)
    began = fleet.now
    fleet.run(LOSS_AT_S)
    for ring in rings[9::10]:
        ring.lost = "loss" in words
    fleet.run(WINDOW_S - LOSS_AT_S + TAIL_S)
    everything = (each for gateway in fleet.gateways for each in gateway.exchanges)
    scored = [each for each in everything if 0 <= each.arrived - began < WINDOW_S]
    missed = [each for each in scored if not each.good]
    causes = Counter(
        "refused" if e.refused else "late" if e.late else "long" if e.longest_gap > 2 else "mean"
        for e in missed
    )
    gaps = [each.longest_gap for each in scored if each.longest_gap > 2] or [0]
    print(
        f"{case}:{rate}:{seed} good {statistics.mean(each.good for each in scored):.2%}",
        dict(causes),
        "long gaps",
        np.percentile(gaps, [50, 99]).round(1),
        "by 10 s",
        np.bincount([int(each.arrived - began) // 10 for each in missed]),
        "by ring",
        np.bincount([int(each.ring[1:]) for each in missed if each.count]),
        "of",
        np.bincount([int(each.ring[1:]) for each in scored if each.count]),
        "by generation",
        np.bincount([each.generation for each in missed]),
        "rows of the late",
        np.percentile([e.prompt - e.cached for e in missed if e.late] or [0], [10, 50, 90]).round(),
        f"read {sum(each.prompt - each.cached for each in scored) / len(scored):.0f}",
    )


if __name__ == "__main__":
    case, *numbers = sys.argv[1].split(":")
    run(case, *map(int, numbers))
