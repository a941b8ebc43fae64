"""Models that serve side by side take nothing from each other but the devices that they share."""

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from ringserve.backends.answer import Finish, Options
from ringserve.gateway import metrics
from ringserve.gateway.tally import MAX_GENERATIONS
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Ended, Open
from tests.gateway.rig import ALL, DRAINING, LIMITS, PLACING, SERVING, WAITING, Rig, load, ring_id
from tests.safeguards.rig import GATEWAY, RING, Leader, assignment

BOTH = "m", "n"


def other(generation, **rings):
    return load(generation, name="n", **rings)


def limited(assigned, **limits):
    plan = replace(assigned.load.plan, limits=replace(LIMITS, **limits))
    return replace(assigned, load=replace(assigned.load, plan=plan))


def serving(*loads, models=BOTH):
    rig = Rig()
    rig.assign(*loads, models=models)
    return rig


def side(rig, **options):
    before = len(rig.opens)
    rig.ask(**options)
    [opened] = rig.opens[before:]
    return opened.ring.generation


def test_a_request_with_no_model_gets_the_oldest_model_however_new_its_generation():
    rig = serving(other(2, b=SERVING), load(3, a=SERVING))
    assert [side(rig, model=name) for name in (None, "m", "n")] == [3, 3, 2]
    assert side(rig, model=None, generation=2) == 2
    assert rig.core.router.tokenizer_for(None, None, ALL)[0].number == 3
    assert list(rig.core.rings.models) == ["m", "n"]
    assert "'m' or 'n'" in str(rig.ask(model="o").error)
    assert rig.ask(model="m", generation=2).code == "model_not_found"


def test_tokens_are_counted_in_a_swap_by_the_generation_that_chats_wait_for():
    rig = Rig(load(1, a=DRAINING), load(2, swap=True, a=WAITING))
    assert rig.core.router.tokenizer_for("m", None, ALL)[0].number == 2


@pytest.mark.parametrize("oldest", [[load(1, a=SERVING)], []], ids=["broken", "with no load"])
def test_no_other_model_answers_for_one_that_has_no_ring(oldest):
    rig = serving(*oldest, other(2, b=SERVING))
    if oldest:
        rig.report(1, "a", healthy=False)
    clients = rig.ask(model=None), rig.ask(model="m")
    rig.wait(LIMITS.queue_s + 1)
    assert [each.code for each in clients] == ["no_ring"] * 2 and not rig.opens
    assert rig.core.healthy and rig.core.serves("n") and not rig.core.serves("m")


def test_an_unloaded_model_is_not_found_and_the_next_becomes_the_default():
    rig = serving(load(1, a=SERVING), other(2, b=SERVING))
    rig.assign(other(2, b=SERVING), retired=[1], models=("n",))
    assert rig.ask(model="m").code == "model_not_found" and side(rig, model=None) == 2


def test_a_request_waits_by_its_own_model_s_limits():
    rig = serving(limited(load(1, a=SERVING), queue_s=20), limited(other(2, b=SERVING), queue_s=2))
    rig.report(1, "a", healthy=False)
    rig.report(2, "b", healthy=False)
    patient, hurried = rig.ask(model="m"), rig.ask(model="n")
    rig.wait(4)
    assert (patient.code, hurried.code) == (None, "no_ring")


def test_one_model_s_backlog_refuses_none_of_another_s_requests():
    rig = serving(load(1, a=PLACING), other(2, b=PLACING))
    flood = [rig.ask("word " * 3000, model="m") for _ in range(100)]
    assert flood[-1].code == "overloaded" and rig.ask(model="n").code is None


def test_one_model_s_swap_holds_no_request_for_another():
    rig = serving(load(1, a=SERVING), other(2, b=DRAINING), other(3, swap=True, b=WAITING))
    rig.report(1, "a", healthy=False)
    rig.report(2, "b", running=1, tokens_left=10_000, lap_s=0.1)
    ringless, swapped = rig.ask(model="m"), rig.ask(model="n", max_tokens=None)
    rig.wait(LIMITS.queue_s + 1)
    assert (ringless.code, swapped.code) == ("no_ring", None)


def test_a_swap_s_last_ring_takes_short_answers_though_another_model_serves():
    rig = Rig()
    rig.reports[ring_id(1, "a")] = None
    loads = load(1, a=DRAINING), other(2, b=SERVING), load(3, swap=True, a=WAITING)
    rig.assign(load(1, a=SERVING), loads[1], models=BOTH)
    rig.report(1, "a", running=1, tokens_left=500, lap_s=0.1)
    rig.assign(*loads, models=BOTH)
    rig.wait(1)
    assert side(rig, model=None, max_tokens=5) == 1


