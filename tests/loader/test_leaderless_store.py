"""When a replica of the shipped store takes over from a primary that stopped in good order."""

from types import SimpleNamespace

import pytest

from ringserve.loader.replicated import patroni, promotion
from ringserve.loader.replicated.asking import NoAnswerError


@pytest.mark.parametrize(
    ("role", "takes_over"), [(None, False), ("primary", False), ("uninitialized", True)]
)
def test_a_last_primary_is_awaited_unless_it_says_that_it_is_empty(monkeypatch, role, takes_over):
    asked = []

    def ask(host, port, path, body=None):
        asked.append(path)
        if host != "last":
            return {"members": []}
        if role is None:
            raise NoAnswerError
        return {"role": role}

    logs = {host: promotion.Replica((1, 0, end), frozenset()) for end, host in enumerate("ab")}
    looks = iter(range(3 * patroni.LEADERLESS_LOOKS))
    monkeypatch.setattr(promotion, "look_at", lambda _, host: logs.get(host))
    monkeypatch.setattr(patroni, "time", SimpleNamespace(sleep=lambda _: next(looks)))
    with pytest.raises(StopIteration):
        patroni.lead_if_nobody_does(SimpleNamespace(ask=ask), None, "b", ["a", "b", "last"])
    assert ("/failover" in asked) == takes_over
