"""A TCP relay in front of a node, so that the links into it can fail with no privileges."""

import random
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from ringserve.protocol.handshake import split_address

CHUNK_BYTES = 1 << 18
PACKET_BYTES = 1400
LOST_SHARE = 0.125
RESEND_S = 0.2
SLOW_BYTES_PER_S = 2e6
DELAYS: dict[str, Callable[[int], float]] = {
    "drop-large": lambda size: threading.TIMEOUT_MAX if size > PACKET_BYTES else 0,
    "lose-bursts": lambda size: RESEND_S if random.random() < LOST_SHARE else 0,
    "slow-link": lambda size: size / SLOW_BYTES_PER_S,
}
"""For each network fault, the delay that TCP would add to a write of a given size."""


class Relay:
    """Forwards the connections to `address` to the node at `target`."""

    def __init__(self, target: str) -> None:
        self._target = split_address(target)
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._flows = {"in": threading.Event(), "out": threading.Event()}
        self._sockets: set[socket.socket] = set()
        self._sickness: tuple[str, threading.Event] | None = None
        self.heal()
        threading.Thread(target=self._accept, daemon=True).start()

    def stall(self, *directions: str) -> None:
        """Hold back the data going "in" to the node or "out" of it, as packet loss would."""
        for direction in directions:
            self._flows[direction].clear()

    def heal(self) -> None:
        for flow in self._flows.values():
            flow.set()

    @contextmanager
    def sick(self, kind: str) -> Iterator[None]:
        """Delay the data in both directions by `DELAYS[kind]`, for the length of the block."""
        ended = threading.Event()
        self._sickness = kind, ended
        try:
            yield
        finally:
            self._sickness = None
            ended.set()

    def reset(self) -> int:
        """Reset every connection, discarding its data. Return how many there were."""
        sockets = list(self._sockets)
        _shut(*sockets)
        return len(sockets) // 2

    def close(self) -> None:
        _shut(self._listener)
        self._listener.close()
        self.reset()
        self.heal()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                dialler, _ = self._listener.accept()
                threading.Thread(target=self._join, args=(dialler,), daemon=True).start()

    def _join(self, dialler: socket.socket) -> None:
        with dialler, suppress(OSError), socket.create_connection(self._target) as node:
            for each in (dialler, node):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._sockets |= {dialler, node}
            replies = threading.Thread(target=self._pump, args=(node, dialler, "out"), daemon=True)
            replies.start()
            self._pump(dialler, node, "in")
            replies.join()
            self._sockets -= {dialler, node}

    def _pump(self, source: socket.socket, sink: socket.socket, direction: str) -> None:
        buffer = memoryview(bytearray(CHUNK_BYTES))
        with suppress(OSError):
            while (size := source.recv_into(buffer)) and self._flows[direction].wait():
                if sickness := self._sickness:
                    kind, ended = sickness
                    ended.wait(DELAYS[kind](size))
                sink.sendall(buffer[:size])
        self._flows[direction].wait()  # News of a closed link is held too.
        _shut(source, sink)


def _shut(*sockets: socket.socket) -> None:
    for each in sockets:
        with suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)
