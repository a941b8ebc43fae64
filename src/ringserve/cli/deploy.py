"""`ringserve deploy`: install a cluster on many machines, under systemd."""

import argparse
import os
import shlex
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from ringserve import __version__
from ringserve.cli import agent, gateway, loader, options
from ringserve.cli.client import Client
from ringserve.cli.terminal import listed, say, show_result
from ringserve.client.control import Control
from ringserve.deploy import contents, folder, install, inventory, journal
from ringserve.deploy.machine import SETTINGS, Machine
from ringserve.deploy.upgrade import Upgrade
from ringserve.system.errors import RingserveError

RESERVED = ("--model-root", "--store", "--tls-cert", "--tls-key")
"""Options that `machines.toml` has keys for, besides those in every unit."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", metavar="ACTION", required=True)
    summary = "write an installer for each machine, and the files for Prometheus and Grafana"
    write = actions.add_parser("write", help=summary, description=summary)
    options.add_json(write)
    summary = (
        "write the installers, and run them over ssh in an order that keeps other nodes serving"
    )
    roll = actions.add_parser("upgrade", help=summary, description=summary)
    roll.add_argument(
        "--patience-s",
        type=options.whole_number(1, 86_400),
        default=600,
        metavar="S",
        help="how long a node may take to be healthy (default: %(default)s)",
    )
    for action in (write, roll):
        action.add_argument("file", type=Path, metavar="MACHINES", help="the machines, in TOML")
        action.add_argument("folder", type=Path, metavar="DIR", help="the cluster folder")
    summary = "make a new cluster's journal; run it once, on a loader's machine"
    init = actions.add_parser("init", help=summary, description=summary)
    summary = "install a machine's files and start its services; its installer runs this"
    own = actions.add_parser("install", help=summary, description=summary)
    own.add_argument("file", type=Path, metavar="FILE")
    own.add_argument(
        "--only", choices=(*inventory.KEYS, "none"), default="", help="restart no other role"
    )
    for action in (init, own):
        action.add_argument(
            "--root", type=Path, metavar="DIR", help="work below DIR, and touch no user or service"
        )


def run(args: argparse.Namespace) -> None:
    if args.action == "write":
        _write(args)
    elif args.action == "upgrade":
        control, machines = Control(Client(args.folder)), _machines(args)
        Upgrade(machines, args.folder.resolve(), control, say, args.patience_s).run()
        print(f"Every node runs ringserve {__version__}.")
    elif args.action == "init":
        say(f"A store that is still starting may take {journal.STORE_S:g} s.")
        made = journal.create(args.root or Path("/"))
        print("Made the journal." if made else "The cluster has a journal already.")
    else:
        try:
            machine = msgspec.json.decode(args.file.read_bytes(), type=Machine)
        except msgspec.DecodeError as error:
            raise RingserveError(f"{args.file} is not from an installer: {error}") from None
        system = install.Files(args.root) if args.root else install.Systemd(Path("/"))
        # A broken ssh must not leave a machine with half of one release and half of another.
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        for line in install.install(machine, system, args.only):
            with suppress(OSError):
                os.write(sys.stdout.fileno(), f"{machine.name}: {line}\n".encode())


def _machines(args: argparse.Namespace) -> inventory.Inventory:
    machines = inventory.read(args.file)
    for role in inventory.NODES:
        _check_options(machines, role, f"{args.file}: {role}.options")
    if args.folder.resolve().is_relative_to(SETTINGS):
        raise RingserveError(f"installers write to {SETTINGS}; keep the cluster folder elsewhere")
    return machines


def _write(args: argparse.Namespace) -> None:
    machines, target = _machines(args), args.folder.resolve()
    removed = folder.write(machines, target)
    name, host = next(iter(machines.hosts.items()))
    lines = [
        f"Wrote an installer for each machine. Keep {target} private.",
        "Run each as root on its machine, one at a time:",
        f"  ssh root@{host} sh < {shlex.quote(f'{args.folder}/machines/{name}.sh')}",
    ]
    if removed:
        lines.append(
            f"No role is left for {listed(removed)}. Such a machine's installer stops its "
            "services. Delete the installer afterwards."
        )
    result = {"folder": str(target), "machines": dict(machines.hosts), "removed": removed}
    show_result(args.json, result, *lines)


def _check_options(machines: inventory.Inventory, role: str, where: str) -> None:
    """A slip shows here, and not once a sound node has been stopped for it."""

    class Parser(argparse.ArgumentParser):
        def error(self, message: str) -> NoReturn:
            raise RingserveError(f"{where}: {message}")

    parser, own = Parser(allow_abbrev=False, add_help=False), machines.roles[role]
    {"loader": loader, "agent": agent, "gateway": gateway}[role].add_arguments(parser)
    taken = {*RESERVED, *contents.node_options(machines, role, own.machines[0])[::2]}
    for option in taken.intersection(word.partition("=")[0] for word in own.options):
        parser.error(f"{option} follows from the other keys, so leave it out")
    parser.parse_args(own.options)
