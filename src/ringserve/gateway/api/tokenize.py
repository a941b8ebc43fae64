"""vLLM's `/tokenize` and `/detokenize`, and the endpoints that only count a prompt's tokens.

A prompt gets the ids that it runs as.
"""

from collections.abc import Callable
from functools import partial
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.json import decode, encode

from ringserve.backends.features import Features
from ringserve.backends.interface import Tokenizer
from ringserve.gateway.api import request
from ringserve.gateway.api.anthropic import request as anthropic
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import LABELS, Labels, check_keys, unsupported
from ringserve.gateway.api.prompt import blaming, check_count, tokenize
from ringserve.gateway.api.responses import request as responses


class _Prompt(request.ChatBody):
    return_token_strs: bool | None = None


class _Tokens(Struct):
    tokens: list[int]
    model: Annotated[str, Meta(max_length=256)] | None = None


class Job(Struct, frozen=True):
    model: str | None
    source: request.Ask | list[int]
    with_pieces: bool = False
    count_as: bytes = b""
    """The template of an answer that is only the count."""

    def answer(self, tokenizer: Tokenizer, context_tokens: int) -> bytes:
        try:
            return self._answer(tokenizer, context_tokens)
        except ApiError as error:
            translation = None if isinstance(self.source, list) else self.source.translation
            raise (translation.renamed(error) if translation else error) from None

    def _answer(self, tokenizer: Tokenizer, context_tokens: int) -> bytes:
        """A prompt may be longer than the context: finding that out is a use of `/tokenize`."""
        if isinstance(self.source, list):
            features = _features(tokenizer, "tokens")
            with blaming("tokens"):
                return encode({"prompt": features.decode(self.source)})
        check_count(self.source, tokenizer, context_tokens)
        if self.count_as:
            return self.count_as % len(tokenize(self.source, tokenizer))
        ids = tokenize(self.source, tokenizer).tolist()
        pieces = _features(tokenizer, "return_token_strs").pieces(ids) if self.with_pieces else None
        return encode(
            {
                "count": len(ids),
                "max_model_len": context_tokens,
                "tokens": ids,
                "token_strs": pieces,
            }
        )


def parse(data: bytes | bytearray, labels: Labels = LABELS, *, detokenize: bool) -> Job:
    with request.reading(data) as text:
        if detokenize:
            tokens = decode(text, type=_Tokens)
            check_keys(tokens, text, labels)
            return Job(tokens.model or None, tokens.tokens)
        body = decode(text, type=_Prompt)
        fields = request.check_chat_keys(body, text, labels)
        is_empty = body.prompt == "" and not body.messages
        ask = request.Ask() if is_empty else request.ask_of(body, body.prompt is None, fields)
    return Job(body.model or None, ask, bool(body.return_token_strs))


def _count_response(data: bytes | bytearray, labels: Labels) -> Job:
    ask = responses.parse(data, labels)
    return Job(ask.model, ask, count_as=b'{"object":"response.input_tokens","input_tokens":%d}')


def _count_message(data: bytes | bytearray, labels: Labels) -> Job:
    ask = anthropic.parse(data, labels, to_count=True)
    return Job(ask.model, ask, count_as=b'{"input_tokens":%d}')


JOBS: dict[bytes, Callable[[bytes | bytearray, Labels], Job]] = {
    b"/tokenize": partial(parse, detokenize=False),
    b"/detokenize": partial(parse, detokenize=True),
    b"/v1/responses/input_tokens": _count_response,
    b"/v1/messages/count_tokens": _count_message,
}


def _features(tokenizer: Tokenizer, param: str) -> Features:
    if tokenizer.features is None:
        raise unsupported(param, "needs a model that can turn ids back into text")
    return tokenizer.features
