"""`/tokenize` and `/detokenize`, as vLLM defines them."""

from msgspec import Struct
from msgspec.json import encode

from ringserve.api import request
from ringserve.api.errors import ApiError
from ringserve.api.prompt import prepare
from ringserve.backends.interface import Tokenizer


class Job(Struct, frozen=True):
    model: str | None
    ask: request.Ask

    def answer(self, tokenizer: Tokenizer, context_tokens: int) -> bytes:
        ids = prepare(self.ask, tokenizer, context_tokens, bytes(16)).tokens.tolist()
        return encode({"count": len(ids), "max_model_len": context_tokens, "tokens": ids})


def parse(data: bytes | bytearray, *, detokenize: bool) -> Job:
    if detokenize:
        raise ApiError("unsupported_parameter", "this model cannot turn `tokens` into text")
    ask = request.parse(data, chat=None)
    return Job(ask.model, ask)
