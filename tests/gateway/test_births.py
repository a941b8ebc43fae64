"""A request has one birth, and a resend is let through only while the ledger still knows it."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.gateway.api.ids import digest, parse_completion_id
from ringserve.gateway.bills import Bills
from ringserve.gateway.births import AHEAD_S, RECENT_S
from ringserve.gateway.grants import Grant
from ringserve.gateway.instructions import Passed, ToHead
from ringserve.idempotency.rules import after_question, answer_to
from ringserve.protocol.control import Bind, Current
from ringserve.protocol.sessions import Ended, Open
from ringserve.protocol.usage import NEVER, Delivery
from tests.gateway.rig import LIMITS, SERVING, Rig, load

SAVED_AT, NOW = 1000.0, 5000.0


class Site(Rig):
    """A gateway whose cluster's clock reads `at`, with a store of keys that others may share."""

    def __init__(self, at=NOW, store=None, horizon=0.0):
        assigned = load(1, a=SERVING)
        super().__init__(replace(assigned, load=replace(assigned.load, saved_at=SAVED_AT)))
        self.at, self.store = at, {} if store is None else store
        self.keys_are_free = False
        self.call("from_loader", Current(self.now, unix_time=at))
        if horizon is not None:
            self.core.heard_horizon(horizon)

    def answer_questions(self):
        for bind in self.sent.pop(Bind, ()):
            held = after_question(self.store.get(bind.request), bind, self.at)
            self.store[bind.request] = held
            self.call("from_loader", answer_to(bind, held))

    def start(self, key=None, **options):
        client = self.ask("hello", key=key and str(key), **options)
        self.answer_questions()
        return client

    def finish(self):
        self.give(self.opens[-1], 0, finish=Finish.LENGTH)
        self.answer_questions()

    def send(self, key=None, **options):
        client = self.start(key, **options)
        if not client.error:
            self.finish()
        return client

    @property
    def bills(self):
        return [(each.request, each.born) for each in self.sent[Delivery]]


@pytest.mark.parametrize("by", ["id", "key"])
def test_a_resend_has_the_id_and_the_birth_of_its_first_sending(by):
    first = Site()
    name = first.send("k" if by == "key" else None).heading.id
    later = Site(NOW + 3600, first.store, horizon=NOW)
    assert later.send("k" if by == "key" else name).heading.id == name
    assert first.bills == later.bills == [(name.request, NOW)]
    assert parse_completion_id(str(name)) == name


def test_a_try_that_never_bound_its_key_has_the_id_of_the_next():
    died = Site()
    died.start("k")
    assert Site(NOW + 5, died.store).send("k").heading.id.request == died.opens[0].request


def test_a_key_that_is_used_again_after_it_has_expired_is_a_new_request():
    first, again = Site(), Site(NOW + 2 * 86400)
    names = [site.send("k").heading.id for site in (first, again)]
    assert names[0].request != names[1].request and again.bills[0][1] == again.at


@pytest.mark.parametrize("by", ["id", "key"])
def test_a_resend_that_was_born_before_the_horizon_runs_no_row(by):
    first = Site()
    name = first.send("k").heading.id
    late = Site(NOW + 3600, first.store, horizon=NOW + 1)
    error = late.send("k" if by == "key" else name).error
    assert error and (error.status, error.code) == (410, "resend_expired")
    assert not late.opens and not late.bills


def test_a_resend_that_waits_while_the_horizon_passes_it_runs_no_row():
    name = Site().send().heading.id
    late = Site(NOW + 3600)
    late.report(1, "a", healthy=False)
    client = late.start(name)
    late.core.heard_horizon(NOW + 1)
    late.report(1, "a")
    assert client.code == "resend_expired" and not late.opens


def test_an_answer_that_has_begun_goes_on_past_the_horizon():
    name = Site().send().heading.id
    late = Site(NOW + 3600)
    client = late.start(name)
    late.give(opened := late.opens[0], 0)
    late.core.heard_horizon(NOW + 1)
    late.hear(Ended(opened.ring, opened.session, "lost"))
    late.wait(0.5)
    late.give(late.opens[1], 1, finish=Finish.LENGTH)
    assert client.finish and late.opens[1].request == name.request


def test_a_key_that_was_only_looked_up_before_the_horizon_is_born_again():
    died = Site()
    died.start("k")
    late = Site(NOW + 3600, died.store, horizon=NOW + 1)
    assert late.send("k").heading.id.born == late.at * 1000


@pytest.mark.parametrize("key", [None, "k"])
def test_a_clock_that_was_set_back_behind_the_horizon_refuses_nothing_new(key):
    site = Site(NOW, horizon=NOW + 3600)
    name = site.send(key).heading.id
    assert site.send(name).heading.id == name and name.born == (NOW + 3600) * 1000


def test_a_request_whose_key_another_bound_with_another_birth_starts_over_with_that():
    """The store had lost the slow one's lookup."""
    slow, quick = Site(), Site(NOW + 5)
    client = slow.start("k")
    name = quick.send("k").heading.id
    slow.store = quick.store
    slow.finish()
    assert client.heading is None
    slow.finish()
    assert client.heading.id == name
    assert [each.request == name.request for each in slow.opens] == [False, True]


@pytest.mark.parametrize("born", [0, 1, int(NOW * 1000) - 1, int(NOW * 1000) + 1])
def test_an_id_with_an_edited_birth_is_billed_as_another_request(born):
    site = Site()
    name = site.send().heading.id
    assert site.send(replace(name, born=born)).finish
    assert len({request for request, _ in site.bills}) == 2


