"""What a session has saved is what its request has not run."""

import pytest

from ringserve.backends.answer import Options
from ringserve.head.own_rows import OwnRows
from ringserve.head.work import Work
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Open
from tests.tier.rings import TieredRing


@pytest.mark.parametrize(
    ("spans", "saved"),
    [([(64, 68)], 64), ([(0, 40), (32, 68)], 0), ([(16, 32), (16, 20), (64, 68)], 48)],
)
def test_the_count_goes_by_the_rows_that_came_back_for_any_session_of_the_request(spans, saved):
    work = Work(64)
    own = OwnRows(work.cache)
    for number, span in enumerate(spans, 1):
        asked = Open(RingId(1, 1, "a"), number, bytes(16), "t", bytes(4 * 68), Options(1))
        own.ran(session := work.prepare(0, asked, 1), *span, 1)
    own.settle(session)
    assert session.saved == saved


@pytest.mark.parametrize("is_own", [True, False])
@pytest.mark.parametrize(
    "steps", ["", "evict", "evict restart", "evict fetch restart", "restart evict", "evict damage"]
)
def test_a_prefill_that_the_head_has_forgotten_is_not_cached_for_its_own_resend(
    monkeypatch, steps, is_own
):
    monkeypatch.setattr("ringserve.head.own_rows.MAX_PROMPTS", 1)
    ring = TieredRing()
    first = ring.talk(1601)  # Its token never reaches the client.
    ring.talk(20)
    for step in steps.split():
        if step == "restart":
            ring.restart_head()
        elif step == "damage":  # Another request then runs the last 60 blocks again.
            ring.stage.damage(40)
        if step in ("evict", "fetch", "damage"):
            ring.talk(1999 if step == "evict" else first.prompt)
    if is_own:
        ring._sessions = iter([first.session])  # The rig names a request by its session.
    by_others = 960 if "damage" in steps else 0
    assert ring.talk(first.prompt, age_s=ring.now).cached == (by_others if is_own else 1600)
