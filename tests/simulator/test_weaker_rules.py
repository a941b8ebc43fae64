"""The simulator catches each of these weaker rules, within the first seeds of one aim."""

from itertools import count, islice

import pytest

from ringserve.gateway.placing import Placer
from ringserve.head.batcher import Batcher
from ringserve.host.agent.hosted import HostedRing
from ringserve.idempotency.rules import Batch
from ringserve.loader.core import Loader
from ringserve.loader.journal import marks
from ringserve.loader.rollout import retirement
from ringserve.log.lead import Lead
from ringserve.log.start import Start
from ringserve.proof.simulator.aims import AIMS, aim_of
from ringserve.proof.simulator.run import simulate, write_models
from ringserve.usage.history import History
from tests.weakening import weaken

pytestmark = pytest.mark.slow
WEAKER = {
    "a closed epoch's step owns nothing": (
        (HostedRing, "_is_kept", "return owner is", "return True or owner is"),
        "handovers",
        "a step of given blocks",
    ),
    "long prompts are held back": (
        (Batcher, "_may_go", "session.is_barred and waiter.is_barred", "len(session.tokens) > 99"),
        "crowds",
        "idles beside waiting work",
    ),
    "a start waits for no holder": (
        (Start, "_awaited", "return () if is_lost", "return () if True"),
        "old disks",
        "is lost",
    ),
    "the loader's disk alone confirms": (
        (
            Lead,
            "_confirm",
            "    while self._unconfirmed",
            "    index = self.saved\n    while self._unconfirmed",
        ),
        "holders",
        "is lost",
    ),
    "an unload with no copy does not say so": (
        (Loader, "_without_copy", "has_copy=False", "has_copy=True"),
        "no holders",
        "is not confirmed",
    ),
    "every commit waits for the holders": (
        (Lead, "away", "absent = self.absent(now)", "absent = ()"),
        "no holders",
        "has waited for holders",
    ),
    "a lease has no end": (
        (Loader, "_lease_s", "+ LEASE_S", "+ 1000"),
        "leases",
        "stale answer",
    ),
    "`forget` fences a gateway": (
        (retirement, "unfenced_gateways", ", *ring.forgotten", ""),
        "leases",
        "stale answer",
    ),
    "no mark halts": (
        (marks, "lacks", "return mark", "return False and mark"),
        "recoveries",
        "in vain",
    ),
    "unknown keys are taken after `recover`": (
        (Batch, "answer", "if self.doubt_s and not", "if False and not"),
        "lost keys",
        "two answers",
    ),
    "the log lacks the ledger's totals": (
        (History, "draft", "WHERE name NOTNULL", "WHERE name != 'totals'"),
        "old disks",
        "usage has",
    ),
}


@pytest.mark.parametrize("rule", WEAKER)
def test_a_weaker_rule_is_caught(monkeypatch, tmp_path, rule):
    change, aim, complaint = WEAKER[rule]
    weaken(monkeypatch, *change)
    models = write_models(tmp_path)
    seeds = islice((seed for seed in count(1000) if aim_of(seed) is AIMS[aim]), 30)
    assert any(complaint in simulate(seed, models).failure for seed in seeds)


def test_a_start_under_a_revoked_key_is_caught(monkeypatch, tmp_path):
    weaken(monkeypatch, Placer, "check_rights", "return revoked_key()", "return None")
    models = write_models(tmp_path)
    assert any("revoked key" in simulate(seed, models).failure for seed in range(7, 300, 10))
