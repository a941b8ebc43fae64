"""Pins a model for the control API, in a process of its own so that the loader never waits."""

import os
import subprocess
import sys
import threading
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import msgpack, toml

from ringserve.backends.interface import Pin
from ringserve.client.link import QUIET_S, LoaderLink, NoLoaderError
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.plan.parse import parse_plan, parse_toml
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.plan.values import PlanError
from ringserve.system.errors import RingserveError
from ringserve.system.linux import die_with

Pinned = tuple[Plan, Pin, str]
"""The last is the model's URL with its credentials, if it has one."""


def pin(
    link: LoaderLink, plan: str, weights: str, manifest: str, model: str, *, amends: bool = False
) -> Pinned:
    """`plan` and `manifest` are the files' text. The plan must be of `model`, if that is given.

    It ends if the link's `report` raises. No file on a disk gets the plan, with its credentials.
    """
    document = parse_toml(plan.removeprefix("\ufeff")) | ({"model": weights} if weights else {})
    if model not in ("", name := parse_plan(document).name):
        raise PlanError(f"the plan is of model {name!r}, and not of {model!r}")
    identity = link.identity
    with TemporaryDirectory() as scratch, ExitStack() as stack:
        descriptors = []
        for file, data in ("plan", toml.encode(document)), ("manifest", manifest.encode()):
            stack.callback(os.close, descriptor := os.memfd_create(file))
            descriptors.append(descriptor)
            Path(scratch, file).symlink_to(f"/proc/self/fd/{descriptor}")
            Path(scratch, file).write_bytes(data)
        words = scratch, identity.cluster.folder, identity.role, identity.name, os.getpid()
        argv = [sys.executable, "-P", "-m", __name__, *map(str, words), "amends" * amends]
        reader = subprocess.Popen(argv, stdout=subprocess.PIPE, pass_fds=descriptors)
        output = _output(reader, link)
    if reader.returncode == 0:
        return msgpack.decode(output, type=Pinned)
    why = output.decode().replace(f"{scratch}/", "") or "the model could not be read"
    raise NoLoaderError(why) if reader.returncode == os.EX_UNAVAILABLE else PlanError(why)


def _output(reader: subprocess.Popen[bytes], link: LoaderLink) -> bytes:
    try:
        while True:
            link.report("reading the weights")
            with suppress(subprocess.TimeoutExpired):
                return reader.communicate(timeout=QUIET_S)[0]
    except BaseException:
        reader.kill()
        # On a hung file system even a killed process stays, and must not keep the call open.
        threading.Thread(target=reader.communicate, daemon=True).start()
        raise


def _main(scratch: str, folder: str, role: str, name: str, parent: str, amends: str) -> None:
    from ringserve.weights.pinning import private_url, read_plan

    die_with(int(parent))
    result, sys.stdout = sys.stdout.buffer, sys.stderr  # A back end may print.
    link = LoaderLink(Identity(Cluster(Path(folder)), role, name))  # type: ignore[arg-type]
    plan, manifest = Path(scratch, "plan"), Path(scratch, "manifest")
    try:
        read = partial(read_plan, plan, manifest if manifest.stat().st_size else None)
        pinned = read(link.last_read, link.last_pin if amends else None)
        result.write(msgpack.encode((*pinned, private_url(plan))))
    except (RingserveError, OSError) as error:
        result.write(str(error).encode(errors="replace"))
        is_unheard = isinstance(error.__cause__, NoLoaderError)
        sys.exit(os.EX_UNAVAILABLE if is_unheard else os.EX_DATAERR)


if __name__ == "__main__":
    _main(*sys.argv[1:])
