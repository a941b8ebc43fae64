"""Brings a local cluster's folder, and then its load, to the point where it serves."""

import asyncio
import fcntl
import hashlib
import http.client
import os
import shlex
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from ringserve.backends.earlier_pins import as_earlier_written
from ringserve.backends.folder import has_arithmetic
from ringserve.backends.interface import Pin
from ringserve.backends.registry import renewed
from ringserve.cli.client import Client
from ringserve.cli.init import create_cluster
from ringserve.cli.local.layout import Memory, made_by_up
from ringserve.cli.local.ports import HOST
from ringserve.cli.local.processes import Listing, Node, find_running
from ringserve.cli.terminal import say
from ringserve.client.link import ask_history
from ringserve.protocol.cluster import SETTINGS_FILE, Cluster, Settings
from ringserve.protocol.control import Load
from ringserve.protocol.operator import (
    Fetched,
    GetLoad,
    GetStatus,
    Saved,
    Settled,
    Status,
    Wait,
)
from ringserve.protocol.plan.diff import same_model
from ringserve.protocol.plan.schema import Limits, Plan
from ringserve.protocol.plan.url import is_url
from ringserve.system.errors import RingserveError
from ringserve.weights.pinning import read_plan, refuse_half_replaced

POLL_S = 0.1
EXPLAIN_S = 15.0
"""How often a start that drags on says what it is waiting for."""
STRAGGLER_S = 30.0
"""Once some ring serves, how long a resumed cluster's other rings are waited for."""
HELD = "halted", "awaiting_copies", "awaiting_marks"
"""The kinds of problem that keep a loader from starting anything."""
HELD_S = 2.0
"""Once every node has joined, such a problem lasts this long only if it needs an operator."""
REASON = "ringserve up"
DRAIN_S_OF_050 = 180
LOST_S_OF_050 = 5
MIRROR_ROWS_OF_060 = 600_000


def lock_folder(folder: Path) -> None:
    """Hold the folder until this process ends."""
    try:
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise RingserveError(
            f"another `ringserve up` is running on {folder}; stop it, or pass another --cluster"
        ) from None


def refuse_foreign(folder: Path) -> None:
    if (folder / SETTINGS_FILE).exists():
        for address in Cluster(folder).settings.loaders:
            if not address.startswith(f"{HOST}:"):
                raise RingserveError(
                    f"{folder} belongs to a cluster whose loader is at {address}; "
                    "give `up` a folder of its own with --cluster"
                )
        # `up` picks new ports, which would cut that cluster's nodes off from their loader.
        if not made_by_up(folder):
            raise RingserveError(
                f"{folder} belongs to a cluster that `up` did not make; "
                "give `up` a folder of its own with --cluster"
            )


def refuse_leftovers(folder: Path) -> None:
    """Refuse to start beside a node that was restarted by hand and has outlived the last `up`."""
    with suppress(OSError, msgspec.DecodeError):
        listing = msgspec.json.decode((folder / "nodes.json").read_bytes(), type=Listing)
        for process, node in find_running(listing.nodes).items():
            raise RingserveError(
                f"{node} is still running, as process {process.pid}; stop it first"
            )


def settle_folder(folder: Path, nodes: list[Node], memory: Memory) -> None:
    """Create the cluster, or point the one that is there at these loaders."""
    loaders = [node for node in nodes if node.role == "loader"]
    addresses = tuple(node.address for node in loaders)
    if (folder / SETTINGS_FILE).exists():
        Settings(Cluster(folder).id, addresses).write(folder)
    else:
        state_dir = Path(loaders[0].state_dir)
        state_dir.mkdir(mode=0o700, exist_ok=True)
        create_cluster(folder, memory.store or state_dir, addresses)
        memory.write(folder)


async def load_or_resume(
    client: Client,
    memory: Memory,
    given: tuple[Plan, Pin] | None,
    nodes: list[Node],
    path: Path | None = None,
) -> None:
    """Load the plan if it has changed since `up` last loaded it. Otherwise resume the journal."""
    await client.ask(GetStatus(), Status)
    memory.write(client.cluster.folder)  # Only now, so that a mistyped --store is not remembered.
    await _wait_for_nodes(client, nodes)
    live, models = await _newest(client, given[0].name if given else "")
    if given and live and await _has_other_pin(client, memory, *given, live):
        memory.plan = next(_digests(*given))
        memory.write(client.cluster.folder)
    if given is None or (live and _stays(live, memory, *given)):
        if live:
            say(f"resuming generation {live.generation} from the journal")
        return
    if path and is_url(given[0].model):  # Only a running loader knows what was last read there.
        await asyncio.to_thread(read_plan, path, None, client.last_read)
    last = (await client.ask(GetLoad("read", given[0].model), Fetched)).load
    before = (last.pin.inventory or None) if last else None
    refuse_half_replaced(given[0].model, given[1], lambda _: before)
    memory.plan = ""  # If this load is interrupted, the last plan is no longer the one to resume.
    memory.write(client.cluster.folder)
    save = msgspec.structs.replace(client.new_save(*given), reason=REASON)
    # A new name takes the place of the model that `up` loaded, and never of the operator's own.
    if len(models) == 1 and given[0].name not in models:
        rows = (await ask_history(client)).loads
        own = tuple(row.name for row in rows if row.reason == REASON and row.state != "failed")
        save = msgspec.structs.replace(save, replaces=own[-1:] == models)
    generation = (await client.ask(save, Saved)).generation
    say(f"generation {generation} is saved")
    await client.ask(Wait(generation), Settled)
    memory.plan = next(_digests(*given))
    memory.write(client.cluster.folder)


