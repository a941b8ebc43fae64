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
    assert (session.saved, session.unsure) == (saved, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing says who wrote those rows")
@pytest.mark.parametrize("through_the_tier", [True, False])
def test_a_prefill_that_the_head_has_forgotten_is_not_cached_for_its_own_resend(
    monkeypatch, through_the_tier
):
    monkeypatch.setattr("ringserve.head.own_rows.MAX_PROMPTS", 1)
    ring = TieredRing()
    first = ring.talk(1601)  # Its token never reaches the client.
    ring.talk(1999 if through_the_tier else 20)
    if through_the_tier:
        ring.restart_head()
    ring._sessions = iter([first.session])  # The rig names a request by its session.
    assert ring.talk(first.prompt, age_s=ring.now).cached == 0
