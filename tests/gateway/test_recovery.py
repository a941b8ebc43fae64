"""How long a request waits, and where it goes on, when a link, a stage or a host is lost."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway import metrics
from ringserve.gateway.answers import ANNOUNCE_S
from ringserve.gateway.core import STOPPING_WAIT_S
from ringserve.gateway.instructions import Dial, Tokenize
from ringserve.gateway.pacing import WINDOW_BYTES
from ringserve.gateway.rings import RECOVERY_GAP_S
from ringserve.gateway.routing import HOLD_S
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import Assignment, Bind, Bound, Current, Unreachable
from ringserve.protocol.fence import Move, Tombstones
from ringserve.protocol.plan.schema import Reload, Ring, Stage
from ringserve.protocol.sessions import Cancel, Ended, Progress, RingReport, Tokens
from ringserve.protocol.signing import refusal
from ringserve.protocol.usage import Delivered, Delivery
from tests.gateway.rig import (
    DRAINING,
    END,
    LIMITS,
    PLACING,
    SERVING,
    WAITING,
    Rig,
    begun,
    load,
    ring_id,
)

MOVE = Move(1, "a", 1, ("spare",))


def reset(rig, name):
    rig.silence(1, name)
    rig.call("head_lost", name)


def test_after_a_reset_link_requests_return_to_the_ring_that_has_their_cache():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client, first = begun(rig)
    name = first.ring.ring
    reset(rig, name)
    rig.wait(0.5)
    assert rig.opens == [first]
    rig.call("head_linked", name)
    rig.report(1, name, wait_s=9)
    again = rig.opens[1]
    assert (again.ring, again.generated, again.resumed) == (first.ring, 2, True)
    rig.give(again, 2, finish=END)
    assert client.text == " t0 t1 t2"


def test_a_failed_dial_ends_the_wait_for_the_link():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    rig.ask()
    [first] = rig.opens
    reset(rig, first.ring.ring)
    rig.call("dial_failed", Unreachable(first.ring.ring, "there:1", "connection refused"))
    assert rig.opens[1].ring != first.ring and rig.opens[1].resumed and not first.resumed


def crowd(rig, count=10):
    """Streams on ring `a` alone."""
    rig.report(1, "b", healthy=False)
    for _ in range(count):
        rig.ask()
        rig.give(rig.opens[-1], 0)
    rig.report(1, "b")
    return rig.opens[:]


def test_streams_stay_on_a_ring_that_says_it_is_recovering_but_not_for_long():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    opens = crowd(rig)
    rig.report(1, "a", healthy=False, recovering=True)
    rig.wait(HOLD_S - 0.25)
    rig.report(1, "a")
    rig.wait(HOLD_S)
    assert rig.opens == opens and not rig.sent[Cancel]
    rig.report(1, "a", healthy=False, recovering=True)
    rig.wait(HOLD_S)
    assert len(rig.opens) == 2 * len(opens)


def test_streams_leave_a_dead_ring_at_once_and_those_still_waiting_return_when_it_does():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    crowd(rig, 10)
    reset(rig, "a")
    rig.call("dial_failed", Unreachable("a", "there:1", "connection refused"))
    away = rig.opens[10:]
    assert [each.ring.ring for each in away] == ["b"] * 10
    for opened in away[:3]:
        rig.give(opened, 1)
    rig.wait(2)
    rig.call("head_linked", "a")
    rig.report(1, "a")
    assert [(each.ring.ring, each.generated) for each in rig.opens[20:]] == [("a", 1)] * 7
    cancelled = {each.session for each in rig.sent[Cancel]}
    assert [each.session in cancelled for each in away] == [False] * 3 + [True] * 7


def test_a_head_that_falls_silent_under_streams_is_left_within_a_lease():
    rig = Rig(load(1, a=SERVING, b=SERVING))
    opens = crowd(rig, 3)
    rig.silence(1, "a")
    rig.wait(LIMITS.lease_s / 2 + 0.25)
    assert len(rig.opens) == 2 * len(opens)


def test_a_lost_session_is_replayed_at_the_ring_s_next_report():
    rig = Rig(load(1, a=SERVING))
    _, first = begun(rig)
    rig.hear(Ended(first.ring, first.session, "lost"))
    assert rig.opens == [first]
    rig.report(1, "a")
    assert rig.opens[1].generated == 2


def test_requests_wait_for_a_ring_up_to_a_bound_that_a_flood_cannot_use_up():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", healthy=False, recovering=True)
    flood = [rig.ask("word " * 1000, tenant="flood") for _ in range(120)]
    rig.wait(1)
    assert [each.code for each in flood] == [None] * 100 + ["overloaded"] * 20
    assert rig.ask("word " * 1000, tenant="flood").code == "overloaded"
    assert rig.ask("word " * 1000, tenant="small").code is None
    rig.wait(1)
    assert rig.status.held == 101
    rig.report(1, "a")
    assert len(rig.opens) + len(rig.sent[Tokenize]) == 101
    assert rig.sent[Tokenize] and all(opened.resumed for opened in rig.opens)


def work_on(rig, opened, seconds):
    for _ in range(int(seconds)):
        rig.hear(Progress(opened.ring, [opened.session], [opened.session]))
        rig.wait(1)


def test_a_stream_in_a_long_prefill_gets_its_status_line_and_keeps_the_generation_named():
    rig = Rig(load(1, a=SERVING))
    client, whole, keyed = rig.ask(), rig.ask(stream=False), rig.ask(key="k")
    work_on(rig, rig.opens[0], ANNOUNCE_S - 1)
    assert not client.announced
    work_on(rig, rig.opens[0], 3)
    assert client.announced.name.generation == 1
    assert not whole.announced and keyed.announced.name is None
    rig.assign(load(2, a=SERVING), retired=[1])
    assert (client.code, whole.code, keyed.code) == ("generation_retired", None, None)


def test_a_stream_that_waits_for_a_ring_gets_a_status_line_that_names_no_generation():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", healthy=False)
    client = rig.ask()
    recover(rig, "loader", ANNOUNCE_S + 1)
    assert client.announced.name is None
    rig.assign(load(2, a=SERVING), retired=[1])
    rig.give(rig.opens[0], 0, finish=END)
    assert (client.text, client.heading.id.generation) == (" t0", 2)


def test_a_key_s_generation_wins_over_the_ring_that_has_the_cache():
    rig = Rig(load(1, a=SERVING), load(2, b=SERVING))
    begun(rig, key="k")
    rig.silence(2, "b")
    rig.call("head_lost", "b")
    [bind] = rig.sent[Bind]
    rig.silence(1, "a")
    rig.call("head_lost", "a")
    rig.call("from_loader", Bound(bind.question, bind.input_hash, 1))
    rig.report(2, "b")
    rig.report(1, "a")
    assert [opened.ring.generation for opened in rig.opens] == [2, 1]


def test_steady_progress_is_no_stall():
    rig = Rig(load(1, a=SERVING))
    client, forgotten = rig.ask(), rig.ask()
    opened = rig.opens[0]
    for _ in range(10):
        rig.wait(LIMITS.stall_s / 2)
        rig.hear(Progress(opened.ring, [opened.session], [opened.session]))
    assert (client.code, forgotten.code) == (None, "stalled")
    rig.wait(LIMITS.stall_s + 1)
    assert client.code == "stalled"


@pytest.mark.parametrize("tokens", [0, 2])
def test_no_progress_excuses_more_than_the_longest_silence(tokens):
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig, tokens)
    for _ in range(179):
        rig.wait(1)
        rig.hear(Progress(opened.ring, [opened.session], []))
    assert client.code is None
    rig.wait(2)
    assert client.code == "stalled"


def test_a_prompt_that_is_read_and_lost_again_and_again_is_ended():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    for _ in range(12):
        opened = rig.opens[-1]
        rig.wait(LIMITS.stall_s / 2)
        rig.hear(Progress(opened.ring, [opened.session], [opened.session]))
        rig.hear(Ended(opened.ring, opened.session, "lost"))
        rig.report(1, "a")
    assert client.code == "stalled" and len(rig.opens) > 8


def test_a_head_s_reason_for_a_refusal_reaches_the_client():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "overloaded", 2, "too long to read"))
    assert client.code == "overloaded" and "too long to read" in str(client.error)


def recover(rig, witness, seconds):
    for _ in range(int(seconds)):
        if witness == "loader":
            rig.call("from_loader", Current(rig.now, (ring_id(1, "a"),)))
        rig.report(1, "a", healthy=False, recovering=witness == "head")
        rig.wait(1)


@pytest.mark.parametrize("witness", ["loader", "head"])
def test_a_stream_waits_for_a_recovery_within_a_limit_that_allows_for_the_load_time(witness):
    assigned = load(1, a=SERVING)
    pin = replace(assigned.load.pin, load_s=100)
    rig = Rig(replace(assigned, load=replace(assigned.load, pin=pin)))
    client, _ = begun(rig)
    recover(rig, witness, LIMITS.stall_s + Reload().place_s + 200 - 1)
    assert client.code is None
    recover(rig, witness, 2)
    assert client.code == "stalled"


def test_a_recovery_that_stops_holds_no_stream():
    rig = Rig(load(1, a=SERVING))
    client, _ = begun(rig)
    recover(rig, "loader", LIMITS.stall_s + 5)
    assert client.code is None
    rig.wait(RECOVERY_GAP_S)
    assert client.code == "stalled"


def test_a_new_request_waits_past_queue_s_only_for_a_ring_that_is_coming():
    rig = Rig(load(1, a=SERVING))
    rig.report(1, "a", healthy=False)
    hopeless = rig.ask()
    rig.wait(LIMITS.queue_s + 1)
    patient = rig.ask()
    recover(rig, "loader", 3 * LIMITS.queue_s)
    rig.assign(load(2, a=PLACING), retired=[1])
    rig.wait(3 * LIMITS.queue_s)
    assert (hopeless.code, patient.code) == ("no_ring", None)
    late = rig.ask()
    rig.wait(LIMITS.stall_s + 1)
    rig.assign(load(2, a=SERVING), retired=[1])
    assert (patient.code, late.code, len(rig.opens)) == ("no_ring", None, 1)


def moved(assigned):
    plan = replace(assigned.load.plan, rings=(Ring("a", (Stage("spare", 0, 0),)),))
    return replace(assigned, load=replace(assigned.load, plan=plan, placements={"a": 1}))


def finish_on_the_spare(rig, assigned, client):
    rig.reports = {ring_id(1, "a"): None, (new := moved(assigned).load.ring_id("a")): None}
    rig.assign(moved(assigned), addresses={"spare": "spare:1"}, moves=[MOVE])
    assert rig.sent[Dial][-2:] == [Dial("a", None), Dial("spare", "spare:1")]
    rig.call("from_head", "spare", RingReport(new, 0, healthy=True))
    again = rig.opens[-1]
    rig.call("from_head", "spare", Tokens(new, [(again.session, 2, 7, b" t2", END)], {}))
    assert (again.ring, client.text, client.finish) == (new, " t0 t1 t2", END)


@pytest.mark.parametrize("state", [SERVING, DRAINING])
def test_a_stream_follows_its_ring_s_head_to_another_host(state):
    rig = Rig(load(1, a=SERVING))
    client, _ = begun(rig)
    rig.assign(load(1, a=state))
    finish_on_the_spare(rig, load(1, a=state), client)


def test_news_of_a_move_may_come_before_its_assignment():
    rig = Rig(load(1, a=SERVING))
    client, opened = begun(rig)
    told = SIGNER.sign(Assignment(1, 9, 1, (), Tombstones(moves=frozenset([MOVE])), {}))
    rig.hear(refusal(told, opened.ring))
    rig.wait(1)
    rig.assign(load(1, a=SERVING))
    rig.wait(1)
    assert client.code is None and rig.opens == [opened] and not rig.core.healthy
    rig.call("from_head", "a", Tokens(opened.ring, [(opened.session, 2, 7, b" stale", 0)], {}))
    assert client.text == " t0 t1"
    rig.sent[Dial].append(Dial("a", None))
    finish_on_the_spare(rig, load(1, a=SERVING), client)


def test_an_outgoing_placement_finishes_its_streams_and_takes_nothing_new():
    before = load(1, a=SERVING)
    rig = Rig(before)
    kept, opened = begun(rig)
    _, lost = begun(rig)
    after = replace(moved(before), outgoing={"a": before.load.plan.rings[0]})
    rig.reports[new := after.load.ring_id("a")] = None
    for _ in range(2):
        rig.assign(after, addresses={"a": "a:1", "spare": "spare:1"})
    rig.ask()
    rig.hear(Ended(lost.ring, lost.session, "lost"))
    rig.wait(1)
    assert len(rig.opens) == 2 and not rig.released
    rig.give(opened, 2, finish=END)
    assert kept.text == " t0 t1 t2" and rig.released == (opened.ring,)
    rig.call("from_head", "spare", RingReport(new, 0, healthy=True))
    assert [(each.ring, each.generated) for each in rig.opens[2:]] == [(new, 2), (new, 0)]
    rig.assign(moved(before), addresses={"spare": "spare:1"}, moves=[MOVE])
    assert rig.core.healthy and list(rig.core.rings.views) == [new]


def moved_in_a_drain():
    """A stream on the outgoing placement of a draining ring, and the placement that follows it."""
    rig = Rig(load(1, a=SERVING))
    client = rig.ask("hello")
    rig.give(opened := rig.opens[0], 0)
    rig.give(opened, 1)
    before, newer = load(1, a=DRAINING), load(2, b=SERVING)
    rig.assign(before, newer)
    after = replace(moved(before), outgoing={"a": before.load.plan.rings[0]})
    rig.reports[new := after.load.ring_id("a")] = None
    rig.assign(after, newer, addresses={"a": "a:1", "b": "b:1", "spare": "spare:1"})
    rig.call("from_head", "spare", RingReport(new, 0, healthy=True))
    return rig, client, opened, new


def test_a_draining_ring_takes_resends_after_a_live_move_and_its_drain_still_ends():
    rig, client, opened, new = moved_in_a_drain()
    resend = rig.ask("hello", key=str(client.heading.id))
    assert rig.opens[-1].ring == new
    rig.call("hung_up", resend.number)
    assert not rig.released
    rig.give(opened, 2, finish=END)
    assert set(rig.released) == {opened.ring, new}
    rig.call("from_head", "spare", RingReport(new, 0, healthy=True, closed=True))
    assert rig.ask("hello", key=str(client.heading.id)).code == "generation_retired"


def test_a_stream_outlives_the_outgoing_placement_of_a_draining_ring():
    rig, client, _, new = moved_in_a_drain()
    reset(rig, "a")
    rig.call("dial_failed", Unreachable("a", "a:1", "connection refused"))
    assert client.code is None and (rig.opens[-1].ring, rig.opens[-1].generated) == (new, 2)


@pytest.mark.parametrize("new_ring_serves", [True, False])
def test_a_host_lost_in_a_swap_s_drain_costs_only_the_streams_that_have_begun(new_ring_serves):
    rig = Rig(load(1, a=SERVING))
    stream, _ = begun(rig)
    whole, _ = begun(rig, stream=False)
    fresh = rig.ask()
    rig.assign(load(1, a=DRAINING), load(2, a=WAITING))
    rig.report(1, "a", healthy=False)
    rig.wait(LIMITS.stall_s + 1)
    assert (stream.code, whole.code, fresh.code) == ("stalled", None, None)
    assert rig.released == (ring_id(1, "a"),)
    rig.assign(load(2, a=PLACING), retired=[1])
    if not new_ring_serves:
        rig.wait(Reload().place_s + 1)
        assert whole.code == fresh.code == "no_ring"
        return
    rig.assign(load(2, a=SERVING), retired=[1])
    rig.wait(2)
    for opened in rig.opens[3:]:
        rig.give(opened, 0, finish=END)
    assert [(each.text, each.heading.id.generation) for each in (whole, fresh)] == [(" t0", 2)] * 2


def test_a_long_wait_for_a_load_leaves_its_ring_the_whole_time_for_a_first_token():
    rig = Rig(load(1, a=PLACING))
    short, long = rig.ask(stream=False), rig.ask("word " * 5000, stream=False)
    rig.wait(LIMITS.stall_s + 1)
    rig.assign(load(1, a=SERVING))
    rig.wait(LIMITS.stall_s - 1)
    assert (short.code, long.code) == (None, None)
    rig.wait(2)
    assert (short.code, long.code) == ("stalled", "overloaded")


def test_every_draft_leaves_a_delivery_here_and_with_its_head():
    rig = Rig(load(1, a=SERVING))
    _, first = begun(rig, stream=False)
    rig.hear(Ended(first.ring, first.session, "lost"))
    rig.wait(0.5)
    rig.assign(load(2, a=SERVING), retired=[1])
    rig.give(rig.opens[-1], 0, finish=Finish.LENGTH)
    billed = [(each.generation, each.result, each.completion_tokens) for each in rig.sent[Delivery]]
    assert billed == [(1, "unknown", 0), (2, "completed", 1)]
    assert [each.delivery for each in rig.sent[Delivered]] == rig.sent[Delivery]


@pytest.mark.parametrize("same_input", [True, False])
def test_a_keyed_request_is_held_from_the_bill_until_its_key_is_bound(same_input):
    rig = Rig(load(1, a=SERVING))
    begun(rig, key="k")
    assert [each.completion_tokens for each in rig.core.answers.deliveries()] == [0]
    [bind] = rig.sent[Bind]
    rig.call("from_loader", Bound(bind.question, bind.input_hash if same_input else b"other", 1))
    [billed] = rig.sent[Delivery] + rig.core.answers.deliveries()
    assert (billed.result, billed.completion_tokens) == (
        ("unknown", 2) if same_input else ("refused", 0)
    )


def test_a_request_that_every_head_refused_leaves_no_outcome():
    rig = Rig(load(1, a=SERVING))
    client = rig.ask()
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "overloaded", 2))
    assert client.code == "overloaded" and not rig.sent[Delivery]


def queued(rig):
    page = metrics.render(rig.core, 0, 0, None).decode()
    return float(page.split('vllm:num_requests_waiting{model_name="m"} ')[1].split()[0])


def test_a_prompt_in_prefill_is_not_counted_as_waiting():
    rig = Rig(load(1, a=SERVING))
    for _ in range(5):
        rig.ask()
    rig.report(1, "a", running=5)
    assert queued(rig) == 0
    rig.report(1, "a", running=3, waiting=2)
    assert queued(rig) == 2
    rig.report(1, "a", healthy=False)
    assert queued(rig) == 5


def test_a_refused_request_that_was_logged_as_running_gets_its_end():
    rig = Rig(load(1, a=SERVING))
    rig.ask()
    assert [each.result for each in rig.core.answers.deliveries()] == ["unknown"]
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "overloaded", 2))
    assert [each.result for each in rig.sent[Delivery]] == ["refused"]


@pytest.mark.parametrize("way_back", ["same ring", "another ring"])
def test_replays_go_no_faster_than_their_link_drains(way_back):
    rig = Rig(load(1, a=SERVING))
    clients = [begun(rig, system="a " * 8000)[0] for _ in range(100)]
    size = len(rig.opens[0].tokens)
    assert len(clients) * size > 2 * WINDOW_BYTES
    rig.links_drain = False
    rig.opens.clear()
    reset(rig, "a")
    if way_back == "same ring":
        host = "a"
        rig.call("head_linked", host)
        rig.report(1, host)
    else:
        host = "b"
        rig.assign(load(1, a=SERVING, b=SERVING))
    replayed = []
    while len(replayed) < len(clients):
        rig.wait(2)
        assert 0 < len(rig.opens) * size <= WINDOW_BYTES + 2 * size
        replayed += rig.opens
        rig.opens.clear()
        rig.call("head_drained", host)
    for opened in replayed:
        rig.give(opened, 2, finish=END)
    assert {client.text for client in clients} == {" t0 t1 t2"}


@pytest.mark.parametrize("holds_s", [2, LIMITS.queue_s])
def test_a_prompt_that_rings_take_and_then_refuse_is_not_passed_round_for_ever(holds_s):
    rig = Rig(load(1, a=SERVING, b=SERVING))
    client = rig.ask()
    for _ in range(3 if holds_s < LIMITS.queue_s else 1):
        assert client.code is None
        rig.wait(holds_s)
        rig.hear(Ended(rig.opens[-1].ring, rig.opens[-1].session, "overloaded", 1))
    assert client.code == "overloaded"


@pytest.mark.parametrize("ring_breaks", [False, True])
def test_a_stopping_gateway_keeps_replays_that_wait_only_for_their_link(ring_breaks):
    rig = Rig(load(1, a=SERVING))
    clients = [begun(rig, system="a " * 8000)[0] for _ in range(100)]
    rig.links_drain = False
    rig.opens.clear()
    rig.core.stop()
    reset(rig, "a")
    rig.call("head_linked", "a")
    rig.report(1, "a")
    rig.wait(STOPPING_WAIT_S + 1)
    assert 0 < len(rig.opens) < len(clients)
    assert {client.code for client in clients} == {None}
    if ring_breaks:
        rig.report(1, "a", healthy=False)
        rig.wait(STOPPING_WAIT_S + 1)
        assert {client.code for client in clients} == {"gateway_stopping"}
        return
    while len(rig.opens) < len(clients):
        rig.call("head_drained", "a")
    for opened in list(rig.opens):
        rig.give(opened, 2, finish=END)
    assert {client.text for client in clients} == {" t0 t1 t2"}


def test_a_stopping_gateway_counts_the_wait_for_a_ring_from_its_loss():
    rig = Rig(load(1, a=SERVING))
    in_prefill, tokenizing = rig.ask(), rig.ask("word " * 5000)
    rig.core.stop()
    rig.wait(2 * STOPPING_WAIT_S)
    rig.report(1, "a", healthy=False)
    rig.wait(STOPPING_WAIT_S - 1)
    assert (in_prefill.code, tokenizing.code) == (None, None)
    rig.wait(2)
    assert in_prefill.code == "gateway_stopping"


def recovered(rig, assigned):
    """The loader has taken the assignment of a gateway that knew less than this one."""
    rig.call(
        "from_loader", SIGNER.sign(Assignment(9, 99, 1, (assigned,), Tombstones(), {"a": "a:1"}))
    )
    rig.report(1, "a")


def test_a_ring_whose_drain_was_lost_with_the_store_takes_requests_again():
    rig = Rig(load(1, a=SERVING))
    rig.assign(load(1, a=DRAINING))
    rig.wait(30)
    assert rig.released
    recovered(rig, load(1, a=SERVING))
    rig.ask()
    assert rig.opens and not rig.released


def test_a_ring_whose_rollback_was_lost_with_the_store_is_healthy_again():
    rig = Rig(load(1, a=SERVING))
    rig.ask()
    rig.hear(Ended(rig.opens[0].ring, rig.opens[0].session, "rolled_back", 1))
    recovered(rig, load(1, a=SERVING))
    assert rig.core.healthy


def test_a_stream_goes_on_when_its_outgoing_placement_is_put_back_in_force():
    before = load(1, a=SERVING)
    rig = Rig(before)
    _, opened = begun(rig)
    after = replace(moved(before), outgoing={"a": before.load.plan.rings[0]})
    rig.reports[after.load.ring_id("a")] = None
    rig.assign(after, addresses={"a": "a:1", "spare": "spare:1"})
    recovered(rig, before)
    rig.hear(Ended(opened.ring, opened.session, "lost"))
    rig.report(1, "a")
    assert [(each.ring, each.generated) for each in rig.opens[1:]] == [(opened.ring, 2)]


def test_prompts_in_line_for_a_link_that_moves_are_not_told_that_there_is_no_ring():
    rig = Rig(load(1, a=SERVING))
    rig.links_drain = False
    clients = [rig.ask(system="a " * 8000) for _ in range(120)]
    while len(rig.opens) < len(clients) and not clients[-1].code:
        rig.wait(LIMITS.queue_s / 2)
        rig.call("head_drained", "a")
    assert {client.code for client in clients} == {None}


@pytest.mark.parametrize("has_started", [False, True])
def test_the_next_head_hears_how_long_a_prompt_has_waited_on_rings_that_worked(has_started):
    rig = Rig(load(1, a=SERVING))
    rig.ask()
    [first] = rig.opens
    for _ in range(20):
        rig.wait(1)
        prefill_s = {first.session: 0} if has_started else {}
        rig.hear(Progress(first.ring, [first.session], [], prefill_s))
    rig.wait(9)
    rig.hear(Ended(first.ring, first.session, "lost"))
    rig.wait(1)
    assert rig.opens[-1].resumed and rig.opens[-1].queued_s == (0 if has_started else 20)
