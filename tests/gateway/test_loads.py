"""A load proves itself from each gateway, and its completion ids and keys serve no other load."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Finish
from ringserve.backends.interface import PromptError
from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway.api.ids import NO_LOAD, CompletionId, parse_completion_id
from ringserve.gateway.trials import RETRY_S, trial_prompt
from ringserve.protocol.control import Bind, Bound, Unreachable
from ringserve.protocol.sessions import Ended
from ringserve.protocol.usage import Delivery
from tests.gateway.rig import PLACING, SERVING, Rig, answer, load, ring_id


def other_load(assigned, **changes):
    return replace(assigned, load=replace(assigned.load, load_id=77, **changes))


def test_a_trial_passes_once_with_the_same_digest_from_every_gateway():
    rigs = [Rig(load(1, a=PLACING, on_trial="a"), seed=seed) for seed in (1, 2)]
    for rig in rigs:
        assert not rig.status.trials and rig.opens[0].purpose == "trial"
        answer(rig, rig.opens[0])
        rig.wait(2 * RETRY_S)
        assert len(rig.opens) == 1 and not rig.sent[Delivery]
        assert not rig.core.tally.models["m"].generation_tokens
    [trial] = rigs[0].status.trials
    assert trial.answer and rigs[1].status.trials == (trial,)
    rigs[0].assign(load(1, a=SERVING))
    assert not rigs[0].status.trials


@pytest.mark.parametrize("fault", ["lost", "overloaded", "link"])
def test_an_interrupted_trial_is_no_verdict_and_runs_again(fault):
    rig = Rig(load(1, a=PLACING, on_trial="a"))
    [first] = rig.opens
    rig.give(first, 0)
    if fault == "link":
        rig.call("head_lost", "a")
    else:
        rig.hear(Ended(first.ring, first.session, fault))
    rig.wait(1)
    assert not rig.status.trials
    answer(rig, rig.opens[1])
    assert rig.status.trials[0].answer


def test_a_model_s_error_fails_the_trial_by_name_and_a_client_s_request_too():
    rig = Rig(load(1, a=SERVING, on_trial="a"))
    client = rig.ask()
    for opened in rig.opens:
        rig.give(opened, 0, b"the logits are not finite", finish=Finish.FAILED)
    [trial] = rig.status.trials
    assert not trial.answer and "not finite" in trial.problem
    assert (client.code, client.heading) == ("model_error", None)


def test_a_head_that_cannot_be_dialled_is_named_until_it_can():
    rig = Rig(load(1, a=PLACING))
    rig.call("head_lost", "a")
    rig.call("dial_failed", failure := Unreachable("a", "a:1", "connection refused"))
    assert rig.status.unreachable == (failure,)
    rig.call("head_linked", "a")
    rig.wait(1)
    assert not rig.status.unreachable


class Failing(StandInTokenizer):
    def chat(self, *_, **__):
        raise PromptError("'strftime_now' is undefined")


class Deaf(StandInTokenizer):
    def chat(self, messages, *_, **__):
        return super().chat([(role, "") for role, _ in messages])


class FirstTurnOnly(StandInTokenizer):
    def chat(self, messages, *_, **__):
        return super().chat(messages[:1])


class NoTemplate(Failing):
    has_chat = False


@pytest.mark.parametrize(
    ("tokenizer", "cause"),
    [
        (Failing, "strftime_now"),
        (Deaf, "leaves out the user's message"),
        (FirstTurnOnly, "leaves out the user's message"),
        (NoTemplate, "no chat template"),
    ],
)
def test_a_load_that_cannot_chat_is_named_and_the_old_one_serves_on(tokenizer, cause):
    rig = Rig(load(1, a=SERVING))
    rig.tokenizer = tokenizer()
    rig.assign(load(1, a=SERVING), load(2, a=PLACING, on_trial="a"))
    [trial] = rig.status.trials
    assert cause in trial.problem and cause in rig.status.unready[2]
    rig.ask()
    assert [opened.ring for opened in rig.opens] == [ring_id(1, "a")]


def test_a_model_that_cannot_chat_may_be_the_first():
    assert len(trial_prompt(NoTemplate(), 100, must_chat=False).tokens) == 1
    assert len(trial_prompt(StandInTokenizer(), 4, must_chat=False).tokens) == 1
    assert "context" in trial_prompt(StandInTokenizer(), 4, must_chat=True)


@pytest.mark.parametrize("load_id", [NO_LOAD, 5, 2**63 - 1])
def test_an_id_survives_its_text(load_id):
    name = CompletionId("chat", 12, b"n" * 16, b"h" * 16, load_id)
    assert parse_completion_id(str(name)) == name
    assert parse_completion_id(f"{name}0") is None


def test_an_id_of_another_load_with_the_same_number_is_refused():
    rig, restored = Rig(load(1, a=SERVING)), Rig(other_load(load(1, a=SERVING)))
    restored.hear(replace(rig.reports[ring_id(1, "a")], ring=next(iter(restored.core.rings.views))))
    client = rig.ask("hello")
    rig.give(rig.opens[0], 0)
    assert restored.ask("hello", key=str(client.heading.id)).code == "generation_retired"
    nameless = replace(client.heading.id, load_id=NO_LOAD)
    assert rig.ask("hello", key=str(nameless)).code == "generation_retired"
    assert len(rig.opens) == 1 and not restored.opens


@pytest.mark.parametrize(
    ("load_id", "bound_at", "served"),
    [(1001, 0, True), (77, 9, False), (0, 9, True), (0, 4, False)],
)
def test_a_key_of_another_load_with_the_same_number_is_refused(load_id, bound_at, served):
    assigned = load(1, a=SERVING)
    rig = Rig(replace(assigned, load=replace(assigned.load, saved_at=5)))
    client = rig.ask(key="k")
    rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    [bind] = rig.sent[Bind]
    rig.call("from_loader", Bound(bind.question, bind.input_hash, 1, at=bound_at, load_id=load_id))
    assert bind.load_id == 1001
    assert (client.text, client.code) == ((" t0", None) if served else ("", "generation_retired"))
    assert not served or client.heading.id.load_id == (load_id or NO_LOAD)
