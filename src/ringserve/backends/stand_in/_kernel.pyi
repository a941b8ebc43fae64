from ringserve.backends.stand_in.weights import Lanes
from ringserve.rows import Rows, Table

def run_layers(
    layout: tuple[int, ...],
    table: Table,
    rows: Rows,
    embed: Lanes | None,
    weights: Lanes,
    memory: Lanes,
    /,
) -> tuple[bytes, bytes]:
    """Return the rows' checksums as they were read, and as they were written."""

def sleep_until(deadline: float, /) -> None:
    """Ask to wake early by the median oversleep, and spin for whatever is then left."""
