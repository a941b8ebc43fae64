"""How the commands that send requests find the gateways and their API key."""

import argparse
import json
import os
from contextlib import suppress

from ringserve.cli import options
from ringserve.cli.client import Client
from ringserve.protocol.operator import GetStatus, Status
from ringserve.system.errors import RingserveError

NEEDS_KEY = "the gateway needs a valid API key in RINGSERVE_API_KEY"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_cluster(parser)
    text = "a gateway, which `batch` takes several of (default: the cluster's)"
    parser.add_argument("--url", action="append", help=text)


def urls(args: argparse.Namespace) -> list[str]:
    if args.url:
        return [url if "://" in url else f"http://{url}" for url in args.url]
    # What `up` wrote works even while the loader is down.
    with suppress(OSError, ValueError, LookupError):
        return list(json.loads((args.cluster / "nodes.json").read_bytes())["gateways"])
    nodes = Client(args.cluster).call(GetStatus(), Status).nodes
    if found := [node.address for node in nodes if node.role == "gateway" and node.connected]:
        return found
    raise RingserveError("the cluster has no gateway running")


def headers() -> dict[str, str]:
    key = os.environ.get("RINGSERVE_API_KEY", "").strip()
    if not (key.isascii() and key.isprintable()):
        raise RingserveError("RINGSERVE_API_KEY must be printable ASCII")
    return {"Content-Type": "application/json"} | (
        {"Authorization": f"Bearer {key}"} if key else {}
    )
