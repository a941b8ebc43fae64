"""Reads the store's URL so that no part of its password is ever shown."""

import re
import sys
from pathlib import Path

from setproctitle import setproctitle

from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably
from ringserve.system.secrecy import HIDDEN, PASSWORD_SETTING, may_hold_secret

INVALID = (
    "the store is not a valid PostgreSQL URL; in a password, write @ as %40, / as %2F and % as %25"
)
MISPLACED = (
    "the store's password is inside another setting; put a space before `password=`, or in a URL "
    "a ? before the first setting and & before each other"
)
_PASSWORDS = ("password", "sslpassword")
_MAY_HOLD_AT = ("user", *_PASSWORDS)
"""In any other setting, a bare @ may be where a password was meant to end."""


def settings(url: str) -> dict[str, str]:
    """Parse the URL. libpq's own errors are hidden, since they may quote part of a password."""
    try:
        from psycopg import Error
        from psycopg.conninfo import conninfo_to_dict
    except ImportError as error:
        raise RingserveError("for PostgreSQL, install ringserve's postgres extra") from error
    try:
        found = conninfo_to_dict(url)
        bare = conninfo_to_dict(url.replace("%40", "_"))
    except (Error, UnicodeError):
        found = None
    # Raised out here, so that no traceback has libpq's error as its context.
    if (
        found is None
        or any("@" in str(value) for name, value in bare.items() if name not in _MAY_HOLD_AT)
        or "?password=" in f"{found.get('user')}{found.get('password')}".replace("&", "?")
        or not re.fullmatch(r"[\d,]*", str(found.get("port", "")))
    ):
        raise RingserveError(INVALID)
    if any(PASSWORD_SETTING.search(str(found[name])) for name in found.keys() - _PASSWORDS):
        raise RingserveError(MISPLACED)
    return {name: str(value) for name, value in found.items()}


def text_of(file: bytes) -> str:
    return file.decode("utf-8-sig", "surrogateescape").strip()


def read(given: str) -> str:
    """A URL, or `@FILE` for the one in that file."""
    if not given.startswith("@"):
        return given
    try:
        if url := text_of(Path(given[1:]).read_bytes()):
            return url
        why = "it is empty"
    except OSError as error:
        why = error.strerror or ""
    if may_hold_secret(given):
        raise RingserveError(f"cannot read the store's URL: {why}; put @ only before a file's name")
    raise RingserveError(f"cannot read the store's URL from {given[1:]}: {why}")


def in_file(url: str, folder: Path) -> str:
    """What to give another process as its `--store`, since anyone may read a command line."""
    write_durably(path := folder / "store.url", url.encode())
    return f"@{path}"


def from_command_line(given: str) -> str:
    """Read and check the `--store` option, and hide from `ps` a URL that may hold a password."""
    if may_hold_secret(given):
        setproctitle(" ".join(word.replace(given, HIDDEN) for word in sys.orig_argv))
    if not (url := read(given)).startswith("etcd://"):
        settings(url)
    return url


def without_passwords(message: str) -> str:
    """An error may quote the command line, where a URL may be in the wrong place."""
    for word in filter(may_hold_secret, sys.argv):
        value = word.partition("=")[2] if word.startswith("--") else word
        for form in (value, repr(value)[1:-1], str(Path(value))):
            message = message.replace(form, HIDDEN)
    return message
