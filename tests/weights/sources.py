"""Sources of weights on loopback: a web server that can misbehave, and a real S3 server."""

import asyncio
import hashlib
import os
import re
import socket
import ssl
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from shutil import which
from urllib.parse import unquote, urlsplit

import pytest

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.pieces import take_inventory
from ringserve.backends.registry import backend_for
from ringserve.cli.client import Client
from ringserve.client.link import RefusedError
from ringserve.proof.local import wait_for
from ringserve.protocol.operator import Saved, Settled, Wait
from ringserve.weights.remote import Source
from tests.faults.scenario import http_status

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-0123456789"
TRICKLE_BYTES = 64 << 10


def streamed(url, name, offset, size):
    async def read():
        return b"".join([data async for data in Source(url).stream(name, offset, size, 1000)])

    return asyncio.run(read())


def copies(cluster, model):
    """The stand-in's file of weights in this folder, and each node's own copy of it."""
    backend = backend_for(model)
    digest = take_inventory(backend, model, backend.pin(model, {})).digest()
    return [model / WEIGHTS, *cluster.root.rglob(f"{digest}/files/{WEIGHTS}")]


def rot(path, end=None):
    with path.open("r+b") as file:
        file.seek((end or path.stat().st_size) - 8)
        file.write(b"damaged!")


def rot_unnoticed(web, path):
    """The source still gives the ETag of the upload, so only a host that fetches finds this."""
    uploaded = by_content(path)
    web.etag = lambda each: uploaded if each.samefile(path) else by_content(each)
    rot(path)


def error_of_load(cluster, plan, pin):
    """Of a plan that was read earlier, as if its source had been damaged just after that."""
    client = Client(cluster.folder, patient=True)
    saved = client.call(client.new_save(plan, pin), Saved)
    with pytest.raises(RefusedError) as failure:
        client.call(Wait(saved.generation), Settled)
    return str(failure.value)


def by_content(path):
    """An ETag as a bucket makes it."""
    return hashlib.md5(path.read_bytes()).hexdigest()


class Web(ThreadingHTTPServer):
    """Serves a folder, with ranges."""

    def __init__(self, folder, certificate=None, address=("127.0.0.1", 0)):
        super().__init__(address, _Handler)
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.url = f"http{'s' * bool(certificate)}://{address[0]}:{self.server_port}"
        self.folder = folder
        self.admits = lambda request: True
        self.refusal = 401
        self.etag = lambda path: path.stat().st_mtime_ns
        self.sent = 0
        self.breaks_after = None
        """Every answer is broken off after so many bytes."""
        self.trickles = False
        """It sends one chunk a second."""
        self.allowance = float("inf")
        """Answers that would take `sent` past this wait until it is raised."""
        self.changed = threading.Condition()
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    def allow(self, total):
        with self.changed:
            self.allowance = total
            self.changed.notify_all()

    def handle_error(self, request, client_address):
        """A client that is killed is no error."""

    def __exit__(self, *error):
        self.allow(float("inf"))
        self.shutdown()
        super().__exit__(*error)


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        web = self.server
        path = web.folder / unquote(urlsplit(self.path).path).lstrip("/")
        if "list-type" in self.path:  # As S3 is asked for its keys.
            path = web.folder / "list"
        if not web.admits(self):
            return self.send_error(
                web.refusal, explain=f"{self.path} {self.headers['Authorization']}"
            )
        if not path.is_file():
            return self.send_error(404)
        size = path.stat().st_size
        ranged = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        start, end = (int(ranged[1]), min(size, int(ranged[2]) + 1)) if ranged else (0, size)
        if ranged and start >= size:
            return self.send_error(416)
        if self.command == "GET":
            with web.changed:
                web.changed.wait_for(lambda: web.sent + end - start <= web.allowance)
                web.sent += end - start
        self.send_response(206 if ranged else 200)
        self.send_header("Content-Length", end - start)
        self.send_header("Content-Range", f"bytes {start}-{end - 1}/{size}")
        self.send_header("ETag", f'"{web.etag(path)}"')
        self.send_header("Last-Modified", self.date_time_string(path.stat().st_mtime))
        self.end_headers()
        with path.open("rb") as file:
            file.seek(start)
            data = file.read(end - start) if self.command == "GET" else b""
        self.close_connection |= len(data) > (web.breaks_after or len(data))
        while web.trickles and len(data) > TRICKLE_BYTES:
            self.wfile.write(data[:TRICKLE_BYTES])
            data = data[TRICKLE_BYTES:]
            time.sleep(1)
        return self.wfile.write(data[: web.breaks_after])

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@contextmanager
def s3_server(folder, bucket):
    """Yield the environment that names MinIO's endpoint and keys, so no client looks further."""
    program = which("minio", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    if not program:
        (pytest.fail if os.environ.get("CI") else pytest.skip)("needs minio; see .ci/run")
    (folder / bucket).mkdir(parents=True)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": folder}
    settings |= dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off")
    command = [program, "server", "--quiet", "--address", address, folder]
    with subprocess.Popen(command, env=settings) as server:
        try:
            wait_for(lambda: http_status(f"http://{address}/minio/health/cluster") == 200, "MinIO")
            yield {
                "AWS_ENDPOINT_URL": f"http://{address}",
                "AWS_REGION": "us-east-1",
                "AWS_ACCESS_KEY_ID": ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            }
        finally:
            server.kill()
