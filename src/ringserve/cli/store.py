"""`ringserve store`: set up and run the three etcd members of a replicated store."""

import argparse
import logging
import re
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.terminal import show_result
from ringserve.log.etcd import folders, member
from ringserve.system.errors import RingserveError
from ringserve.system.logs import JsonLog


def _hosts(text: str) -> list[str]:
    hosts = [host.strip() for host in text.lower().split(",")]
    for host in hosts:
        if not re.fullmatch(r"[a-z0-9][a-z0-9.-]{0,62}", host) or host == folders.LOADERS:
            raise RingserveError(f"{host!r} cannot be a member; give a host's name or IPv4 address")
    if not len(hosts) == len(set(hosts)) == folders.MEMBERS:
        raise RingserveError("a replicated store has three members, each on a host of its own")
    return hosts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    summary = "write the settings and certificates of each member, and of the loaders"
    write = actions.add_parser("write", help=summary, description=summary)
    write.add_argument("folder", type=Path, metavar="DIR")
    write.add_argument("--members", type=_hosts, required=True, metavar="A,B,C", help="their hosts")
    write.add_argument(
        "--in-place", action="store_true", help="for use where they are written, and not in /etc"
    )
    summary = "run a member"
    etcd = actions.add_parser("etcd", help=summary, description=summary)
    etcd.add_argument("--state-dir", type=Path, required=True, metavar="DIR")
    summary = "start two waiting members without the third, whose disk you declare lost"
    start = actions.add_parser("start", help=summary, description=summary)
    start.add_argument("--without", type=str.lower, required=True, metavar="HOST")
    for action in (etcd, start):
        action.add_argument("folder", type=Path, metavar="DIR", help="this member's settings")
    for action in (write, start):
        options.add_json(action)


def run(args: argparse.Namespace) -> None:
    folder = args.folder.resolve()
    if args.action == "etcd":
        logging.basicConfig(level=logging.INFO, handlers=[JsonLog("etcd", folder.name)])
        member.run(folder, args.state_dir.resolve())
    if args.action == "start":
        started = member.start_without(folder, args.without)
        news = "The other two members " + ("have started." if started else "are running already.")
        show_result(args.json, {"started": started}, news)
        return
    url = folders.write(folder, args.members, in_place=args.in_place)
    copy = (
        f"Copy each member's to {folders.ON_A_MEMBER} on its host, "
        f"and `{folders.LOADERS}` to {folders.ON_A_LOADER} on each loader's."
    )
    show_result(
        args.json,
        {"folder": str(folder), "members": args.members, "url": url},
        f"Wrote a folder for each member, and one for the loaders, in {folder}. Keep it private.",
        *([] if args.in_place else [copy]),
    )
