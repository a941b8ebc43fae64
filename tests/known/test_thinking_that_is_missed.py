"""Thinking stays apart from the answer, in past and continued messages too."""

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from tests.api.turns import HI, THINKS, choice, prompt, say, scripted
from tests.known.marks import given, known


@known("it is the same text as a mention of the tag")
def test_a_past_thought_that_ends_in_mid_sentence_is_the_template_s_to_drop(tmp_path):
    template = THINKS.replace("m.content", "m.content.split('</think>')[-1]")
    model = scripted(tmp_path, ["<:>"], template=template)
    given("Hm" not in prompt(model, [*HI, say("assistant", "Hm.</think>12"), *HI]))
    assert "Hm" not in prompt(model, [*HI, say("assistant", "Hm, so</think>12"), *HI])


@known("its files are those of a model that cannot think, whose answer an open block would hide")
def test_a_model_whose_tags_are_plain_text_goes_on_with_a_continued_thought(tmp_path):
    template = "{% for each in messages %}{{ each.content }}{% endfor %}"
    model = scripted(tmp_path, ["<:>", "<th", "ink>", "So", "</th", "ink>!"], template=template)
    begun = {"role": "assistant", "content": [{"type": "thinking", "thinking": "So"}]}
    asked = [say("user", "<:>")]
    given(choice(model, asked)["message"]["reasoning_content"] == "So")
    text = prompt(model, [*asked, begun], continue_final_message=True, reasoning_effort="high")
    assert text.endswith("<think>So")
