"""The gateway on uvicorn, for journal/decisions/our-http-server-against-uvicorn.md.

Copy this over gateway/web/listener.py, and install uvicorn. Everything above the connection stays
as it is. With HOLD=1 it also holds a busy stream's events back for 50 ms, as our own server does.
It uses only what ASGI offers, so it cannot tell what the kernel has sent.
"""

import asyncio
import contextlib
import os
import time

import uvicorn

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.web.connection import UNREAD_S, Exchange

HOLD_S = 0.05 if os.environ.get("HOLD") else 0


class Call:
    """One ASGI request, with the methods of `Connection`."""

    idle = is_reading = last_response = blocked = closed = False
    unsent = True

    def __init__(self, site, scope):
        self.site, self.scope, self.transport = site, scope, self
        self.current = Exchange(scope["method"].encode(), scope["raw_path"], dict(scope["headers"]))
        self.head, self.data, self.ended = None, b"", False
        self.changed, self.sending_since = asyncio.Event(), 0

    seated = property(lambda self: self.current.seated)
    writable = property(lambda self: not (self.blocked or self.closed))

    def respond(self, status, headers, body):
        self.begin_response(headers, len(body), status)
        self.end_stream(body)

    def begin_response(self, headers, length=None, status=200):
        if length is not None:
            headers += b"Content-Length: %d\r\n" % length
        pairs = [line.split(b": ", 1) for line in headers.splitlines()]
        self.head = {"type": "http.response.start", "status": status, "headers": pairs}

    def stream(self, data, tokens=0):
        self.data += data
        self.blocked |= len(self.data) >= 16 << 10
        self.changed.set()

    def end_stream(self, data, tokens=0):
        self.ended = True
        self.stream(data)

    def abort(self, *_):
        self.closed = True
        self.task.cancel()

    drop = refuse = abort

    def check_deadlines(self, now):
        if self.sending_since and time.monotonic() - self.sending_since > UNREAD_S:
            self.abort()

    def get_extra_info(self, name):
        return self.scope["client"]

    def tokens_sent(self, *_):
        return None

    discard_unsent = forgive = tokens_sent

    async def run(self, receive, send):
        self.task, site, exchange = asyncio.current_task(), self.site, self.current
        site.opened(self)
        try:
            site.admit(self, exchange)
            more = True
            while more:
                message = await receive()
                site.charge(exchange, len(body := message.get("body", b"")))
                exchange.body += body
                more = message.get("more_body")
        except ApiError as error:
            exchange.error = error
        hang_up = asyncio.create_task(receive())
        hang_up.add_done_callback(self.abort)
        try:
            site.handle(self, exchange)
            await self.write(send)
            site.answered(self)
        except asyncio.CancelledError:
            pass
        finally:
            hang_up.remove_done_callback(self.abort)
            hang_up.cancel()
            site.closed(self)
            site.forget(exchange)

    async def write(self, send):
        more = True
        while more:
            await self.changed.wait()
            self.changed.clear()
            self.sending_since = time.monotonic()
            if self.head:
                await send(self.head)
            body, more, self.data, self.head = self.data, not self.ended, b"", None
            await send({"type": "http.response.body", "body": body, "more_body": more})
            self.sending_since = 0
            if self.blocked and more and not self.data:
                self.blocked = False
                self.site.resumed(self)
            elif HOLD_S and more:
                await asyncio.sleep(HOLD_S)


class Listener:
    def __init__(self, sock, protocol, room):
        site, _, tls = protocol.args
        self.site = site

        async def app(scope, receive, send):
            await Call(site, scope).run(receive, send)

        quiet = {"log_config": None, "access_log": False, "lifespan": "off", "ws": "none"}
        limits = {"backlog": 4096, "timeout_keep_alive": 75, "limit_concurrency": room()}
        config = uvicorn.Config(app, http="httptools", proxy_headers=False, **quiet, **limits)
        config.load()
        config.ssl = tls
        self.server = uvicorn.Server(config)
        self.server.capture_signals = contextlib.nullcontext
        self.task = asyncio.create_task(self.server.serve([sock]))

    def close(self):
        self.server.should_exit = True
        # Keeps the gateway from exiting before uvicorn has emptied its buffers.
        stay = Call(self.site, {"method": "", "raw_path": b"", "headers": []})
        self.site.connections[stay] = None
        self.task.add_done_callback(lambda _: self.site.connections.pop(stay))
