"""An answer holds what its model meant, and every field that its API requires."""

import json

from ringserve.backends.answer import Finish
from ringserve.gateway.api.blocks import SummarizedText
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.events import Content
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.instructions import Text
from ringserve.gateway.writers import writer_for
from tests.api.answers import read
from tests.api.grammars import compiled, takes
from tests.known.marks import given, known


@known("a later block has the same tokens as a mention of the two tags")
def test_a_second_block_of_thinking_is_hidden_too():
    text = "<think>a</think>One.<think>b</think>Two."
    assert read(text, Style(Thinking(shown="hidden")), 1) == [Content("One.Two.")]


@known("a grammar takes only the usual spellings")
def test_a_valid_number_may_be_spelled_with_any_exponent():
    grammar = compiled({"type": "number", "minimum": 1, "maximum": 1000})
    given(takes(grammar, "50"))
    assert takes(grammar, "0.5e2")


@known("only the ledger knows what the first sending was billed")
def test_a_resent_response_has_the_cached_count_that_strict_clients_require():
    ask = APIS["responses"].parse(b'{"input": "Hi"}')
    heading = Heading(CompletionId("responses", 1, bytes(16), bytes(16)), "m", 1, None, None)
    text = SummarizedText((), Style())
    said = Text(0, text.add(b"Hi", Finish.END_TOKEN), 1, Finish.END_TOKEN, text.take_notes())
    body, _ = writer_for(heading, 0, ask).whole(said)
    assert "input_tokens_details" in json.loads(body)["usage"]
