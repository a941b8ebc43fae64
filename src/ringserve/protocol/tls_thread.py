"""The listener's end of TLS, with the handshake's arithmetic on another thread.

A thousand nodes may dial a loader at once. asyncio would check all their signatures on the thread
that decides, and cannot take over a session that began elsewhere. OpenSSL needs no GIL.
"""

import asyncio
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, cast

READ_BYTES = 1 << 14
"""A whole record."""
CLOSE_S = 30.0
_beginning, _finishing = (ThreadPoolExecutor(4, "handshake") for _ in range(2))
"""Apart, so that a handshake that has begun does not queue behind all those that have not."""


async def secure(
    protocol: asyncio.Protocol, sock: socket.socket, context: ssl.SSLContext
) -> asyncio.Transport:
    loop = asyncio.get_running_loop()
    layer = _Layer(protocol, context)
    is_done, threads = False, _beginning
    while not is_done:
        data = await loop.sock_recv(sock, READ_BYTES)
        try:
            is_done = await loop.run_in_executor(threads, layer.shake_hands, data)
        except ssl.SSLError:
            sock.send(layer.outgoing.read())  # The alert tells the dialler what is wrong.
            raise
        if answer := layer.outgoing.read():
            await loop.sock_sendall(sock, answer)
            threads = _finishing
    await loop.connect_accepted_socket(lambda: layer, sock)
    layer.data_received(b"")  # The first message may have come with the handshake's end.
    return layer


class _Layer(asyncio.Transport, asyncio.Protocol):
    """The socket's protocol, and the application's transport."""

    _below: asyncio.Transport

    def __init__(self, above: asyncio.Protocol, context: ssl.SSLContext) -> None:
        self._above = above
        self._has_closed = False
        self._incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self.outgoing, server_side=True)

    def shake_hands(self, data: bytes) -> bool:
        self._incoming.write(data) if data else self._incoming.write_eof()
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._below = cast(asyncio.Transport, transport)
        self._above.connection_made(self)

    def data_received(self, data: bytes) -> None:
        if not self._has_closed:
            self._incoming.write(data)
        try:
            while self._incoming.pending and not self.is_closing():
                if plain := self._tls.read(READ_BYTES):
                    self._above.data_received(plain)
                else:
                    self._below.close()
        except ssl.SSLWantReadError:
            return
        except ssl.SSLError as error:
            self._above.connection_lost(error)
            self._below.abort()

    def connection_lost(self, error: Exception | None) -> None:
        self._above.connection_lost(error)

    def pause_writing(self) -> None:
        self._above.pause_writing()

    def resume_writing(self) -> None:
        self._above.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self._tls.write(data)
        self._below.write(self.outgoing.read())

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self._tls.getpeercert()
        return self._below.get_extra_info(name, default)

    def get_write_buffer_size(self) -> int:
        return self._below.get_write_buffer_size()

    def pause_reading(self) -> None:
        self._below.pause_reading()

    def resume_reading(self) -> None:
        self._below.resume_reading()

    def is_closing(self) -> bool:
        return self._has_closed or self._below.is_closing()

    def close(self) -> None:
        """The other end closes first. Unread data would bring a reset, which loses last words."""
        if not self.is_closing():
            self._has_closed = True
            with suppress(OSError):  # It has been reset already.
                self._below.write_eof()
            self._below.resume_reading()
            asyncio.get_running_loop().call_later(CLOSE_S, self._below.abort)

    def abort(self) -> None:
        self._below.abort()
