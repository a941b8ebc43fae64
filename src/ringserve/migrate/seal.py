"""The assignment under a seal in format 1. Only a loader reads it."""

import zlib
from collections.abc import Iterator

import msgspec
from msgspec import Struct

from ringserve.loader.adoption import packed
from ringserve.migrate import assignment
from ringserve.migrate.journal import fold, records, today
from ringserve.migrate.runs import Run
from ringserve.protocol.control import AssignedLoad, Assignment
from ringserve.protocol.usage import NEVER


class _AssignedLoad(Struct, frozen=True):
    load: records.Load
    states: dict[str, records.RingState]
    ring_names: tuple[str, ...] = ()
    completion: records.Completion | None = None
    took_over: bool = False


class _RestOrder(Struct, frozen=True):
    kind: str
    name: str
    drained: bool


class _Sealed(assignment.Stored, frozen=True):
    loads: tuple[_AssignedLoad, ...] = ()
    rest_orders: tuple[_RestOrder, ...] = ()
    rollback: int = 0
    runs: tuple[Run, ...] = ()


def unsealed(body: bytes) -> Assignment:
    old: _Sealed | bytes = msgspec.msgpack.Decoder(_Sealed | bytes).decode(body)
    if isinstance(old, bytes):
        old = msgspec.msgpack.decode(zlib.decompress(old), type=_Sealed)
    state = fold.State()
    for record in _records(old):
        state.apply(records.Entry(0, 0, record))
    loads = tuple(today.converted(AssignedLoad, assigned) for assigned in old.loads)
    gateways, agents = (
        tuple(sorted({run.name for run in old.runs if run.role == role and run.ended_at == NEVER}))
        for role in ("gateway", "agent")
    )
    standing = packed(today.standing(state))
    return msgspec.structs.replace(
        assignment.current(old), loads=loads, standing=standing, gateways=gateways, agents=agents
    )


def _records(old: _Sealed) -> Iterator[records.Record]:
    """A journal that would have led to the assignment, so that `recover` can take it."""
    drained = [order for order in old.rest_orders if order.drained]
    hosts, rings = (frozenset(o.name for o in drained if o.kind == k) for k in ("host", "ring"))
    yield records.RestingSet(hosts, rings)
    yield records.TookOver(old.rollback, rollback=True)
    for assigned in old.loads:
        number = assigned.load.generation
        yield records.LoadSaved(assigned.load, assigned.ring_names)
        for step in (
            records.RingState.PLACING,
            records.RingState.SERVING,
            records.RingState.DRAINING,
        ):
            names = tuple(name for name, state in assigned.states.items() if state >= step)
            yield records.RingsMoved(number, names, step)
        if assigned.completion:
            yield records.LoadCompleted(number, assigned.completion)
        if assigned.took_over:
            yield records.TookOver(number)
    yield records.Retired(today.converted(records.Tombstones, old.tombstones))
