"""A MinIO and a TCP relay, both on loopback."""

import contextlib
import socket
import threading
import time
import urllib.request
from pathlib import Path

from rig import RINGSERVE, wait_for

BIN = Path(RINGSERVE).parent
UPLOAD = """
import sys, pathlib
from obstore.store import S3Store
store = S3Store("models", client_options={"allow_http": True})
folder = pathlib.Path(sys.argv[1])
for file in sorted(folder.iterdir(), key=lambda f: "manifest" in f.name):
    store.put(f"{folder.name}/{file.name}", file.read_bytes())
"""


def minio(rig):
    folder, address = rig.root / "minio", rig.address("minio")
    (folder / "models").mkdir(parents=True)
    settings = ["MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=tester-secret", f"HOME={folder}",
                "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off"]
    rig.spawn("minio", ["env", "-i", *settings, BIN / "minio", "server", "--quiet", "--address", address, folder])

    def is_up():
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(f"http://{address}/minio/health/cluster", timeout=2).status == 200

    wait_for("MinIO", is_up)
    rig.env |= dict(AWS_ENDPOINT_URL=f"http://{address}", AWS_REGION="us-east-1",
                    AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="tester-secret")


def upload(rig, folder):
    rig.run("-c", UPLOAD, folder, exe=str(BIN / "python"), cluster=False)
    return f"s3://models/{folder.name}"


class Relay:
    """Passes TCP on to `target`. While `is_cut`, it passes nothing."""

    def __init__(self, rig, name, target):
        self.address, self.target, self.is_cut = rig.address(name), target, False
        host, port = self.address.split(":")
        self.server = socket.create_server((host, int(port)))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                host, port = self.target.split(":")
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for pair in (near, far), (far, near):
                threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while True:
                data = source.recv(1 << 16)
                while self.is_cut:
                    time.sleep(0.05)
                if not data:
                    break
                sink.sendall(data)
        for each in source, sink:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
