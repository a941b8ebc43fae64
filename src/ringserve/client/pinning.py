"""Pins a model for the control API, in a process of its own so that the loader never waits."""

import os
import subprocess
import sys
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import msgpack, toml

from ringserve.backends.interface import Pin
from ringserve.client.link import LoaderLink, NoLoaderError
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.plan.parse import parse_plan, parse_toml
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.values import PlanError
from ringserve.system.errors import RingserveError
from ringserve.system.linux import die_with

Pinned = tuple[Plan, Pin, str]
"""The last is the model's URL with its credentials, if it has one."""


def pin(identity: Identity, plan: str, weights: str, manifest: str, model: str) -> Pinned:
    """`plan` and `manifest` are the files' text. The plan must be of `model`, if that is given."""
    document = parse_toml(plan.removeprefix("\ufeff")) | ({"model": weights} if weights else {})
    if model not in ("", name := parse_plan(document).name):
        raise PlanError(f"the plan is of model {name!r}, and not of {model!r}")
    with TemporaryDirectory() as scratch:
        Path(scratch, "plan").write_bytes(toml.encode(document))
        Path(scratch, "manifest").write_text(manifest, "utf-8")
        words = scratch, identity.cluster.folder, identity.role, identity.name, os.getpid()
        argv = [sys.executable, "-P", "-m", __name__, *map(str, words)]
        done = subprocess.run(argv, stdout=subprocess.PIPE, check=False)
    if done.returncode == 0:
        return msgpack.decode(done.stdout, type=Pinned)
    why = done.stdout.decode().replace(f"{scratch}/", "") or "the model could not be read"
    raise NoLoaderError(why) if done.returncode == os.EX_UNAVAILABLE else PlanError(why)


def _main(scratch: str, folder: str, role: str, name: str, parent: str) -> None:
    from ringserve.weights.pinning import private_url, read_plan

    die_with(int(parent))
    result, sys.stdout = sys.stdout.buffer, sys.stderr  # A back end may print.
    link = LoaderLink(Identity(Cluster(Path(folder)), role, name))  # type: ignore[arg-type]
    plan, manifest = Path(scratch, "plan"), Path(scratch, "manifest")
    try:
        read = partial(read_plan, plan, manifest if manifest.stat().st_size else None)
        result.write(msgpack.encode((*read(link.last_read), private_url(plan))))
    except (RingserveError, OSError) as error:
        result.write(str(error).encode(errors="replace"))
        is_unheard = isinstance(error.__cause__, NoLoaderError)
        sys.exit(os.EX_UNAVAILABLE if is_unheard else os.EX_DATAERR)


if __name__ == "__main__":
    _main(*sys.argv[1:])