async def _newest(client: Client, name: str) -> tuple[Load | None, tuple[str, ...]]:
    """The newest load of that model, or else of the oldest model, and all the live models."""
    fetched = await client.ask(GetLoad("newest", name), Fetched)
    if fetched.load is None and fetched.models:
        fetched = await client.ask(GetLoad("newest", fetched.models[0]), Fetched)
    return fetched.load, fetched.models


async def _wait_for_nodes(client: Client, nodes: list[Node]) -> None:
    """Wait for every node, since any may halt the loader, and every gateway tries a new load."""
    told, held_s = "", 0.0
    while True:
        status = await client.ask(GetStatus(), Status)
        if _all_joined(status, nodes):
            held_s += POLL_S
            held = next((each for each in status.problems if each.kind in HELD), None)
            if held is None:
                return
            if held.kind != told and held_s >= HELD_S:
                told = held.kind
                words = ["forget", "ROLE", "NAME"] if "`forget`" in held.text else ["recover"]
                command = shlex.join(["ringserve", *words, "--cluster", str(client.cluster.folder)])
                say(held.text)
                say(f"`up` goes on once you have run this in another terminal: {command}")
        await asyncio.sleep(POLL_S)


def _stays(live: Load, memory: Memory, plan: Plan, pin: Pin) -> bool:
    if memory.example:  # It lies in the cluster's folder, and moves with it.
        return not (_has_moved(live) and same_model(live.pin, pin))
    return memory.plan in _digests(plan, pin)


def _has_moved(load: Load) -> bool:
    return not (is_url(load.plan.model) or Path(load.plan.model).exists())


async def _has_other_pin(client: Client, memory: Memory, plan: Plan, pin: Pin, live: Load) -> bool:
    """Whether `up` last loaded this plan and these weights, under a pin that has been renewed."""
    if not memory.plan or memory.plan in _digests(plan, pin):
        return False
    own = [row for row in (await ask_history(client)).loads if row.reason == REASON]
    load = (await client.ask(GetLoad(own[-1].generation), Fetched)).load if own else None
    # The journal keeps only its newest loads.
    pins = [load.pin] if load else list(as_earlier_written(pin, live.pin))
    return any(
        memory.plan in _digests(plan, each)
        and same_model(each, pin)
        and has_arithmetic(renewed(each), pin.arithmetic)
        for each in pins
    )


def _digests(plan: Plan, pin: Pin) -> Iterator[str]:
    """The digest to store, and then those that 0.5.0 or 0.6.0 may have stored for the same file.

    They leave out the date, and optional settings that are not in use.
    """
    plan_fields, pin_fields = msgspec.to_builtins((plan, pin.bare))
    pin_fields.pop("date", None)
    for ring in plan_fields["rings"]:
        if not ring["standby"]:
            del ring["standby"]
    limits = plan_fields["limits"]
    del limits["lost_s"]
    if plan.limits.host_cache_rows is None:
        del limits["host_cache_rows"]

    def digest(**more_limits: float) -> str:
        fields = plan_fields | {"limits": limits | more_limits}, pin_fields
        return hashlib.sha256(msgspec.msgpack.encode(fields, order="sorted")).hexdigest()

    lost_s = plan.limits.lost_s
    yield digest() if lost_s == Limits().lost_s else digest(lost_s=lost_s)
    if (limits.pop("spare_after_s"), limits.pop("mirror_rows")) == (
        Limits().spare_after_s,
        Limits().mirror_rows,
    ):
        if plan.reload.drain_s is None:
            plan_fields["reload"]["drain_s"] = DRAIN_S_OF_050
        yield digest(lost_s=lost_s)
        if lost_s in (Limits().lost_s, LOST_S_OF_050):
            yield digest()
        of_060 = {"spare_after_s": Limits().spare_after_s, "mirror_rows": MIRROR_ROWS_OF_060}
        yield digest(**of_060) if lost_s == Limits().lost_s else digest(**of_060, lost_s=lost_s)


def _all_joined(status: Status, nodes: list[Node]) -> bool:
    expected = {(node.role, node.name) for node in nodes if node.role in ("agent", "gateway")}
    return expected <= {(row.role, row.name) for row in status.nodes if row.connected}


async def wait_until_serving(client: Client, nodes: list[Node]) -> Status:
    """Wait for every node to join, and then for the rings and gateways, unless none is loaded."""
    clock = asyncio.get_running_loop().time
    gateways = [node.address for node in nodes if node.role == "gateway"]
    explain_at = clock() + EXPLAIN_S
    enough_at = None
    while True:
        status = await client.ask(GetStatus(), Status)
        if _all_joined(status, nodes):
            if not status.rings:
                return status
            if await asyncio.to_thread(all, map(_healthy, gateways)):
                enough_at = enough_at or clock() + STRAGGLER_S
                serving = (row.healthy for row in status.rings if row.state == "serving")
                if all(serving) or clock() > enough_at:
                    return status
        if clock() > explain_at:
            explain_at = clock() + EXPLAIN_S
            say(f"waiting: {status.problems[0].text if status.problems else 'nodes are starting'}")
        await asyncio.sleep(POLL_S)


def _healthy(address: str) -> bool:
    try:
        with closing(http.client.HTTPConnection(address, timeout=1)) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
