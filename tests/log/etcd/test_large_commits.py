"""A slow etcd is not sent a large commit again and again."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from ringserve.log.etcd import folders, requests, tail
from ringserve.log.etcd.client import Client
from ringserve.protocol.position import Position


@pytest.mark.parametrize(
    ("size", "takes_s", "tries"),
    [(tail.PART_BYTES, [1.5], 1), (tail.PART_BYTES, [9, 1.5], 2), (100, [0.45, 0.01], 2)],
    ids=["slow", "one member hangs", "a small one soon asks another"],
)
def test_a_try_waits_longer_the_more_it_sends(tmp_path, monkeypatch, size, takes_s, tries):
    waited = []

    def post(client, path, body, within_s):
        needed_s = takes_s[min(len(waited), len(takes_s) - 1)]
        waited.append(min(needed_s, within_s))
        if needed_s > within_s:
            raise TimeoutError
        return {"succeeded": True, "header": {"raft_term": 2}}

    monkeypatch.setattr(Client, "_post", post)
    monkeypatch.setattr(requests, "clock", SimpleNamespace(now=lambda: sum(waited)))
    url = folders.write(tmp_path / "s", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], in_place=True)
    with closing(requests.Etcd(url, "cluster")) as etcd:
        etcd.apply(tail.Change(tail.new("cluster", Position()), {b"part": bytes(size)}))
    assert len(waited) == tries
