"""What a download adds to a small packet's wait on a shaped link.

python -m journal.experiments.weights_download MBIT DELAY_MS held|free
"""

import asyncio
import multiprocessing
import os
import socket
import statistics
import sys
import tempfile
import time
from pathlib import Path

from ringserve.proof.machines import Network, tool
from ringserve.protocol.weights import chunk_bytes
from ringserve.weights.remote import Source
from ringserve.weights.window import DownloadWindow
from tests.weights.sources import Web

SECONDS = 6
PIECE = 50_000_000


def ping(delay_ms):
    waits, sock = [], socket.socket(type=socket.SOCK_DGRAM)
    sock.settimeout(0.3)
    end = time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        sock.sendto(b"x", (SOURCE, 7))
        try:
            sock.recv(1)
        except TimeoutError:
            continue
        waits.append((time.monotonic() - began) * 1e3 - delay_ms)
        time.sleep(0.005)
    cuts = statistics.quantiles(waits, n=20)
    print(f"waits {cuts[9]:.1f} ms, p95 {cuts[18]:.1f}", end="; ", flush=True)


async def download(url, held):
    source, window, sizes = Source(url), DownloadWindow(), []
    window.transfers = 4

    async def stream():
        while True:
            async for data in source.stream("file", 0, PIECE, chunk_bytes(PIECE)):
                sizes.append(len(data))
                if held:
                    window.received(len(data))

    await asyncio.wait([asyncio.create_task(stream()) for _ in range(4)], timeout=SECONDS)
    return sum(sizes) * 8 / SECONDS / 1e6


def serve(folder):
    Web(folder, address=(SOURCE, 80))
    echo = socket.socket(type=socket.SOCK_DGRAM)
    echo.bind((SOURCE, 7))
    while True:
        echo.sendto(*echo.recvfrom(1))


mbit, delay_ms, mode = float(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
network = Network()
SOURCE = network.add("source")
host = network.add("host")
network.delay("source", delay_ms / 1e3)
# The queue is at the host's port, as in a switch. A sender keeps a queue of its own short anyway.
tool("tc", *f"qdisc add dev port3 root tbf rate {mbit}mbit burst 256k latency 100ms".split())
os.environ |= {"AWS_ENDPOINT_URL": f"http://{SOURCE}", "AWS_REGION": "us-east-1"}
with tempfile.TemporaryDirectory() as folder:
    Path(folder, "bucket").mkdir()
    Path(folder, "bucket/file").write_bytes(bytes(PIECE))
    with network.on("source"):
        tool("ip", "route", "add", host, "dev", "eth0", "congctl", "cubic")
        multiprocessing.Process(target=serve, args=[Path(folder)], daemon=True).start()
    network.move_to("host")
    time.sleep(0.5)
    (pinger := multiprocessing.Process(target=ping, args=[delay_ms])).start()
    speed = asyncio.run(download("s3://key:secret@bucket", mode == "held"))
    pinger.join()
    print(f"{speed:.0f} Mbit/s")
