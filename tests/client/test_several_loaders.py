"""A `Control` finds the loader that answers, and sends only what it was given."""

import ssl

import pytest

from ringserve.client import https
from ringserve.client.control import Control
from ringserve.client.https import ControlError, Https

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


@pytest.mark.usefixtures("loaders")
def test_a_share_that_is_no_number_is_refused():
    with pytest.raises(ControlError, match="`share` is nan"):
        Control(URLS, "t").promote(2, share=float("nan"))
