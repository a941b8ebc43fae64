"""Thinking stays apart from the answer, in past and continued messages too."""

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from tests.api.answers import by_chat, sent
from tests.api.conversations import prepared, tokenizer_of
from tests.api.turns import HI, THINKS, prompt, say, scripted
from tests.known.marks import given, known


@known("it is the same text as a mention of the tag")
def test_a_past_thought_that_ends_in_mid_sentence_is_the_template_s_to_drop(tmp_path):
    template = THINKS.replace("m.content", "m.content.split('</think>')[-1]")
    model = scripted(tmp_path, ["<:>"], template=template)
    given("Hm" not in prompt(model, [*HI, say("assistant", "Hm.</think>12"), *HI]))
    assert "Hm" not in prompt(model, [*HI, say("assistant", "Hm, so</think>12"), *HI])


@known("a late tag is judged by what follows it, and a message that ends there has nothing")
def test_a_message_that_was_cut_right_after_a_late_tag_goes_on_thinking(tmp_path):
    def continued(said, rest):
        chat = [*HI, say("assistant", said)]
        asked = prepared(tokenizer, "chat", chat, continue_final_message=True)
        return by_chat(*sent(*asked, [rest]))[:2]

    tokenizer = tokenizer_of(tmp_path, "own_hermes")
    given(continued("Well.<think>So", b"on.</think>12") == ("on.", "12"))
    assert continued("Well.<think>", b"Soon.</think>12") == ("Soon.", "12")
