"""A new generation's cache is warmed with popular system prompts, briefly and tenant by tenant."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from ringserve.backends.answer import Finish
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.request import parse
from ringserve.gateway.requests import Arrival
from ringserve.gateway.warming import HALF_LIFE, WARM_S
from ringserve.protocol.sessions import Cancel, Ended
from tests.gateway.rig import DRAINING, PLACING, SERVING, Rig, answer, load

RULES, RARE = "Be brief and kind. " * 50, "Speak in rhyme. " * 50


def chat(rig, **options):
    rig.ask("my private question", **options)
    rig.give(opened := rig.opens[-1], 0, finish=Finish.LENGTH)
    return opened


def reload(rig, old=SERVING):
    """Pass the trial, and return what was sent to warm the cache."""
    rig.assign(load(1, a=old), load(2, a=PLACING, on_trial="a"))
    answer(rig, next(opened for opened in rig.opens if opened.purpose == "trial"))
    return [opened for opened in rig.opens if opened.purpose == "warm"]


def test_popular_prompts_are_warmed_under_their_own_tenant_and_salt_before_the_trial_passes():
    rig = Rig(load(1, a=SERVING))
    users = [{"tenant": "ann"}, {"tenant": "bob"}, {"tenant": "bob", "cache_salt": "s"}]
    chats = [chat(rig, system=RULES, **user) for user in users * 2][:3]
    chat(rig, system=RARE, tenant="ann")
    chat(rig, system=RARE, tenant="bob")
    warm = reload(rig)
    for opened, original in zip(warm, chats, strict=True):
        assert not rig.status.trials[0].answer
        assert opened.tenant == original.tenant
        assert opened.options.cache_salt == original.options.cache_salt
        assert opened.tokens[:-8] == original.tokens[:-16]
        rig.give(opened, 0, finish=Finish.LENGTH)
    assert rig.status.trials[0].answer and rig.core.warming.rows == 3 * len(opened.tokens) // 4


def test_a_ring_with_no_idle_time_holds_the_load_back_only_briefly():
    rig = Rig(load(1, a=SERVING))
    for _ in range(2):
        chat(rig, system=RULES)
    [first] = reload(rig)
    rig.hear(Ended(first.ring, first.session, "overloaded", 1))
    rig.wait(1)
    assert rig.opens[-1].tokens == first.tokens and rig.opens[-1] is not first
    rig.wait(WARM_S)
    assert rig.status.trials[0].answer and rig.sent[Cancel][-1].session == rig.opens[-1].session


def test_an_outage_is_not_prolonged_for_warming():
    rig = Rig(load(1, a=SERVING))
    for _ in range(2):
        chat(rig, system=RULES)
    assert not reload(rig, old=DRAINING) and rig.status.trials[0].answer


def test_a_prompt_that_has_gone_out_of_use_is_forgotten():
    rig = Rig(load(1, a=SERVING))
    for system in [RARE] * 2 + [RULES] * HALF_LIFE:
        last = chat(rig, system=system)
    [opened] = reload(rig)
    assert opened.tokens[:400] == last.tokens[:400]


def test_no_request_s_tools_can_trip_the_counting():
    rig = Rig()
    for value in ("1" + "0" * 30, *("[" * depth + "]" * depth for depth in range(800, 1000, 7))):
        tool = f'{{"type":"function","function":{{"name":"f","parameters":{{"x":{value}}}}}}}'
        body = f'{{"messages":[{{"role":"user","content":"a"}}],"tools":[{tool}]}}'
        with suppress(ApiError), ThreadPoolExecutor(1) as thread:
            ask = thread.submit(parse, body.encode(), chat=True).result()
            rig.call("arrived", Arrival(len(rig.core.answers.requests), "t", ask, 0.0))
    assert len(rig.core.answers.requests) > 1
