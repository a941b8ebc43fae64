"""The journal of a deployed cluster, as seen from a loader's machine.

No installer makes it. An installer cannot tell a new cluster from one that has lost its store, and
a fresh journal for the second would use its generation numbers again.
"""

import os
import time
from pathlib import Path

from ringserve.deploy.machine import LOADER_UNIT, SETTINGS, STATE, Machine
from ringserve.log import store
from ringserve.log.errors import StoreError
from ringserve.log.etcd.folders import ON_A_LOADER, SCHEME
from ringserve.protocol.cluster import Cluster
from ringserve.system import store_url
from ringserve.system.errors import RingserveError

STORE_S = 120.0
"""How long a new replicated store may take to have a quorum."""


def _state_dir(root: Path) -> Path:
    return root / STATE.relative_to("/") / "loader"


def _location(root: Path) -> str | Path:
    url = root / ON_A_LOADER.relative_to("/") / "url"
    return store_url.read(f"@{url}") if url.exists() else _state_dir(root)


def is_absent(root: Path) -> bool:
    """Whether the journal is missing or out of reach. SQLite's lock is left to the loader."""
    if isinstance(location := _location(root), Path):
        return not any((location / name).exists() for name in ("log.sqlite", "journal.sqlite"))
    try:
        return store.is_missing(location, Cluster(root / SETTINGS.relative_to("/")).id)
    except RingserveError:
        return True


def check_new_url(root: Path, machine: Machine) -> None:
    """Raise if a running loader would be restarted on a PostgreSQL that does not let it in."""
    if not (file := machine.files.get(f"{ON_A_LOADER}/url")):
        return
    if (url := store_url.text_of(file.data)) == _location(root) or url.startswith(SCHEME):
        return
    try:
        store.is_missing(url, machine.cluster_id)
    except RingserveError as error:
        raise RingserveError(
            f"the store's new URL does not work ({error}), so nothing was changed; if it works "
            f"only for the loader's user or environment, first stop {LOADER_UNIT}"
        ) from None


def advice() -> str:
    return (
        "For a new cluster, run `ringserve deploy init` here. Otherwise the loader copies its log "
        "from the others, and `ringserve status` says whom it waits for."
    )


def create(root: Path) -> bool:
    """Return whether there was none. This process becomes the loader's user."""
    if not _state_dir(root).exists():
        raise RingserveError("run this on a loader's machine, after its installer")
    owner = _state_dir(root).stat()
    os.setgid(owner.st_gid)
    os.setuid(owner.st_uid)
    cluster, location = Cluster(root / SETTINGS.relative_to("/")), _location(root)
    give_up_at = time.monotonic() + STORE_S
    while is_absent(root):
        try:
            store.create(location, cluster.id)
            return True
        except StoreError:
            if isinstance(location, Path) or time.monotonic() > give_up_at:
                raise
        time.sleep(1)
    return False
