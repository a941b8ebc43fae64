"""Times a link for rows that carries none, by sending padding as it would send rows."""

import asyncio

import msgspec

from ringserve.host.net import joining
from ringserve.host.net.meter import Meter
from ringserve.host.net.records import Arrival, Buffers, Inbox
from ringserve.host.net.wire import Receiver, Sender
from ringserve.host.stage.flags import ReadyFlags
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import HANDSHAKE_S, Identity
from ringserve.protocol.link import Link, dial
from ringserve.system import clock
from ringserve.system.errors import RingserveError

SAMPLES = 30
MAX_S = 1.0
POLL_S = 0.02
_ANYTHING = msgspec.msgpack.Decoder()


async def measure(identity: Identity, host: str, address: str) -> tuple[float, float]:
    """The link's one-way delay and its cost for a byte, which is 0 if it could not be timed."""
    try:
        link = await dial(identity, address, "rows", host)
        try:
            joined = await joining.join(link, "", only_timing=True)
            return joined.path.round_trip_s / 2, await _pad(joined)
        finally:
            link.abort()
    except (OSError, RingserveError):
        return 0, 0


async def _pad(joined: joining.Sockets) -> float:
    meter = Meter(joined.path, SAMPLES)
    sender = Sender(*joined, None, meter, lambda *sent: None, lambda why: None)
    sender.pads = True
    deadline = clock.now() + MAX_S
    try:
        sender.collect()
        sender.start()
        while sender.pads and clock.now() < deadline:
            await asyncio.sleep(POLL_S)
            sender.collect()
    finally:
        sender.stop()
    return meter.sustained_byte_s  # The loader tells by this which end of a link keeps stopping.


class _NoRings:
    def pool_of(self, ring: RingId) -> Buffers | None:
        return None

    def arrived(self, arrival: Arrival[Buffers]) -> None: ...
    def finished(self, arrival: Arrival[Buffers], whole: bool) -> None: ...
    def refused(self, ring: RingId) -> None: ...


async def take_padding(link: Link, joined: joining.Sockets, flags: ReadyFlags) -> None:
    """The other end of `measure`. Nothing that comes here reaches a ring."""
    receiver = Receiver(*joined, Inbox(flags, _NoRings()), lambda why: None)
    try:
        receiver.start()
        await link.receive(_ANYTHING, HANDSHAKE_S)
    finally:
        receiver.stop()
