"""`ringserve credentials`: hand each machine its own role's credential, and replace them all."""

import argparse
import signal
import sys
import time
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import say, show_result
from ringserve.client.control import Control
from ringserve.deploy import rotation
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.operator import Status
from ringserve.system.errors import RingserveError
from ringserve.system.files import sync_folder, write_durably

HANDSHAKES_END_S = 1.0
"""Between the steps of --all, so that a handshake under way does not straddle two of them."""
STORE_FOLLOWS_S = 20.0
"""The same pause with a replicated store, so that every member has applied the step."""
OF_THE_LOG = "halted", "awaiting_copies", "copies_away", "store_down", "store_lost"
UNREPORTED = "credentials/unreported-step"
"""Names a step from before it is taken until the operator has been told of it."""
BEFORE: dict[credentials.Step, credentials.Step] = {"switch": "prepare", "finish": "switch"}
"""Machines that miss one of these steps are cut off by the next. None is, by a new rotation."""
NEWS = {
    "prepare": "Step 1 of 3: the new authority is trusted beside the old.",
    "switch": "Step 2 of 3: links move to the new credentials.",
    "finish": "Step 3 of 3: the old credentials open no more links, and theirs end. "
    "So do the monitor's old tokens in this folder.",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    summary = "write a cluster folder for another machine, with only the credentials that it needs"
    export = actions.add_parser("export", help=summary, description=summary)
    export.add_argument("target", type=Path, metavar="DIR")
    export.add_argument(
        "--role", choices=credentials.ROLES, action="append", required=True, help="may be repeated"
    )
    names = export.add_mutually_exclusive_group()
    names.add_argument(
        "--name",
        type=options.name,
        help="the one agent or gateway that may use them; later exports to DIR keep it",
    )
    names.add_argument(
        "--any-name", action="store_true", help="let whoever holds them be any node of the role"
    )
    summary = "take the next of the three steps that replace every credential with no outage"
    rotate = actions.add_parser("rotate", help=summary, description=summary)
    rotate.add_argument(
        "--all",
        action="store_true",
        help="take every step now; only for nodes that all read this very folder, as under `up`",
    )
    rotate.add_argument(
        "--store-folder",
        type=Path,
        metavar="DIR",
        help="one that `store write` made; this rotation and all later ones then include it",
    )
    summary = "after a leak and a rotation, stop believing what the loader's earlier keys signed"
    revoke = actions.add_parser("revoke", help=summary, description=summary)
    revoke.add_argument(
        "--force",
        action="store_true",
        help="although a node is away, which may have the only record of an `unload`",
    )
    for action in (export, rotate, revoke):
        options.add_cluster(action)
        options.add_json(action)


def run(args: argparse.Namespace) -> None:
    cluster = Cluster(args.cluster)
    if args.action == "export":
        credentials.export(cluster, args.role, args.target, args.name, any_name=args.any_name)
        show_result(
            args.json,
            {"folder": str(args.target.resolve()), "roles": args.role},
            f"Wrote {args.target}, for {' and '.join(args.role)}. It holds a secret key.",
        )
        return
    if args.action == "revoke":
        if not args.force:
            _check_that_all_are_heard(Control(Client(args.cluster)).status())
        count = credentials.revoke(cluster)
        done = (
            f"Earlier keys that are now revoked: {count}. Give every loader its credential again."
        )
        show_result(args.json, {"revoked": count}, done)
        return
    if args.store_folder:
        _include(cluster, args.store_folder.resolve())
    has_store = rotation.members_in(cluster.folder / rotation.STORE)
    step = _rotate(cluster)
    while args.all and step != "finish":
        say(NEWS[step])
        _note_reported(cluster)
        time.sleep(STORE_FOLLOWS_S if has_store else HANDSHAKES_END_S)
        step = _rotate(cluster)
    lines = [NEWS[step]]
    if not args.all:
        then = "." if step == "finish" else ", and only then run this command again."
        lines.append(f"Export and copy the folder of every other machine{then}")
    show_result(args.json, {"step": step, "finished": step == "finish"}, *lines)
    sys.stdout.flush()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A run that fails must be safe to repeat.
    _note_reported(cluster)


def _check_that_all_are_heard(status: Status) -> None:
    """The log must have all that only an earlier key has signed."""
    doubts = [f"{row.role} {row.name} is away" for row in status.nodes if not row.connected]
    doubts += (each.text for each in status.problems if each.kind in OF_THE_LOG)
    if doubts:
        raise RingserveError(
            f"nothing was revoked, since {'; '.join(doubts)}. Start or `forget` each node, or pass "
            "--force"
        )


def _include(cluster: Cluster, store: Path) -> None:
    link = cluster.folder / rotation.STORE
    if not rotation.members_in(store):
        raise RingserveError(f"{store} is no folder that `ringserve store write` made")
    if link.resolve() == store:
        return
    if link.exists():
        raise RingserveError(f"this cluster's store has its folder already, at {link.resolve()}")
    if credentials.next_step(cluster) != "prepare":
        raise RingserveError("a store can join only at the first step; finish this rotation first")
    link.unlink(missing_ok=True)
    link.symlink_to(store)


def _rotate(cluster: Cluster) -> credentials.Step:
    """Take the next step, or only complete the last if its run ended before it could report it."""
    if (link := cluster.folder / rotation.STORE).is_symlink() and not link.exists():
        raise RingserveError(f"{link.readlink()} is gone; pass --store-folder, or delete {link}")
    rotation.follow(cluster.folder)
    step, note = credentials.next_step(cluster), cluster.folder / UNREPORTED
    if note.exists() and note.read_text(errors="replace") == BEFORE.get(step):
        return BEFORE[step]
    write_durably(note, step.encode())
    credentials.leave_to_owner(note)
    credentials.rotate(cluster)
    rotation.follow(cluster.folder)
    return step


def _note_reported(cluster: Cluster) -> None:
    (note := cluster.folder / UNREPORTED).unlink(missing_ok=True)
    sync_folder(note.parent)
