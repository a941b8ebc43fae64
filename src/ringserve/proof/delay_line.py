"""Gives a tap device back each packet that it sends, a fixed time later. Many kernels lack netem.

Packets keep their segmentation offload, so one read moves up to 64 KiB, and Python can carry
gigabits. The process prints a line when it is ready, and ends when its standard input does.
"""

import fcntl
import math
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

from ringserve.system.linux import wake_on_time

_TUNSETIFF = 0x400454CA
_TUNSETOFFLOAD = 0x400454D0
_TAP_WITH_OFFLOAD_HEADER = 0x0002 | 0x1000 | 0x4000
_CHECKSUM_AND_TCP_SEGMENTATION = 0x01 | 0x02 | 0x04 | 0x08
_PACKET_BYTES = 66_000
_DESTINATION_OFFSET = 10
_GROUP_ADDRESS_BIT = 1


def main(name: str, delay_s: float) -> None:
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _TAP_WITH_OFFLOAD_HEADER))
    fcntl.ioctl(tap, _TUNSETOFFLOAD, _CHECKSUM_AND_TCP_SEGMENTATION)
    wake_on_time()
    print(flush=True)
    held: deque[tuple[float, bytes]] = deque()
    while True:
        due = held[0][0] if held else math.inf
        wait_s = min(1, max(0, due - time.monotonic()))
        ready, _, _ = select.select([tap, sys.stdin], [], [], wait_s)
        if sys.stdin in ready:
            return
        with suppress(BlockingIOError):
            while ready and time.monotonic() < due + delay_s:
                packet = os.read(tap, _PACKET_BYTES)
                # The bridge sends broadcasts here too. Given back, they would circle for ever.
                if not packet[_DESTINATION_OFFSET] & _GROUP_ADDRESS_BIT:
                    held.append((time.monotonic() + delay_s, packet))
                    due = held[0][0]
        while held and held[0][0] <= time.monotonic():
            os.write(tap, held.popleft()[1])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
