"""A keyed request is answered whenever that can give no second answer."""

import asyncio
from unittest.mock import Mock

from ringserve.protocol.control import Bind, Bound, KeyPage, SendKeys
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.keys import after_question, answer_to
from ringserve.usage.key_keeper import KeyKeeper
from ringserve.usage.key_log import KeyLog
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


@known("the gateway's own log must have the key, whoever else has it")
def test_a_key_that_the_store_has_bound_is_answered_though_its_gateway_s_disk_fails(tmp_path):
    async def heard_before_a_page():
        """No page overtakes a key."""
        log, heard = KeyLog(tmp_path), asyncio.Queue()
        log.add = Mock(side_effect=TimeoutError)
        keeper = KeyKeeper(log)
        keeper.keep(key)
        keeper.send_page(heard.put_nowait, SendKeys(1.8e9))
        running = asyncio.create_task(keeper.run(heard.put_nowait))
        first = await asyncio.wait_for(heard.get(), 120)
        running.cancel()
        given(log.add.called)
        return None if isinstance(first, KeyPage) else first

    key = Bound(0, bytes(16), 1, bytes(16), 1.8e9)
    assert asyncio.run(heard_before_a_page()) == key
