"""A `Control` finds the loader that answers, and sends only what it was given."""

import ssl
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from ringserve.client import https
from ringserve.client.control import Control
from ringserve.client.https import ControlError, Https
from tests.certificates import certificate

URLS = ["https://bad", "https://good"]
ANY = https.Operation("GET", "read", lambda self: None)
ANY.method.__annotations__["return"] = str


@pytest.fixture
def loaders(monkeypatch):
    """By host, what is called before that loader answers with its name."""

    def send(self, url, *_):
        faults.get(url.netloc, lambda: None)()
        return 200, b'"%b"' % url.netloc.encode()

    faults = {}
    monkeypatch.setattr(Https, "_send", send)
    monkeypatch.setattr(https, "RETRY_S", 0)
    return faults


def expired():
    raise ssl.SSLCertVerificationError("expired")


def test_a_call_moves_on_whatever_other_calls_do_meanwhile(loaders):
    client, answers = Https(URLS, "t", None, 60), []

    def hang():
        """Another thread's call fails here too, and goes on first."""
        if not answers:
            answers.append(None)
            answers.append(client.call(ANY, {}))
        answers.append("failed")
        raise TimeoutError

    loaders["bad"] = hang
    assert client.call(ANY, {}) == "good" and answers == [None, "failed", "good", "failed"]


def test_a_bad_certificate_is_raised_only_if_every_loader_has_one(loaders):
    loaders["bad"] = expired
    assert Https(URLS, "t", None, 60).call(ANY, {}) == "good"
    loaders["good"] = expired
    with pytest.raises(ssl.SSLCertVerificationError):
        Https(URLS, "t", None, 60).call(ANY, {})


class Answering(BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b'HTTP/1.0 200 OK\r\n\r\n"here"')


def test_a_client_trusts_what_its_ca_file_holds_now(tmp_path):
    old, new, ca = certificate(), certificate(), tmp_path / "ca.pem"
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)

    def serve_with(own):
        (tmp_path / "own.pem").write_text(own.chain + own.key)
        tls.load_cert_chain(tmp_path / "own.pem")

    serve_with(old)
    ca.write_text(old.chain)
    with HTTPServer(("127.0.0.1", 0), Answering) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        client = Https(f"https://127.0.0.1:{server.server_port}", "t", ca, 60)
        assert client.call(ANY, {}) == "here"
        ca.write_text("")  # It is being saved in place.
        assert client.call(ANY, {}) == "here"
        ca.write_text(new.chain)
        with pytest.raises(ssl.SSLCertVerificationError):
            client.call(ANY, {})
        serve_with(new)
        assert client.call(ANY, {}) == "here"
        server.shutdown()


@pytest.mark.usefixtures("loaders")
def test_a_share_that_is_no_number_is_refused():
    with pytest.raises(ControlError, match="`share` is nan"):
        Control(URLS, "t").promote(2, share=float("nan"))
