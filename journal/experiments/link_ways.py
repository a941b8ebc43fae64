"""What a link between two machines carries, in each of the ways that were tried.

    python link_ways.py CLUSTER_FOLDER NEXT_ADDRESS OWN_ADDRESS CASE...

Every machine of a ring runs it at once, so each sends and receives as a host does. With `-` for one
address it only does the other half. A case is `way,sockets,congestion control,rows,idle ms`:

    plain, tls   a thread for each socket
    gcmN         the same, in AES-GCM chunks of N KiB
    pipeN        a second thread sends while the first encrypts
    dealN        one thread deals the chunks out to the sockets in turn

The figures are in ../sealed-rows.md.
"""

import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from ringserve.cluster import Cluster

from ringserve.protocol.handshake import split_address

SECONDS, WARM_S, ROW = 1.5, 0.4, 16384


def fill(sock, view, flags=0):
    while view:
        count = sock.recv_into(view, 0, flags)
        assert count
        view = view[count:]


class Stripe:
    def __init__(self, sock, way, control, size, server):
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())
        if way == "tls":
            sock = CLUSTER.tls("agent", server=server).wrap_socket(sock, server_side=server)
        self.sock, self.way, self.count = sock, way, 0
        self.socks = [sock]
        self.rows = memoryview(bytearray(os.urandom(size)))
        self.chunk = int(way.lstrip("abcdefghijklmnopqrstuvwxyz") or 0) << 10
        self.cipher, self.sending = AESGCM(bytes(32)), ThreadPoolExecutor(1)
        self.sealed = memoryview(bytearray(2 * size + 16))

    def chunks(self):
        for index, start in enumerate(range(0, len(self.rows), self.chunk)):
            self.count += 1
            rows = self.rows[start : start + self.chunk]
            at = index * (self.chunk + 16) if "pipe" in self.way else 0
            yield self.count.to_bytes(12, "big"), rows, self.sealed[at : at + len(rows) + 16]

    def send(self):
        if not self.chunk:
            self.sock.sendall(self.rows)
        for nonce, rows, sealed in self.chunks() if self.chunk else ():
            self.cipher.encrypt_into(nonce, rows, None, sealed)
            if "pipe" in self.way:
                self.sending.submit(self.sock.sendall, sealed)
            else:
                self.socks[self.count % len(self.socks)].sendall(sealed)
        assert self.sock.recv(1)

    def receive(self):
        while self.sock.recv(1) == b"+":
            if not self.chunk:
                fill(self.sock, self.rows, 0 if self.way == "tls" else socket.MSG_WAITALL)
            for nonce, rows, sealed in self.chunks() if self.chunk else ():
                fill(self.socks[self.count % len(self.socks)], sealed, socket.MSG_WAITALL)
                self.cipher.decrypt_into(nonce, sealed, None, rows)
            self.sock.sendall(b"k")
        self.sock.close()

    def car(self):
        self.sock.sendall(b"+")
        self.send()


def stripes(case, connect, server):
    way, sockets, control, rows, _ = case
    size = int(rows) * ROW // (1 if "deal" in way else int(sockets))
    ends = [Stripe(connect(), way, control, size, server) for _ in range(int(sockets))]
    if "deal" not in way:
        return ends
    ends[0].socks = [end.sock for end in ends]
    return ends[:1]


def listen(address, cases):
    listener = socket.create_server(split_address(address))
    for case in cases:
        ends = stripes(case, lambda: listener.accept()[0], server=True)
        list(ThreadPoolExecutor(len(ends)).map(Stripe.receive, ends))


def connect(address):
    while True:
        try:
            return socket.create_connection(split_address(address))
        except ConnectionRefusedError:
            time.sleep(0.05)


def dial(address, cases):
    for case in cases:
        *_, rows, idle_ms = case
        ends = stripes(case, lambda: connect(address), server=False)
        pool, times, start = ThreadPoolExecutor(len(ends)), [], time.monotonic()
        while (began := time.monotonic()) < start + WARM_S + SECONDS or len(times) < 5:
            others = [pool.submit(end.car) for end in ends[1:]]
            ends[0].car()
            for other in others:
                other.result()
            if began > start + WARM_S:
                times.append((time.monotonic() - began) * 1000)
            time.sleep(float(idle_ms) / 1000)
        for end in ends:
            end.sock.sendall(b"-")
        times.sort()
        median, slow = times[len(times) // 2], times[len(times) * 9 // 10]
        rate = int(rows) * ROW / 1000 / (sum(times) / len(times))
        print(
            f"{','.join(case):26} {median:6.2f} ms, p90 {slow:6.2f}, {rate:5.0f} MB/s", flush=True
        )


if __name__ == "__main__":
    folder, address, own, *texts = sys.argv[1:]
    CLUSTER, CASES = Cluster(Path(folder)), [text.split(",") for text in texts]
    with ThreadPoolExecutor() as both:
        ends = [both.submit(listen, own, CASES)] if own != "-" else []
        if address != "-":
            dial(address, CASES)
        for end in ends:
            end.result()
