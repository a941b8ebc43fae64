"""`ringserve page`: the live page on this machine, fed by whichever loader leads."""

import argparse
import asyncio

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.cli.terminal import show_result
from ringserve.loader.monitor import tokens
from ringserve.loader.monitor.server import Monitor
from ringserve.protocol.link import advertised, bind
from ringserve.protocol.operator import GetStatus, Status
from ringserve.system.errors import RingserveError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--port", type=int, default=0, help="on loopback (default: any free one)")
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    client = Client(args.cluster)
    token = tokens.new()
    client.call(GetStatus(), Status)

    async def status() -> Status | None:
        try:
            return await client.ask(GetStatus(), Status)
        except RingserveError:
            return None

    listener = bind(f"127.0.0.1:{args.port}")
    monitor = Monitor(listener, lambda: [token], status)
    url = tokens.link(advertised(listener, None), token)
    show_result(args.json, {"url": url}, f"Open {url}", "The link works until Ctrl-C.")
    asyncio.run(monitor.run())
