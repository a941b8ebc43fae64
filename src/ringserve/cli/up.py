"""`ringserve up`: run a whole cluster on this machine, each node a process of its own."""

import argparse
import asyncio
import errno
import json
import os
import shlex
import signal
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from ringserve.backends.interface import Pin
from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.local import replicas, start
from ringserve.cli.local.example import write_example
from ringserve.cli.local.layout import Memory, lay_out
from ringserve.cli.local.processes import Listing, Node, Processes, dismiss_keepers, trim_logs
from ringserve.cli.terminal import count, say, show_result
from ringserve.gateway.tenants import ApiKeys
from ringserve.loader.monitor import tokens
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.node import raise_file_limit
from ringserve.protocol.operator import Status
from ringserve.protocol.plan.schema import Plan
from ringserve.system import store_url
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably
from ringserve.weights.pinning import read_plan

STARTING_S = 5.0
"""For this long, a loader that does not answer yet is no news."""
REPEAT_S = 0.5
"""A second signal skips the orderly stop, unless it comes this soon: wrappers often send two."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "plan", type=Path, nargs="?", metavar="PLAN", help="default: the Tessaly example"
    )
    parser.add_argument(
        "--port",
        type=options.whole_number(0, 65535),
        default=8000,
        metavar="P",
        help="the first gateway's port; 0 picks free ones (default: %(default)s)",
    )
    parser.add_argument(
        "--gateways", type=options.whole_number(1, 256), metavar="N", help="default: 1"
    )
    parser.add_argument(
        "--spare-hosts",
        type=options.names,
        action="extend",
        default=[],
        metavar="A,B",
        help="also start agents for these hosts, for later plans",
    )
    parser.add_argument(
        "--api-keys", type=Path, metavar="FILE", help='TOML, with one `tenant = "key"` a line'
    )
    stores = parser.add_mutually_exclusive_group()
    stores.add_argument(
        "--replicated",
        action="store_true",
        help="run a production cluster's store: three loaders on three etcd members",
    )
    stores.add_argument(
        "--store",
        type=store_url.from_command_line,
        metavar="URL",
        help="keep the journal in this PostgreSQL",
    )
    parser.add_argument(
        "--loaders",
        type=options.whole_number(1, 16),
        metavar="N",
        help="with a shared store: one leads, others stand by (default: 1, or 3 if replicated)",
    )
    parser.add_argument(
        "--encrypt-rows",
        action="store_true",
        help="encrypt the rows between agents, as between machines, to measure what that costs",
    )
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    folder = args.cluster.resolve()
    try:
        _up(args, folder)
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        raise RingserveError(f"cannot write in {folder}: {error.strerror}") from error


def _up(args: argparse.Namespace, folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    start.lock_folder(folder)
    start.refuse_foreign(folder)
    start.refuse_leftovers(folder)
    (folder / "nodes.json").unlink(missing_ok=True)
    given = read_plan(args.plan) if args.plan else None
    memory = Memory.read(folder)
    members = replicas.lay_out(args, folder, memory)
    memory.store = args.store or memory.store
    memory.api_keys = str(args.api_keys.absolute()) if args.api_keys else memory.api_keys
    if memory.api_keys:
        ApiKeys(Path(memory.api_keys))
    memory.example &= given is None
    if memory.example:
        given = read_plan(write_example(folder))
    os.environ.pop("RINGSERVE_STORE", None)  # That is a real deployment's, not this folder's.
    raise_file_limit()
    hosts = [host for ring in given[0].rings for host in ring.hosts + ring.standby] if given else []
    nodes, reservations = lay_out(args, folder, memory, hosts)
    try:
        asyncio.run(_supervise(args, folder, memory, nodes + members, given))
    finally:
        (folder / "nodes.json").unlink(missing_ok=True)
        for reservation in reservations:
            reservation.close()


async def _supervise(
    args: argparse.Namespace,
    folder: Path,
    memory: Memory,
    nodes: list[Node],
    given: tuple[Plan, Pin] | None,
) -> None:
    loop = asyncio.get_running_loop()
    stop = asyncio.Event()
    hurry = asyncio.Event()
    early_deaths: list[str] = []

    async def come_up() -> None:
        try:
            if members := [node for node in nodes if node.role == replicas.ROLE]:
                announce_start()
                processes.start(members)
                await replicas.wait_for_quorum(str(memory.store))
            start.settle_folder(folder, nodes, memory)
            if not members:
                announce_start()
            processes.start([node for node in nodes if node not in members])
            client = Client(folder, patient=True, quiet_s=STARTING_S)
            await start.load_or_resume(client, memory, given, nodes, args.plan)
            _announce(args, folder, memory, nodes, await start.wait_until_serving(client, nodes))
        except Exception:
            stop.set()
            raise

    def announce_start() -> None:
        roles = [node.role for node in nodes]
        nouns = {role: "etcd member" if role == replicas.ROLE else role for role in roles}
        counts = ", ".join(count(roles.count(role), noun) for role, noun in nouns.items())
        say(f"starting {counts}; their logs are under {folder}")

    def ended(node: Node, code: int) -> None:
        if code < 0:
            news = f"{node} was ended by signal {-code} ({signal.strsignal(-code)})"
        else:
            news = f"{node} exited with status {code}" + (f": {node.last_words()}" if code else "")
        if coming_up.done():
            with suppress(OSError):
                say(f"{news}; its argv in nodes.json restarts it")
        else:
            early_deaths.append(f"{news} (its log is {node.log})")
            stop.set()

    def interrupted() -> None:
        stop.set()
        loop.call_later(REPEAT_S, on_signals, hurry.set)

    def on_signals(handler: Callable[[], None]) -> None:
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, handler)

    on_signals(interrupted)
    processes = Processes(ended)
    coming_up = asyncio.create_task(come_up())
    trimming = asyncio.create_task(trim_logs(nodes))
    try:
        await stop.wait()
    finally:
        coming_up.cancel()
        trimming.cancel()
        await processes.stop(nodes, hurry)
        with suppress(RingserveError):  # The cluster may not have been made.
            dismiss_keepers(Cluster(folder).id, nodes)
    if early_deaths:
        raise RingserveError(early_deaths[0])
    with suppress(asyncio.CancelledError):
        await coming_up


def _announce(
    args: argparse.Namespace, folder: Path, memory: Memory, nodes: list[Node], status: Status
) -> None:
    listing = Listing([f"http://{node.address}" for node in nodes if node.role == "gateway"], nodes)
    write_durably(folder / "nodes.json", msgspec.json.format(msgspec.json.encode(listing)))
    urls = listing.gateways
    serving = [row for row in status.loads if row.state in ("serving", "draining")]
    if not serving:
        show_result(args.json, listing, "Nothing is loaded: `ringserve load PLAN` starts a model.")
        return
    # A model's newest generation speaks for it, but a canary only if it is alone.
    serving.sort(key=lambda row: row.share is None)
    first, *others = {row.name: row for row in serving}.values()
    body = {
        "model": first.name,
        "messages": [{"role": "user", "content": "Hello"}],
        "max_tokens": 16,
    }
    key = ' -H "Authorization: Bearer $KEY"' if memory.api_keys else ""
    show_result(
        args.json,
        listing,
        f"Generation {first.generation} of {first.name} is serving at {', '.join(urls)}. "
        "Ctrl-C stops everything.",
        *(f"So is generation {row.generation} of {row.name}." for row in others),
        *_page(nodes, status),
        f"Try it, with a KEY from {memory.api_keys}:" if key else "Try it:",
        "",
        f"curl {urls[0]}/v1/chat/completions{key} -H 'Content-Type: application/json' "
        f"-d {shlex.quote(json.dumps(body))}",
    )


def _page(nodes: list[Node], status: Status) -> list[str]:
    return [
        f"Live page: {tokens.link(node.monitor.removeprefix('http://'), token)}"
        for node in nodes
        if (node.role, node.name) == ("loader", status.loader)
        for token in tokens.read(Path(node.state_dir))[:1]
    ]
