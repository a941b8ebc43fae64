"""The right answer to a request, from the single-process reference.

Requests are read here and not by the gateway's parser, so that a fault in that parser shows.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from ringserve.backends.answer import Finish, Options
from ringserve.backends.reference import Reference
from ringserve.gateway.api.thinking import Thinking, ThoughtParser, thinking_after
from ringserve.proof.history import Exchange
from ringserve.rows import TokenIds

Body = dict[str, Any]


@dataclass(frozen=True)
class Expected:
    text: str
    """A chat's thinking and then its content, without the tags."""
    tokens: int
    finish_reason: str | None
    """None if the answer goes on beyond `text`."""


def max_tokens(body: Body) -> int:
    """Recorded requests always state their length."""
    return int(body.get("max_completion_tokens") or body["max_tokens"])


def bodies_alone(body: Body) -> list[Body]:
    """For each choice, the request for one choice of one prompt that has the same answer."""
    prompt = body.get("prompt")
    is_list = isinstance(prompt, list) and not isinstance(prompt[0], int)
    bodies = [body | {"prompt": each} for each in body["prompt"]] if is_list else [body]
    seeds = [(body.get("seed") or 0) + index for index in range(body.get("n") or 1)]
    return [each | {"n": 1, "seed": seed} for each in bodies for seed in seeds]


def choices_of(exchange: Exchange) -> list[Exchange]:
    """Split an exchange into one per choice. Each keeps the whole request's token counts."""
    bodies = bodies_alone(exchange.body)
    if len(bodies) == 1:
        return [exchange]
    chunks = [
        tuple(replace(each, choice=0) for each in exchange.chunks if each.choice == choice)
        for choice in range(len(bodies))
    ]
    return [replace(exchange, body=b, chunks=c) for b, c in zip(bodies, chunks, strict=True)]


def mixed_generations(exchange: Exchange) -> str:
    """An explanation if the header and the chunks do not all name one generation, else empty."""
    named = {exchange.generation, *(chunk.generation for chunk in exchange.chunks)}
    if None in named or len(named) > 1:
        return f"the header and chunks name the generations {sorted(named, key=str)}"
    return ""


class Oracle:
    def __init__(self, open_model: Callable[[str], Reference] | None = None) -> None:
        """`open_model` opens a model by its name in the history, which by default is a folder."""
        self._open = open_model or (lambda folder: Reference(Path(folder)))
        self._references: dict[str, Reference] = {}

    def _reference(self, model: str) -> Reference:
        if model not in self._references:
            self._references[model] = self._open(model)
        return self._references[model]

    def _is_real(self, model: str) -> bool:
        return self._reference(model).tokenizer.features is not None

    def prompt(self, model: str, body: Body) -> TokenIds:
        tokenizer = self._reference(model).tokenizer
        if "messages" in body:
            between = "\n" if self._is_real(model) else ""
            messages = [(m["role"], _joined(m["content"], between)) for m in body["messages"]]
            return tokenizer.chat(messages)
        prompt = body["prompt"]
        return tokenizer.text(prompt) if isinstance(prompt, str) else tokenizer.ids(prompt)

    def prompt_tokens(self, model: str, body: Body) -> int:
        return sum(len(self.prompt(model, each)) for each in bodies_alone(body | {"n": 1}))

    def answer(self, model: str, body: Body, characters: int) -> Expected:
        """The answer, or at least enough of it to judge a reply of that many characters."""
        options = _options(body, real=self._is_real(model))
        enough = characters + sum(map(len, options.stop))
        text = bytearray()
        reference, prompt = self._reference(model), self.prompt(model, body)
        features = reference.tokenizer.features
        thinking = thinking_after(prompt, features) if "messages" in body else None
        tokens = reference.generate(prompt, options)
        for count, (_, piece, finish) in enumerate(tokens, 1):
            before = len(text)
            text += piece
            if finish is Finish.STOP_STRING:
                starts = (text.find(stop, max(0, before - len(stop) + 1)) for stop in options.stop)
                del text[min((start for start in starts if start >= 0), default=len(text)) :]
            if finish:
                reason = "length" if finish is Finish.LENGTH else "stop"
                return Expected(_said(text, thinking, finish), count, reason)
            if len(text) > enough and len(known := _said(text, thinking, finish)) > enough:
                return Expected(known, count, None)
        raise AssertionError("the reference ends every answer")

    def difference(self, model: str, exchange: Exchange) -> str:
        """How the answer differs from the reference, or empty. A partial one must be a prefix."""
        choices, tokens = choices_of(exchange), 0
        if any(chunk.choice >= len(choices) for chunk in exchange.chunks):
            return f"it has more than {len(choices)} choices"
        for number, choice in enumerate(choices):
            expected = self.answer(model, choice.body, len(choice.text))
            if why := _difference(choice, expected):
                return f"in choice {number}, {why}" if len(choices) > 1 else why
            tokens += expected.tokens
        if exchange.outcome == "complete" and exchange.tokens:
            counts = self.prompt_tokens(model, exchange.body), tokens
            if exchange.tokens[::2] != counts:
                return f"its prompt and completion tokens are {exchange.tokens[::2]}, not {counts}"
        return ""


def _difference(exchange: Exchange, expected: Expected) -> str:
    text = exchange.text
    whole = exchange.outcome == "complete" or exchange.finish_reason
    if not expected.text.startswith(text) or (whole and text != expected.text):
        same = next(i for i, c in enumerate(text + "\0") if c != expected.text[i : i + 1])
        return (
            f"after {same} right characters came {text[same : same + 30]!r}, "
            f"where the reference has {expected.text[same : same + 30]!r}"
        )
    if exchange.finish_reason and exchange.finish_reason != expected.finish_reason:
        return f"it ends with {exchange.finish_reason!r}, not {expected.finish_reason!r}"
    return ""


def _said(written: bytearray, thinking: Thinking | None, finish: Finish) -> str:
    text = written.decode(errors="replace")
    if not finish:
        text = text[:-1]  # The last character may be only half there.
    return "".join(ThoughtParser(thinking).feed(text, finish)) if thinking else text


def _joined(content: str | list[dict[str, str]], between: str) -> str:
    return content if isinstance(content, str) else between.join(part["text"] for part in content)


def _options(body: Body, *, real: bool) -> Options:
    least = body.get("min_tokens") or 0
    if real and least:
        least += 1  # A real model's end token has no text, and comes after `min_tokens` others.
    stop = body.get("stop") or []
    return Options(
        max_tokens=max_tokens(body),
        min_tokens=least,
        ignore_eos=bool(body.get("ignore_eos")),
        stop=tuple(each.encode() for each in ([stop] if isinstance(stop, str) else stop)),
        seed=(body.get("seed") or 0) % 2**64,
        temperature=1.0 if body.get("temperature") is None else body["temperature"],
        top_p=1.0 if body.get("top_p") is None else body["top_p"],
    )