def test_an_id_that_is_born_in_the_future_is_refused():
    site = Site()
    name = replace(site.send().heading.id, born=int((NOW + AHEAD_S + 1) * 1000))
    assert site.send(name).code == "resend_expired"


def test_a_key_that_a_faster_clock_has_dated_keeps_its_answer():
    fast = Site(NOW + 86400)
    assert fast.send("k").heading.id == Site(NOW, fast.store).send("k").heading.id


@pytest.mark.parametrize("by", ["id", "key"])
def test_an_id_or_key_with_no_birth_keeps_its_request_id_and_is_born_with_its_load(by):
    first = Site()
    name = replace(first.send("k").heading.id, born=0, cached=None)
    store = {nonce: replace(key, born=0, cached=None) for nonce, key in first.store.items()}
    key = "k" if by == "key" else name
    assert str(name) == f"chatcmpl-1-{name.nonce.hex()}{name.input_hash.hex()}{1001:016x}"
    site = Site(NOW, store, horizon=SAVED_AT)
    assert site.send(key).heading.id == name
    assert site.bills == [(digest(name.nonce + name.input_hash), SAVED_AT)]
    assert Site(NOW, store, horizon=SAVED_AT + 1).send(key).code == "resend_expired"


@pytest.mark.parametrize("is_heard_in_time", [True, False])
def test_only_an_old_resend_waits_for_a_gateway_to_hear_the_horizon(is_heard_in_time):
    name = Site().send().heading.id
    assert Site(NOW + RECENT_S - 1, horizon=None).send(name).finish
    site = Site(NOW + RECENT_S + 1, horizon=None)
    assert site.send().finish and site.send("k").finish
    site.opens.clear()
    client = site.start(name)
    assert not site.opens
    if is_heard_in_time:
        site.core.heard_horizon(0)
    site.wait(LIMITS.queue_s + 1)
    assert len(site.opens) == is_heard_in_time
    assert client.code == (None if is_heard_in_time else "store_unavailable")


@pytest.mark.parametrize("by", ["id", "key"])
def test_an_old_resend_s_birth_is_booked_before_its_head_can_run_a_row(by):
    first = Site()
    name = first.send("k").heading.id
    site = Site(NOW + RECENT_S + 1, first.store)
    drain, events = site.drain, []
    bills = Bills(events.append, lambda client, tokens: None)

    def watch():
        for order in site.core.out:
            if isinstance(order, Passed):
                bills.made(order)
            elif isinstance(order, ToHead) and isinstance(order.message, Open):
                events.append("open")
        drain()

    site.drain = watch
    site.start()
    site.start("k" if by == "key" else name)
    assert [each == "open" for each in events] == [True, False, True]
    assert events[1].is_early and events[1].delivery.born == NOW


def waiting_flex(obstacle, key=None, site=None):
    """Return a gateway, its client that waits, and the way to end that wait."""
    site = site or Site()
    grant = Grant(tokens_per_minute=1) if obstacle == "its rate" else Grant()
    if obstacle == "its rate":
        site.core.roster.rates.count("t", grant, 25)
    elif obstacle == "a full ring":
        site.report(1, "a", flex_waiting=LIMITS.sessions)
    client = site.start(key, grant=grant, service_tier="flex")
    if obstacle == "a refusal":
        site.report(1, "a", flex_waiting=LIMITS.sessions)
        site.hear(Ended((opened := site.opens.pop()).ring, opened.session, "overloaded"))
    site.wait(1200)
    site.at += 1200
    assert not (site.opens or client.error)

    def go_on():
        site.report(1, "a")
        for _ in range(600):
            if not (site.opens or client.error):
                site.wait(1)
                site.at += 1
                site.answer_questions()
        assert not client.error
        site.finish()

    return site, client, go_on


@pytest.mark.parametrize("key", [None, "k"])
@pytest.mark.parametrize("obstacle", ["its rate", "a full ring", "a refusal"])
def test_flex_work_that_waits_holds_no_details_back_and_starts_after_the_horizon(obstacle, key):
    site, client, go_on = waiting_flex(obstacle, key)
    site.core.heard_horizon(NOW + 600)
    assert site.core.answers.horizon_limit() == NEVER
    go_on()
    name = client.heading.id
    assert name.born >= (NOW + 600) * 1000
    assert site.bills == [(name.request, name.born / 1000)]
    again = Site(site.at, site.store, horizon=NOW + 600)
    assert again.send(key or name, service_tier="flex").heading.id == name
    assert again.opens[0].options == site.opens[0].options, "its seed goes by its id"


@pytest.mark.parametrize("by", ["id", "key"])
@pytest.mark.parametrize("obstacle", ["its rate", "a full ring", "a refusal"])
def test_a_flex_resend_that_waits_holds_the_horizon_and_keeps_its_id(obstacle, by):
    first = Site()
    name = first.send("k", service_tier="flex").heading.id
    key = "k" if by == "key" else name
    site, client, go_on = waiting_flex(obstacle, key, Site(NOW, first.store))
    site.core.heard_horizon(NOW + 600)
    assert site.core.answers.horizon_limit() == NOW
    go_on()
    assert client.heading.id == name and site.core.answers.horizon_limit() == NEVER


def test_a_request_that_may_have_run_rows_holds_the_horizon_though_it_starts_over():
    site = Site()
    site.ask("hello", service_tier="flex")
    site.report(1, "a", healthy=False)
    site.wait(LIMITS.stall_s + 1)
    assert not site.core.answers.running() and site.core.answers.horizon_limit() == NOW
