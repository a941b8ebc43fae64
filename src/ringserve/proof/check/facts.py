"""Indexes and facts derived from a history, shared by the checks of all the promises."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from ringserve.proof.history import (
    Event,
    Exchange,
    Fault,
    LoadCommand,
    Processes,
    ReplaceCommand,
    Settled,
    UnloadCommand,
)
from ringserve.proof.oracle import Oracle
from ringserve.protocol.plan.schema import Ring

DISK_LOSSES = ("wipe", "old-disk", "power-loss")
E = TypeVar("E", bound=Event)


@dataclass(frozen=True)
class Slack:
    """Tolerances that only a hang should exceed. They are not performance targets."""

    stop_s: float = 15
    """For a host that is in touch with a loader to stop a retired stage."""
    restart_s: float = 30
    """For a restarted node to be back at work."""
    skew_s: float = 0
    """How far the clocks of merged histories may differ."""


class Facts:
    def __init__(self, events: Iterable[Event], oracle: Oracle, slack: Slack) -> None:
        self.events = sorted(events, key=lambda event: event.at)
        self.oracle = oracle
        self.slack = slack
        self.began_at = self.events[0].at if self.events else 0.0
        self.exchanges = self.all(Exchange)
        self.gateways = {exchange.gateway for exchange in self.exchanges}
        self.loads = self.all(LoadCommand)
        self.unloads = self.all(UnloadCommand)
        self.replaces = self.all(ReplaceCommand)
        self.faults = self.all(Fault)
        self.lists = self.all(Processes)
        self.settlements = self.all(Settled)
        self.first_load: dict[int, LoadCommand] = {}
        for load in self.loads:
            if load.generation is not None:
                self.first_load.setdefault(load.generation, load)
        self.models = {generation: load.model for generation, load in self.first_load.items()}
        """Each generation's weights. `answers` adds the generations that no `load` reported."""
        self.names = {load.name for load in self.loads} - {""}
        self._name_of = {e.generation: e.body.get("model") for e in self.exchanges if e.generation}
        self._name_of |= {generation: load.name for generation, load in self.first_load.items()}
        self.requests = _requests(self.exchanges)
        """Each request's exchanges: its first, and then its resends."""
        self._retirements: dict[int, LoadCommand | UnloadCommand | None] = {}

    def all(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]

    def spare_hosts(self, generation: int, ring: str, at: float) -> set[str]:
        """Where the ring's stages may have moved to by then.

        That is a host that an operator gave to `replace`, or once there has been a fault, one of
        the ring's standbys. A host of the plan becomes one only after its own stages have moved to
        such a host, and then also for the rings that share a standby with its own. A ring that a
        later load has stopped returns with the takeovers that its model had meanwhile. Nothing else
        may move a stage.
        """
        at += self.slack.skew_s
        hosts = {each.new for each in self.replaces if each.at <= at}
        if self.faults and self.faults[0].at <= at:
            rings = (r for load in self.loads if load.generation == generation for r in load.rings)
            for each in (each for each in rings if each.name == ring and each.standby):
                hosts.update(each.standby, self._relieved_earlier(generation, each))
                hosts.update(self._relieved(generation, each, at, hosts))
                for number, other in self._sharing(generation, each):
                    hosts.update(self._relieved(number, other, at, {*hosts, *other.standby}))
                    if number == generation and other.name != ring:
                        hosts.update(self._relieved_later(generation, other, at))
            if self._returned_at.get((generation, ring), math.inf) <= at:
                hosts.update(self._heirs(generation, ring, at, hosts))
        return hosts

    def _relieved(self, generation: int, ring: Ring, at: float, spares: set[str]) -> set[str]:
        """The ring's hosts whose stages have been seen on one of the spares, or on such a host."""
        found = set(spares)
        started: set[int] = set()  # A stage that first starts on a spare was placed there at once.
        for (index, host), since in self._first_seen[generation, ring.name].items():
            freed_at = since if index in started else min(since, self.first_load[generation].at)
            if freed_at <= at and host in found and index < len(ring.stages):
                found.add(ring.stages[index].host)
            started.add(index)
        return found - spares

    def _relieved_earlier(self, generation: int, ring: Ring) -> set[str]:
        """The hosts of the plan that the loader went back to, whose standbys it put in at once."""
        found: set[str] = set()
        while load := self.first_load.get(generation := self.first_load[generation].rolls_back):
            for past in load.rings or load.past_rings:
                if past.name == ring.name and past.same_slices(ring):
                    pairs = zip(past.stage_hosts, ring.stage_hosts, strict=True)
                    found.update(old for old, new in pairs if new in past.standby)
        return found.difference(ring.hosts)

    def _relieved_later(self, generation: int, ring: Ring, at: float) -> set[str]:
        """The hosts that the ring has left by stopping, and whose later stages have moved."""
        lists = [each for each in self.lists if each.at <= at and each.hosts is None]
        own = generation, ring.name
        used = {s.host for each in lists[-1:] for s in each.stages if (s.generation, s.ring) == own}
        found: set[str] = set()
        for load in self.loads if lists else ():
            if (later := load.generation or 0) > generation and self.is_of(generation, load.name):
                for each in load.rings or load.past_rings:
                    found |= self._relieved(later, each, at, set(each.standby))
        return found.intersection(ring.hosts) - used

    def _sharing(self, generation: int, ring: Ring) -> list[tuple[int, Ring]]:
        """The rings of this generation, and of other models, that name one of its standbys."""
        return [
            (load.generation, other)
            for load in self.loads
            if load.generation
            if load.generation == generation or not self.is_of(generation, load.name)
            for other in load.rings or load.past_rings
            if not set(other.standby).isdisjoint(ring.standby)
        ]

    def _heirs(self, generation: int, ring: str, at: float, spares: set[str]) -> set[str]:
        """The standbys of the model's rings since then that had a host in common with this one."""
        later = (load for load in self.loads if (load.generation or 0) >= generation)
        own = [load for load in later if load.at <= at and self.is_of(generation, load.name)]
        rings = [each for load in own for each in load.rings]
        planned = (r for load in own if load.generation == generation for r in load.rings)
        hosts = spares.union(*(each.hosts for each in planned if each.name == ring))
        named = {each.new for each in self.replaces if each.at <= at}
        heirs: set[str] = set()
        for each in rings * len(rings):  # A standby may be lost in its turn.
            if not named.union(each.hosts, each.standby).isdisjoint(hosts | heirs):
                heirs.update(each.standby)
        return heirs

    @cached_property
    def _returned_at(self) -> dict[tuple[int, str], float]:
        """For a generation and ring: when it was first listed as returned, or after being gone."""
        gone: set[tuple[int, str]] = set()
        before: set[tuple[int, str]] = set()
        returned: dict[tuple[int, str], float] = {}
        for listing in (each for each in self.lists if each.hosts is None):
            present = {(stage.generation, stage.ring) for stage in listing.stages}
            returned = dict.fromkeys(present & {*gone, *listing.returned}, listing.at) | returned
            gone, before = gone | (before - present), present
        return returned

    @cached_property
    def _first_seen(self) -> dict[tuple[int, str], dict[tuple[int, str], float]]:
        """For a generation and ring: when each stage was first listed on each host, in order."""
        seen: dict[tuple[int, str], dict[tuple[int, str], float]] = defaultdict(dict)
        for listing in self.lists:
            for stage in listing.stages:
                seen[stage.generation, stage.ring].setdefault((stage.index, stage.host), listing.at)
        return seen

    def retirement(self, generation: int) -> LoadCommand | UnloadCommand | None:
        """The command that first reported the generation's end."""
        if generation not in self._retirements:
            commands: list[LoadCommand | UnloadCommand] = [
                *(each for each in self.loads if each.complete and each.generation),
                *(each for each in self.unloads if not each.error),
            ]
            self._retirements[generation] = min(
                (each for each in commands if self._retires(each, generation)),
                key=lambda command: command.ended_at,
                default=None,
            )
        return self._retirements[generation]

    def _retires(self, command: LoadCommand | UnloadCommand, generation: int) -> bool:
        if isinstance(command, UnloadCommand):
            return command.generation == generation
        return generation < (command.generation or 0) and self.is_of(generation, command.name)

    def is_of(self, generation: int, name: str) -> bool:
        """Whether the generation is known to be one of this model's."""
        return len(self.names) < 2 or self._name_of.get(generation) == name

    def retired_at(self, generation: int) -> float:
        command = self.retirement(generation)
        return command.ended_at + self.slack.skew_s if command else math.inf

    def replacement(self, generation: int) -> LoadCommand | None:
        """The first newer load to be reported complete, also if an unload came before it."""
        newer = (load for load in self.loads if load.complete and self._retires(load, generation))
        return min(newer, key=lambda load: load.ended_at, default=None)

    def stopped_at(self, generation: int) -> float:
        """When the generation was surely fenced. Unconfirmed hosts may serve a cut-off gateway."""
        retired_at = self.retired_at(generation)
        proofs = [load.ended_at] if (load := self.replacement(generation)) else []
        proofs += [
            each.ended_at
            for each in self.unloads
            if each.generation == generation and not (each.error or each.unconfirmed_hosts)
        ]
        proofs += [each.at for each in self.all(Settled) if each.at > retired_at]
        return min(proofs, default=math.inf) + self.slack.skew_s

    def cut_off(self, gateway: str, start: float, end: float) -> bool:
        """Whether a fault may have kept the gateway from the loader at some time in the span."""
        return any(
            fault.role in ("loader", "store") or (fault.role, fault.name) == ("gateway", gateway)
            for fault in self.faults_during(start, end)
        )

    def missed(self, command: LoadCommand | UnloadCommand, exchange: Exchange) -> bool:
        """Whether the exchange's gateway was cut off during the command, and until just before."""
        gateway = exchange.gateway
        lately = self.slack.stop_s
        return self.cut_off(gateway, command.at - lately, command.ended_at) and self.cut_off(
            gateway, exchange.at - lately, exchange.at
        )

    def store_lost(self, start: float, end: float) -> bool:
        """Whether every copy of the log was lost within the span."""
        losses = (fault for fault in self.faults if fault.kind == "lost-log")
        return any(fault.at <= end and start <= fault.ended_at for fault in losses)

    def faults_during(self, start: float, end: float) -> list[Fault]:
        """The faults that were in force at some time in the span, or had only just been healed."""
        slack = self.slack
        return [
            fault
            for fault in self.faults
            if fault.at - slack.skew_s <= end
            and start <= fault.ended_at + slack.skew_s + slack.restart_s * (fault.kind != "pause")
        ]


def _requests(exchanges: list[Exchange]) -> list[list[Exchange]]:
    requests: list[list[Exchange]] = []
    by_key: dict[tuple[str, str], list[Exchange]] = {}
    for exchange in exchanges:
        key = exchange.key
        request = by_key.get((exchange.tenant, key)) if key else None
        if request is None:
            requests.append(request := [])
        request.append(exchange)
        if name := key or exchange.completion:
            by_key[exchange.tenant, name] = request
    return requests
