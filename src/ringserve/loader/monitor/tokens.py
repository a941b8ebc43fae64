"""The tokens that open the page and the metrics. They give no other right.

The file has one token a line, and is read twice a second. So a token is rotated with no outage
by adding a line, moving the readers over, and deleting the old line.
"""

import hmac
import secrets
from pathlib import Path
from urllib.parse import quote

from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably

FILE = "monitor.tokens"
MIN_CHARACTERS = 16


def new() -> str:
    return secrets.token_urlsafe(24)


def read(state_dir: Path) -> list[str]:
    """A file that cannot be read opens nothing, and neither does a line too short to be secret."""
    try:
        text = (state_dir / FILE).read_text("utf-8-sig")
    except (OSError, UnicodeError):
        return []
    lines = (line.strip() for line in text.splitlines())
    return [line for line in lines if len(line) >= MIN_CHARACTERS and not line.startswith("#")]


def ensure(state_dir: Path) -> str:
    """Return a token, after making the file if there is none."""
    path = state_dir / FILE
    if not path.exists():
        write_durably(path, f"{new()}\n".encode())
    if tokens := read(state_dir):
        return tokens[0]
    raise RingserveError(
        f"{path} has no line of {MIN_CHARACTERS} characters or more; delete it to get a new token"
    )


def opens(offered: bytes, tokens: list[str]) -> bool:
    return any(hmac.compare_digest(offered, token.encode()) for token in tokens)


def link(address: str, token: str) -> str:
    """What to open in a browser, for a page that is served on loopback."""
    return f"http://{address}/?token={quote(token)}"
