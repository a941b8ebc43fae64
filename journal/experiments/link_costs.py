"""What a row costs on one loopback link, sent in each of the ways that were tried.

Run with `python journal/experiments/link_costs.py`. The figures are in ../data-path.md.
"""

import mmap
import os
import socket
import ssl
import tempfile
import time
from pathlib import Path

import msgspec
from ringserve.cluster import Cluster, Settings
from xxhash import xxh3_64_intdigest

from ringserve import credentials

ROWS, BATCHES, CHUNK = 64, 200, 112 << 10
SIZE = ROWS * 16384


class BufferedTls:
    """TLS through memory, so that one system call carries seven records."""

    def __init__(self, sock, context, server):
        self.sock, self.incoming, self.outgoing = sock, ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=server)
        self.retry(self.tls.do_handshake)
        sock.sendall(self.outgoing.read())

    def retry(self, call, *arguments):
        while True:
            try:
                return call(*arguments)
            except ssl.SSLWantReadError:
                if self.outgoing.pending:
                    self.sock.sendall(self.outgoing.read())
                self.incoming.write(self.sock.recv(CHUNK))

    def sendall(self, view):
        for start in range(0, len(view), CHUNK):
            self.tls.write(view[start : start + CHUNK])
            self.sock.sendall(self.outgoing.read())

    def recv_into(self, view):
        return self.retry(self.tls.read, len(view), view)


def secure(sock, way, cluster, server):
    context = cluster.tls("agent", server=server)
    if "buffered" in way:
        return BufferedTls(sock, context, server)
    return context.wrap_socket(sock, server_side=server) if "tls" in way else sock


def fill(link, view):
    done = 0
    while done < len(view):
        done += link.recv_into(view[done:])


def measure(way, cluster):
    listener = socket.create_server(("127.0.0.1", 0))
    near, (far, _) = socket.create_connection(listener.getsockname()), listener.accept()
    for sock in near, far:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if "reno" in way:
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    child = os.fork()
    memory = os.memfd_create("rows")
    os.write(memory, bytes(SIZE))
    rows = memoryview(mmap.mmap(memory, SIZE))
    link = secure(near if child else far, way, cluster, server=not child)
    began = time.perf_counter()
    for _ in range(BATCHES):
        if not child:
            fill(link, rows)
        if "checksum" in way:
            xxh3_64_intdigest(rows)
        if not child:
            link.sendall(b"k")
            continue
        sent = 0
        while "sendfile" in way and sent < SIZE:
            sent += os.sendfile(near.fileno(), memory, sent, SIZE - sent)
        link.sendall(rows[sent:])
        fill(link, memoryview(bytearray(1)))
    if not child:
        os._exit(0)
    os.wait()
    print(f"{way:16} {(time.perf_counter() - began) / BATCHES / ROWS * 1e6:5.1f} us a row")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        credentials.issue(Path(folder))
        Path(folder, "cluster.json").write_bytes(msgspec.json.encode(Settings("x", ())))
        for way in "plain", "checksum", "reno", "reno sendfile", "tls", "buffered tls":
            measure(way, Cluster(Path(folder)))
