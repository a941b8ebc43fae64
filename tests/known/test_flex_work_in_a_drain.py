"""A tenant's limits while a drain hurries its flex work."""

from ringserve.head import flex as flex_work
from ringserve.protocol.sessions import Share
from tests.head.ring import Pipeline
from tests.known.marks import given, known


@known("a promoted session cannot become flex work again")
def test_flex_work_that_a_drain_has_hurried_pauses_for_its_tenant_s_other_requests(monkeypatch):
    monkeypatch.setattr(flex_work, "PATIENCE_S", 0.5)
    ring, share = Pipeline(4, row_s=4e-4), Share(sessions=4)
    ring.ask(30_000, 1, resumed=True, tenant="other")
    flex = [ring.ask(100, 20_000, flex=True, share=share) for _ in range(4)]
    ring.head.closing.assigned(1, leaving=True)
    ring.run(40)
    given(all(each.tokens for each in flex))
    newer = Pipeline(4)
    ring.head.work.allowance.meet(newer.head.work.allowance)
    chat = [newer.ask(100, 20_000, share=share) for _ in range(3)]
    ring.run(5)
    before = [len(each.tokens) for each in flex]
    ring.run(2)
    running = sum(len(each.tokens) > count for each, count in zip(flex, before, strict=True))
    assert running + len(chat) <= share.sessions
