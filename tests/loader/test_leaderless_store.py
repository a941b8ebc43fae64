"""When a replica of the shipped store takes over from a primary that stopped in good order."""

from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec import json

from ringserve.loader.replicated import disk, patroni, promotion


@pytest.mark.parametrize(
    ("folder", "takes_over"),
    [("silent", False), ("used", False), ("unreadable", False), ("empty", True), ("new", True)],
)
def test_a_last_primary_is_awaited_unless_it_says_that_it_is_empty(
    monkeypatch, tmp_path, folder, takes_over
):
    asked, said = [], {}

    def ask(host, port, path, body=None):
        asked.append(path)
        return {"members": [], "role": "uninitialized"}

    if folder == "unreadable":
        (tmp_path / "data").symlink_to(tmp_path / "unmounted")
    elif folder != "new":
        (tmp_path / "data" / ("global" if folder == "used" else "")).mkdir(parents=True)
    with suppress(OSError):
        said = {} if folder == "silent" else {"last": json.encode(disk.look(tmp_path))}
    monkeypatch.setattr(disk.etcd, "read", lambda *_: said)
    logs = {host: promotion.Replica((1, 0, end), frozenset()) for end, host in enumerate("ab")}
    looks = iter(range(3 * patroni.LEADERLESS_LOOKS))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(patroni, "time", SimpleNamespace(sleep=lambda _: next(looks)))
    with pytest.raises(StopIteration):
        patroni.lead_if_nobody_does(SimpleNamespace(ask=ask), None, "b", ["a", "b", "last"])
    assert ("/failover" in asked) == takes_over
