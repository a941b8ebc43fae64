"""`ringserve gateway`"""

import argparse
import asyncio
import os
import re
import socket
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

from ringserve.cli import options
from ringserve.gateway.api.fields import LABELS
from ringserve.gateway.explain.access_log import FILE_NAME, AccessLog, Tracing
from ringserve.gateway.origins import Origins
from ringserve.gateway.shell import Settings, Shell
from ringserve.gateway.site import Access
from ringserve.gateway.tenants import ApiKeys
from ringserve.gateway.web import https
from ringserve.migrate.node import upgrading
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity, split_address
from ringserve.protocol.link import advertised, bind
from ringserve.protocol.node import run_node
from ringserve.protocol.state_file import StateFile
from ringserve.system.errors import OptionError, RingserveError
from ringserve.weights.courier import Courier


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_node(parser, listen="127.0.0.1:8000")
    options.add_model_root(parser)
    parser.add_argument(
        "--api-keys",
        type=Path,
        metavar="FILE",
        help='one tenant = "key" a line, read again when it changes; needed beyond loopback',
    )
    parser.add_argument(
        "--allow-origin",
        action="append",
        default=[],
        metavar="ORIGIN",
        help="let web pages of this origin, such as https://example.com, use the API; repeatable",
    )
    parser.add_argument(
        "--public-metrics",
        action="store_true",
        help="serve /metrics with no API key, for routers that cannot send one",
    )
    parser.add_argument(
        "--ignore-keys",
        action="append",
        default=[os.environ.get("RINGSERVE_IGNORE_KEYS", "")],
        metavar="KEY,...",
        help="ignore these unknown keys in requests, such as trace_id or messages.sent_at",
    )
    parser.add_argument(
        "--tls-cert",
        type=Path,
        metavar="FILE",
        help="serve HTTPS with this PEM certificate chain, read again when it changes",
    )
    parser.add_argument(
        "--tls-key", type=Path, metavar="FILE", help="its private key, if that is a separate file"
    )
    parser.add_argument(
        "--grace-s",
        type=float,
        default=600,
        metavar="S",
        help="how long running answers may go on after SIGTERM (default: %(default)s)",
    )
    parser.add_argument(
        "--access-log",
        type=Path,
        metavar="FILE",
        help=f"where each request gets a line (default: {FILE_NAME} in the state folder)",
    )
    parser.add_argument(
        "--otlp-traces-endpoint",
        default=os.environ.get("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"),
        metavar="URL",
        help="send spans to this collector, such as http://127.0.0.1:4318/v1/traces",
    )


def run(args: argparse.Namespace) -> None:
    identity = Identity(Cluster(args.cluster), "gateway", args.name)
    identity.cluster.tls("gateway", server=False)  # A missing credential is an error now.
    keys = ApiKeys(args.api_keys) if args.api_keys else None
    origins = Origins(args.allow_origin, keys=keys is not None)
    access = Access(keys, origins, args.public_metrics, LABELS | _labels(args.ignore_keys))
    if args.tls_key and not args.tls_cert:
        raise OptionError("--tls-key needs --tls-cert")
    tls = https.server_context(args.tls_cert, args.tls_key) if args.tls_cert else None
    if keys is None and not _is_loopback(args.listen):
        raise RingserveError(f"{args.listen} is beyond loopback, so it needs --api-keys FILE")
    state_dir = options.state_dir(args, "gateway")
    tracing = _tracing(args.otlp_traces_endpoint, identity.name)
    access_log = AccessLog(args.access_log or state_dir / FILE_NAME, tracing)
    if args.access_log:
        access_log.check()
    courier = Courier(identity, state_dir, args.model_root, args.old_weights_gb)
    with bind(args.listen) as listener:
        address = f"{'https' if tls else 'http'}://{advertised(listener, args.advertise)}"

        async def main(stop: asyncio.Event) -> None:
            # The state is read only now, since `upgrading` may have converted it.
            stored = StateFile(state_dir, identity.cluster.id), state_dir, access_log
            settings = Settings(listener, address, access, tls, courier, args.grace_s, *stored)
            await Shell(identity, settings).run(stop)

        run_node(identity, upgrading(identity, state_dir, main))


def _labels(lists: list[str]) -> set[str]:
    """A path may be copied from a refusal. Only its last two names count."""
    paths = re.findall(r"[^\s,]+", re.sub(r"\[\d*\]", "", " ".join(lists)))
    return {".".join(path.split(".")[-2:]) for path in paths}


def _tracing(url: str | None, gateway: str) -> Tracing | None:
    if not url:
        return None
    if not re.fullmatch(r"https?://([\w.-]+|\[[\w:.]+\])(:[0-9]{1,5})?(/\S*)?", url):
        raise OptionError("--otlp-traces-endpoint takes a URL like http://HOST:4318/v1/traces")
    try:
        from ringserve.gateway.explain.spans import Spans
    except ImportError as error:
        raise RingserveError(f"spans need ringserve's extra `tracing`: {error}") from error
    has_path = urlsplit(url).path.strip("/")
    return Spans(url if has_path else f"{url.rstrip('/')}/v1/traces", gateway)


def _is_loopback(address: str) -> bool:
    try:
        found = socket.getaddrinfo(*split_address(address))
    except OSError as error:
        raise RingserveError(f"cannot listen on {address}: {error}") from error
    return all(ip_address(each[4][0]).is_loopback for each in found)
