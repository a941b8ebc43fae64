"""`ringserve store`: set up and run three PostgreSQL servers that fail over by themselves."""

import argparse
import re
import sys
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.terminal import show_result
from ringserve.loader.replicated import folders, members
from ringserve.system.errors import RingserveError

PROGRAMS = {
    "etcd": (members.run_etcd, "run a member's etcd"),
    "postgres": (members.run_postgres, "run a member's Patroni, which runs its PostgreSQL"),
}


def _hosts(text: str) -> list[str]:
    hosts = [host.strip() for host in text.lower().split(",")]
    for host in hosts:
        if not re.fullmatch(r"[a-z0-9][a-z0-9.-]{0,62}", host) or host == folders.LOADERS:
            raise RingserveError(f"{host!r} cannot be a member; give a host's name or IPv4 address")
    if len(set(hosts)) != 3 or len(hosts) != 3:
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
    options.add_json(write)
    for name, (_, summary) in PROGRAMS.items():
        program = actions.add_parser(name, help=summary, description=summary)
        program.add_argument("folder", type=Path, metavar="DIR", help="this member's settings")
        program.add_argument("--state-dir", type=Path, required=True, metavar="DIR")


def run(args: argparse.Namespace) -> None:
    folder = args.folder.resolve()
    if args.action in PROGRAMS:
        members.check_installed()
        if not (folder / "patroni.yml").exists():
            raise RingserveError(f"{folder} is no member's folder; `store write` makes those")
        sys.exit(PROGRAMS[args.action][0](folder, args.state_dir.resolve()))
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
