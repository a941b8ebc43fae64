"""After an outage, what has waited goes to each ring only as it has room."""

import pytest

from tests.gateway.rig import LIMITS, SERVING, Rig, load

NAMES = [f"r{number}" for number in range(12)]
ROWS_PER_S = 500
SPEED = {"rows_per_s": ROWS_PER_S, "spare_rows_per_s": ROWS_PER_S}
FULL = SPEED | {"wait_s": 12, "replay_rows": 12 * ROWS_PER_S}


def report_all(rig, healthy):
    for name in NAMES:
        rig.report(1, name, healthy, recovering=not healthy, **SPEED)


def ask_many(rig):
    return [rig.ask(f"{number}" + " the" * 500) for number in range(100)]


@pytest.fixture(params=["held", "replayed"])
def rig(request, monkeypatch):
    monkeypatch.setattr("ringserve.gateway.placing.INLINE_BURST", 10**6)  # The rig has no pool.
    rig = Rig(load(1, **dict.fromkeys(NAMES, SERVING)))
    report_all(rig, True)
    if request.param == "replayed":
        ask_many(rig)
        for opened in rig.opens:
            rig.give(opened, 0)
        rig.opens.clear()
        for name in NAMES:
            rig.call("head_lost", name)
            rig.call("head_linked", name)
    report_all(rig, False)
    if request.param == "held":
        ask_many(rig)
    rig.wait(2)
    assert not rig.opens and not any(each.error for each in rig.clients.values())
    return rig


def test_the_first_ring_that_is_back_gets_no_more_than_its_bound_of_the_held_prompts(rig):
    report_all(rig, True)
    assert len({each.request for each in rig.opens}) == 100
    rows = sum(each.longest for each in rig.opens if each.ring.ring == NAMES[0])
    assert rows / ROWS_PER_S <= 3 * LIMITS.queue_s


def test_a_full_ring_gets_them_all_in_the_end_if_the_others_never_come(rig):
    rig.report(1, NAMES[0], **FULL)
    rig.wait(LIMITS.stall_s / 2 - 1)
    assert len(rig.opens) < 20
    rig.wait(2)
    assert len(rig.opens) == 100 and not any(each.error for each in rig.clients.values())


def test_another_tenant_does_not_wait_for_room_behind_them(rig):
    rig.ask("a" + " the" * 600, tenant="other")
    rig.report(1, NAMES[0], **FULL)
    assert len(rig.opens) < 20 and "other" in {each.tenant for each in rig.opens}