def test_another_model_s_drain_s_cuts_no_resend():
    rig = serving(load(1, a=SERVING), other(2, drain_s=1, b=SERVING))
    first = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    rig.assign(load(1, a=DRAINING), other(2, drain_s=1, b=SERVING), load(3, a=SERVING), models=BOTH)
    rig.ask("hello", key=str(first.heading.id))
    assert [each.ring.generation for each in rig.opens] == [1, 1]


def test_a_canary_takes_only_its_own_model_s_requests():
    rig = serving(load(1, a=SERVING), other(2, b=SERVING), other(3, share=1.0, c=SERVING))
    assert [side(rig, model=name) for name in (None, "m", "n")] == [1, 1, 3]


def test_a_rollback_bars_no_older_generation_of_another_model():
    rig = Rig()
    rejected = replace(other(2, b=DRAINING), rolled_back=True)
    rig.assign(load(1, a=SERVING), rejected, other(3, b=SERVING), models=BOTH)
    assert [side(rig, model=name) for name in BOTH] == [1, 3]
    assert rig.ask(model="n", generation=2).code == "generation_retired"


def lines(rig, name):
    page = metrics.render(rig.core, 0, 0, None).decode()
    samples = (each for family in text_string_to_metric_families(page) for each in family.samples)
    found = [(tuple(each.labels.values()), each.value) for each in samples if each.name == name]
    assert len(dict(found)) == len(found), "Prometheus drops a repeated series"
    return dict(found)


def test_each_model_has_its_own_lines_of_the_metrics():
    rig = serving(load(1, a=SERVING), other(2, b=SERVING))
    for name in ("m", "n", "n", "made up"):
        rig.ask(model=name)
    rig.give(rig.opens[0], 0)
    rig.give(rig.opens[0], 1, finish=Finish.LENGTH)
    rig.report(2, "b", healthy=False)
    rig.hear(Ended(rig.opens[1].ring, rig.opens[1].session, "too_large"))
    assert lines(rig, "vllm:generation_tokens_total") == {("m",): 2, ("n",): 0}
    assert lines(rig, "vllm:num_requests_waiting") == {("m",): 0, ("n",): 1}
    assert lines(rig, "ringserve_gateway_healthy") == {("m",): 1, ("n",): 0}


def test_one_model_s_reloads_cost_another_none_of_its_counts():
    rig = serving(load(1, a=SERVING))
    for number in range(2, 2 * MAX_GENERATIONS):
        rig.assign(load(1, a=SERVING), other(number, b=SERVING), retired=range(2, number))
        for name in BOTH:
            rig.call("hung_up", rig.ask(model=name).number)
    counts = rig.core.tally.generations
    assert counts[1].endings["cancelled"] == 2 * MAX_GENERATIONS - 2
    assert len(counts) == MAX_GENERATIONS + 2


def test_a_ring_that_has_returned_shares_the_lines_of_its_written_name():
    rig = Rig(load(1, **{"a": DRAINING, "a~2": SERVING}))
    rig.ask()
    assert lines(rig, "ringserve_gateway_ring_sessions") == {("1", "a"): 1}


def test_two_models_on_one_host_take_turns_on_a_device_and_a_rollback_bars_only_its_own():
    leader = Leader()
    known = assignment(leader.hosts, RING, second := RingId(6, 66, "east~2"), sequence=2)
    own, rejected = known.loads
    rings = (replace(rejected.load.plan.rings[0], name=second.ring),)
    load = replace(rejected.load, plan=replace(rejected.load.plan, name="n", rings=rings))
    rejected = replace(rejected, load=load, states={second.ring: DRAINING}, rolled_back=True)
    leader.call("assign", replace(known, loads=(rejected, own), slowdowns=(("east", 0, 3.0),)))
    [slot] = leader.core._host.slots.values()
    assert (len(slot.stages), slot.slowdown) == (2, 3.0)
    for ring in (RING, second):
        leader.call("from_gateway", GATEWAY, Open(ring, 1, bytes(16), "t", bytes(8), Options(2)))
    assert [(each.ring, each.reason) for each in leader.take(Ended)] == [(second, "rolled_back")]


@pytest.mark.parametrize(
    "name",
    [
        "connections",
        "held_bytes",
        "replays_total",
        "restarts_total",
        "stale_messages_total",
        "errors_total",
    ],
)
def test_what_the_whole_gateway_counts_is_given_once_under_the_oldest_model(name):
    rig = serving(load(1, a=SERVING), other(2, b=SERVING))
    assert {labels[-1] for labels in lines(rig, f"ringserve_gateway_{name}")} == {"m"}
