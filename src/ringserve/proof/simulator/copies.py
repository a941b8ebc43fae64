"""Disks that hold the log, and a node's part as a copy holder."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext

from ringserve.log.disk import Answer, Extent, Failed, Memory, Request, Room, Write, answer
from ringserve.log.messages import Idle
from ringserve.log.records import STREAMS, Indexes, Record, Row, Stream
from ringserve.proof.simulator.network import Dialler, Network
from ringserve.proof.simulator.world import Process, World
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Hello

PAGE_ROWS = 16
"""A small page size, so that faults strike between the pages of a log."""
Image = tuple[Extent, tuple[Row, ...]]
EMPTY: Image = Extent(), ()


class Copy(Process):
    """A `log.disk.Disk` in memory. It outlives its node's processes, and stalls while paused."""

    def __init__(self, world: World, machine: str) -> None:
        super().__init__(world, machine)
        self.image = EMPTY
        self.is_full = False
        self.on_row: Callable[[Row], None] = lambda row: None

    def ask(self, caller: Process, request: Request, then: Callable[[Answer], object]) -> None:
        """Serve a request after a delay. A write may reach the disk after its caller has died."""

        def work() -> None:
            if caller.alive or self.world.chance(0.5):
                is_refused = self.is_full and isinstance(request, Write) and request.rows
                said = Failed("the disk is full") if is_refused else answer(self, request)
                caller.do(lambda: then(said))

        self.after(self.world.random.choice([0.0005, 0.003, 0.015]), work)

    def records(self, stream: Stream, after: int, upto: int) -> list[Record]:
        return [row.record() for row in self.page(after, upto, stream)]

    def transaction(self, writing_bytes: int | None = None) -> AbstractContextManager[None]:
        return nullcontext()

    def extent(self) -> Extent:
        return self.image[0]

    def room(self) -> Room:
        return Room()

    def page(self, after: int, upto: int, stream: Stream | None = None) -> list[Row]:
        rows = [row for row in self.image[1] if after < row.index <= upto]
        return [row for row in rows if row.stream == stream] if stream else rows[:PAGE_ROWS]

    def write(self, extent: Extent, after: int, rows: Sequence[Row]) -> None:
        kept = (row for row in self.image[1] if row.index <= after)
        self.image = extent, (*kept, *rows)
        for row in rows:
            self.on_row(row)

    def trim(self, floors: Indexes, more: int) -> None:
        if more and max(floors) > 1:
            kept = (row for row in self.image[1] if row.index >= floors[STREAMS.index(row.stream)])
            self.image = self.image[0], tuple(kept)


def hold(network: Network, node: Process, loaders: list[str], hello: Hello, copy: Copy) -> None:
    """Answer the leading loader for as long as the node lives."""

    def heard(request: Request | Idle) -> None:
        if (link := dialler.link) and not isinstance(request, Idle):
            copy.ask(node, request, lambda said: link.send(memory.tell(request, said)))

    memory = Memory()
    dialler: Dialler = Dialler(network, node, loaders, hello, on_message=heard)
    node.every(0.5, lambda: dialler.look_around_if_silent(SILENT_S))
