"""The longest pause of one stream on a real gateway, while another client makes many of a thing.

Give it an empty folder. journal/decisions/sizes.md has the results.
"""

import json
import resource
import socket
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import httpx

from ringserve.proof.local import LocalCluster
from ringserve.proof.plans import ring

resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
cluster, gaps = LocalCluster(Path(sys.argv[1])), []
keys = cluster.root / "keys.toml"
HEAD = b"%b HTTP/1.1\r\nHost: x\r\nx-api-key: b\r\n%b\r\n"


def save(first, tenants):
    lines = (f't{n} = {{ key = "sk-{n}", sessions = 9 }}\n' for n in range(first, tenants))
    keys.with_suffix(".new").write_text('a = "a"\nb = "b"\n' + "".join(lines))
    keys.with_suffix(".new").rename(keys)


def stream():
    body = {"prompt": "hi", "max_tokens": 8000, "ignore_eos": True, "stream": True}
    with suppress(httpx.HTTPError):
        while True:
            with httpx.stream(
                "POST", f"{url}/v1/completions", json=body, headers={"x-api-key": "a"}, timeout=60
            ) as answer:
                last = time.monotonic()
                for _ in answer.iter_raw():
                    gaps.append(-last + (last := time.monotonic()))


def connect():
    return socket.create_connection(("127.0.0.1", urlsplit(url).port))


def status(key):
    return client.get(f"{url}/v1/models", headers={"x-api-key": key}).status_code


def revocation(tenants):
    save(0, tenants)
    time.sleep(5)
    took = []
    for number in range(5):
        save(number + 1, tenants)
        began = time.monotonic()
        while status(f"sk-{number}") == 200:
            time.sleep(0.01)
        took.append(round(time.monotonic() - began, 2))
        time.sleep(1.03)
    return took


def connections(count):
    with ExitStack() as stack:
        for _ in range(count):
            stack.enter_context(connect())
        time.sleep(3)


def pieces_of_bodies(count, senders=8):
    def send():
        with connect() as sock, suppress(OSError):
            sock.sendall(head + b"1\r\n \r\n" * count + b"0\r\n\r\n")
            statuses.add(sock.recv(12)[9:].decode())

    head, statuses = HEAD % (b"POST /v1/completions", b"Transfer-Encoding: chunked\r\n"), set()
    threads = [threading.Thread(target=send) for _ in range(senders)]
    [each.start() for each in threads]
    [each.join() for each in threads]
    return statuses


def senders_of_pieces(count):
    return pieces_of_bodies(20_000, count)


def scrapes(count):
    with ExitStack() as stack:
        socks = [stack.enter_context(connect()) for _ in range(count)]
        for sock in socks:
            sock.sendall(HEAD % (b"GET /metrics", b""))
        return {sock.recv(12)[9:].decode() for sock in socks}


def metadata(count):
    body = json.dumps(
        {"input": "hi", "max_output_tokens": 16, "metadata": dict.fromkeys(range(count), "")}
    )
    return client.post(f"{url}/v1/responses", content=body, headers={"x-api-key": "b"}).status_code


SCENES = {
    revocation: (3000, 30_000),
    connections: (1800, 18_000),
    pieces_of_bodies: (100_000, 1_000_000),
    senders_of_pieces: (30, 300),
    scrapes: (100, 1000),
    metadata: (25_000, 250_000),
}
try:
    save(0, 0)
    cluster.up(cluster.plan(ring("east", "h1", 12), stand_in={"batch_ms": 2}), "--api-keys", keys)
    url, client = cluster.gateways[0], httpx.Client(timeout=60)
    threading.Thread(target=stream, daemon=True).start()
    for scene, sizes in SCENES.items():
        for size in sizes if scene.__name__ in (sys.argv[2:] or [scene.__name__]) else ():
            time.sleep(2)
            gaps.clear()
            result = scene(size)
            time.sleep(0.5)
            memory = cluster.role("gateway")[0].process.memory_info().rss >> 20
            print(scene.__name__, size, f"{max(gaps):.2f} s, {memory} MiB", result, flush=True)
finally:
    cluster.down()
