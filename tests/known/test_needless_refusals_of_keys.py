"""A keyed request is answered whenever that can give no second answer."""

from ringserve.idempotency.rules import after_question, answer_to
from ringserve.protocol.control import Bind
from ringserve.protocol.fence import Tombstones
from tests.gateway.rig import END, SERVING, Rig, load
from tests.known.marks import given, known


@known("only the dead gateway knew that no token had left")
def test_a_key_whose_gateway_died_before_answering_is_free_after_a_reload():
    dying = Rig(load(1, a=SERVING))
    first, held = dying.ask("Hi", key="k"), None
    dying.give(dying.opens[0], 0, finish=END)
    for bind in dying.sent[Bind]:
        held = after_question(held, bind, 0)
    given(held and not first.text)
    other = Rig(seed=1)
    other.keys_are_free = False
    other.assign(load(2, a=SERVING), retired=[1])
    again, lookup = other.ask("Hi", key="k"), other.sent[Bind][-1]
    held = after_question(held, lookup, 0, Tombstones(((1, 1),)))
    other.call("from_loader", answer_to(lookup, held))
    assert again.code != "generation_retired"
