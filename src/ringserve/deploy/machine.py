"""What one machine is to have. An installer carries this, as JSON, to `install`."""

from pathlib import Path

from msgspec import Struct

SETTINGS = Path("/etc/ringserve")
STATE = Path("/var/lib/ringserve")
UNITS = Path("/etc/systemd/system")
PROGRAMS = Path("/opt/ringserve")
LOADER_UNIT = "ringserve@loader.service"
STORE_UNIT = "ringserve-store@etcd.service"


class File(Struct, frozen=True):
    data: bytes
    owner: str = "root"
    """Root's files are public. Any other is readable by its owner alone."""


class Service(Struct, frozen=True):
    """Digests of what a service does not read again by itself."""

    restart_on: str
    reload_on: str = ""


class Machine(Struct, frozen=True):
    name: str
    cluster_id: str
    written_at: float
    release: str
    """The folder of its virtual environment."""
    files: dict[str, File] = {}
    folders: list[str] = []
    """Those that the user `ringserve` writes to."""
    services: dict[str, Service] = {}
    """By unit, in the order in which they start."""
