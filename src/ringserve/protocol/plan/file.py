"""Reads an operator's text file, such as a plan, and names it in any refusal."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ringserve.protocol.plan.values import PlanError
from ringserve.system.errors import RingserveError

MAX_FILE_CHARACTERS = 4_000_000


@contextmanager
def naming(path: Path | str) -> Iterator[None]:
    """Put the file's name before any refusal."""
    try:
        yield
    except RingserveError as error:
        raise PlanError(f"{path}: {error}") from error


def read_file(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = file.read(MAX_FILE_CHARACTERS + 1)
    except OSError as error:
        raise PlanError(f"cannot read the file: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise PlanError(f"not UTF-8 ({error.reason}); save the file as UTF-8") from error
    if len(text) > MAX_FILE_CHARACTERS:
        raise PlanError(f"the file is over the limit of {MAX_FILE_CHARACTERS:,} characters")
    return text
