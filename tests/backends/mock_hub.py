"""A mock of the Hugging Face hub on loopback."""

import hashlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from huggingface_hub import constants, hf_api


class Hub(ThreadingHTTPServer):
    """Serves `folder` as the head of every repository. `fails` gives a request's error, if any."""

    folder = Path()
    earlier = ()
    """Folders that a request may still name by their commits."""

    def fails(self, path):
        return None


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        folder, path = self.server.folder, unquote(urlsplit(self.path).path)
        folder = next((f for f in self.server.earlier if sha(f.name.encode()) in path), folder)
        paths = [each for each in folder.rglob("*") if each.is_file()]
        files = {str(each.relative_to(folder)): each.read_bytes() for each in paths}
        commit, headers = sha(folder.name.encode()), {}
        if status := self.server.fails(path):
            body = b"{}"
        elif "/tree/" in path:
            tree = [
                {"type": "file", "path": n, "size": len(d), "oid": sha(d)} for n, d in files.items()
            ]
            body = json.dumps(tree).encode()
        elif "/resolve/" in path:
            body = files[path.partition(f"/resolve/{commit}/")[2]]
            headers = {"X-Repo-Commit": commit, "ETag": f'"{sha(body)}"'}
        else:
            siblings = [{"rfilename": name, "size": len(data)} for name, data in files.items()]
            body = json.dumps({"id": "a/b", "sha": commit, "siblings": siblings}).encode()
        self.send_response(status or 200)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    def do_HEAD(self):
        self.do_GET()

    def log_message(self, *_):
        pass


def sha(data):
    """As Git, and so the hub, names a file."""
    return hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest()


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with Hub(("127.0.0.1", 0), Handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        template = constants.HUGGINGFACE_CO_URL_TEMPLATE.replace(constants.ENDPOINT, url)
        monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr(constants, "ENDPOINT", url)
        monkeypatch.setattr(hf_api.api, "endpoint", url)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "cache"))
        monkeypatch.setattr(constants, "HF_HUB_OFFLINE", False)
        monkeypatch.setattr(constants, "HF_HUB_DISABLE_TELEMETRY", True)
        monkeypatch.setattr(constants, "HF_HUB_DISABLE_IMPLICIT_TOKEN", True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()
