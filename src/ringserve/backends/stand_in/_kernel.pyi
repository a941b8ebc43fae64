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
) -> None: ...
