"""`ringserve credentials`: hand each machine its own role's credential, and replace them all."""

import argparse
import time
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.terminal import say, show_result
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster

HANDSHAKES_END_S = 1.0
"""Between the steps of --all, so that a handshake under way does not straddle two of them."""
NEWS = {
    "prepare": "Step 1 of 3: the new authority is trusted beside the old.",
    "switch": "Step 2 of 3: links move to the new credentials.",
    "finish": "Step 3 of 3: the old credentials open no more links, and theirs end.",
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
    for action in (export, rotate):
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
    step = credentials.rotate(cluster)
    while args.all and step != "finish":
        say(NEWS[step])
        time.sleep(HANDSHAKES_END_S)
        step = credentials.rotate(cluster)
    lines = [NEWS[step]]
    if not args.all:
        then = "." if step == "finish" else ", and only then run this command again."
        lines.append(f"Export and copy the folder of every other machine{then}")
    show_result(args.json, {"step": step, "finished": step == "finish"}, *lines)
