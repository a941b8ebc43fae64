"""What a request means to one generation: its token ids, its options, and how to write its answer.

What the generation's model cannot do is refused here, by the name of the field that asks for it.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial

import numpy as np
from msgspec import Struct
from msgspec.json import encode
from msgspec.structs import asdict, replace

from ringserve.backends.answer import Options
from ringserve.backends.choices import Choices
from ringserve.backends.features import (
    MARKERS,
    SILENT_MARKER,
    Chat,
    Features,
    Sampling,
    ThinkingBudget,
)
from ringserve.backends.interface import PromptError, Tokenizer
from ringserve.gateway.api.blocks import BlockEncoder, SummarizedText
from ringserve.gateway.api.choices import ChoicesText, Echo, Several
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import invalid, unsupported
from ringserve.gateway.api.grammar.answers import grammar
from ringserve.gateway.api.ids import CompletionId, Endpoint, digest
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.request import PLAIN, Ask, Extras
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.text import AnswerText
from ringserve.gateway.api.thinking import Thinking, thinking_after
from ringserve.gateway.api.tool_calls import Calling, ends_in_call
from ringserve.rows import TokenIds
from ringserve.system.confined import Postponed, postponable

MAX_CHARACTERS_A_TOKEN = 32
"""Text with more than this for each token of the context is refused without being tokenized."""
PIECE = 1 << 16
LONG_TEXT = 4 * PIECE
MOST_TOKENS = 1 << 19
"""Tokenizing takes over 200 bytes a token. So a long text is first counted in pieces, and refused
if it has more than this, and more than twice the context."""
MAX_REQUEST_TOKENS = 1 << 21
"""Of all a request's choices, each with its prompt. A head's work is then bounded as it is for one
prompt of the longest context, and so is the size of a replay."""
MAX_SAMPLERS_BYTES = 2 << 20
MAX_SCORES = 1 << 19
"""The most log probabilities of prompts in one answer, alternatives included."""
MAX_ECHO = 16 << 20
"""In characters, for all choices together."""


class Prompt(Struct, frozen=True):
    tokens: TokenIds
    options: Options
    drawn_seed: int | None = None
    """The seed, if the request left the choice to us. The response reports it."""
    style: Style = Style()
    endpoint: Endpoint = "completions"
    several: Several | None = None
    """With these, `tokens` has all the prompts, and the other fields are the first one's."""

    def heading(
        self, name: CompletionId, model: str, cached: int | None, answer_ids: Sequence[int] = ()
    ) -> Heading:
        counts = len(self.tokens), cached
        return Heading(
            name,
            model,
            *counts,
            self.drawn_seed,
            self.style,
            self.several,
            0,
            self.tokens,
            answer_ids,
        )

    def answer_text(self) -> AnswerText:
        encoder = APIS[self.endpoint].encoder
        if issubclass(encoder, BlockEncoder):
            return SummarizedText(self.options.stop, self.style)
        if self.several:
            return ChoicesText(self.several, encoder.NOTES if self.options.logprobs else None)
        notes = encoder.NOTES() if self.options.logprobs else None
        return AnswerText(self.options.stop, notes, self.style)


def check_size(ask: Ask, context_tokens: int) -> None:
    """Refuse what cannot fit, as far as that shows without tokenizing."""
    if ask.extras.more_prompts:
        return  # `prepare` judges them one by one.
    if isinstance(ask.prompt, tuple):
        if ask.size > context_tokens:
            raise _too_long(ask, context_tokens, str(ask.size))
    elif ask.size > context_tokens * MAX_CHARACTERS_A_TOKEN:
        raise _too_long(ask, context_tokens, f"{ask.size} characters")


def check_count(ask: Ask, tokenizer: Tokenizer, context_tokens: int) -> None:
    if ask.size <= LONG_TEXT or isinstance(ask.prompt, tuple):
        return
    text = ask.prompt or "\n".join(content for _, content in ask.messages)
    if ask.extras.chat:
        text = encode(ask.extras.chat).decode()
    most = max(MOST_TOKENS, 2 * context_tokens)
    count, bytes_left = 0, len(text.encode())
    for at in range(0, len(text), PIECE):
        if count + bytes_left <= most:  # Not even a token for each byte would be too many.
            return
        piece = text[at : at + PIECE]
        bytes_left -= len(piece.encode())
        with blaming(_field(ask)):
            count += len(tokenizer.text(piece))
        if count > most:
            raise _too_long(ask, context_tokens, f"over {most}")


def _too_long(ask: Ask, context_tokens: int, size: str) -> ApiError:
    limit = f"this model's maximum context length is {context_tokens} tokens"
    message = f"{limit}, but the prompt has {size}"
    return ApiError("context_length_exceeded", message, param=_field(ask))


def _field(ask: Ask) -> str:
    return "messages" if ask.chat else "prompt"


@contextmanager
def blaming(field: str) -> Iterator[None]:
    """Turn what a tokenizer raises into `ApiError`, about this field unless it names another."""
    try:
        yield
    except PromptError as error:
        code = "unsupported_parameter" if error.unsupported else "invalid_value"
        raise ApiError(code, str(error), param=error.param or field) from None
    except RecursionError:
        raise ApiError("invalid_json", "the body is nested too deeply") from None
    except (KeyboardInterrupt, Postponed):
        raise
    except OSError as error:
        raise ApiError("internal_error", f"the schema cannot be compiled now: {error}") from None
    except BaseException as error:  # A panic in Rust is no `Exception`, and must stop no stream.
        raise ApiError("internal_error", f"the tokenizer failed: {type(error).__name__}") from None


def tokenize(ask: Ask, tokenizer: Tokenizer) -> TokenIds:
    ids = _ids(ask, tokenizer)
    with blaming(_field(ask)):
        # Heads read the bytes of these, and a plug-in may give any kind of integer.
        return np.asarray(ids, np.uint32)


def _ids(ask: Ask, tokenizer: Tokenizer) -> TokenIds:
    extras = ask.extras
    features = tokenizer.features
    if extras.more_prompts:
        raise unsupported("prompt", "holds several prompts; send one in each request")
    continues = extras.chat and extras.chat.continue_final_message
    if continues and not getattr(features, "can_continue", False):  # A plug-in need not say.
        raise unsupported("continue_final_message", "is not supported by this model")
    if extras.thinking_budget is not None and not getattr(tokenizer, "limits_thinking", False):
        raise unsupported("thinking_token_budget", "is not supported by this model")
    if features is None and extras is not PLAIN and (param := _beyond_plain(extras)):
        raise unsupported(param, "is not supported by this model")
    with blaming(_field(ask)):
        at_once, inline = extras.constraint.from_first_token, extras.thinking == "inline"
        if features and ask.chat and (extras.chat or at_once or inline):
            chat = extras.chat or Chat.of(ask.messages)
            return features.conversation(replace(chat, at_once=at_once, inline_thinking=inline))
        if ask.chat:
            return tokenizer.chat(ask.messages)
        if not isinstance(ask.prompt, str):
            return tokenizer.ids(ask.prompt)
        if features:
            return features.text(ask.prompt, extras.add_special_tokens)
        return tokenizer.text(ask.prompt)


def prepare(ask: Ask, tokenizer: Tokenizer, context_tokens: int, request: bytes) -> Prompt:
    """Tokenize a request and settle its options, or raise `ApiError`."""
    extras, asks = ask.extras, [ask]
    if extras.more_prompts:
        alone = replace(ask, extras=replace(extras, more_prompts=()))
        asks = [replace(alone, prompt=each) for each in (ask.prompt, *extras.more_prompts)]
    try:
        prompts = [_plain_prompt(each, tokenizer, context_tokens, request) for each in asks]
        if extras is PLAIN and not ask.stop:
            return prompts[0]
        return postponable(partial(_settled, asks, prompts, tokenizer.features))
    except ApiError as error:
        raise (ask.translation.renamed(error) if ask.translation else error) from None


def _settled(asks: list[Ask], prompts: list[Prompt], features: Features | None) -> Prompt:
    """All that follows tokenizing. There is an ask for each prompt."""
    extras = asks[0].extras
    if features:
        prompts = [_with_extras(each, asks[0], features) for each in prompts]
    if len(prompts) == extras.n == 1 and not extras.echo:
        return prompts[0]
    choices = Choices(
        tuple(len(each.tokens) for each in prompts),
        tuple(each.options for each in prompts),
        extras.n,
        extras.sampling.logprobs if extras.echo else None,
    )
    echoes = tuple(_echo(a, p.tokens, features) for a, p in zip(asks, prompts, strict=True))
    _check_choices(choices, echoes)
    styles = (
        _style(prompts[choice // extras.n], choices.options_of(choice).seed)
        for choice in range(choices.count)
    )
    tokens = np.concatenate([each.tokens for each in prompts])
    return replace(prompts[0], tokens=tokens, several=Several(choices, tuple(styles), echoes))


def _check_choices(choices: Choices, echoes: tuple[Echo, ...]) -> None:
    tokens = choices.n * (sum(choices.lengths) + sum(each.max_tokens for each in choices.options))
    if tokens > MAX_REQUEST_TOKENS:
        problem = f"lets the choices, each with its prompt, take {tokens} tokens"
        raise invalid("max_tokens", f"{problem}; the limit is {MAX_REQUEST_TOKENS}")
    if choices.n * choices.scores * (1 + (choices.scored or 0)) > MAX_SCORES:
        raise invalid("echo", f"asks for over {MAX_SCORES} log probabilities")
    if choices.n * sum(len(echo.text) for echo in echoes) > MAX_ECHO:
        raise invalid("echo", f"asks for over {MAX_ECHO} characters")
    if sum(len(each.sampler) for each in choices.options) > MAX_SAMPLERS_BYTES:
        raise invalid("prompt", "holds too many prompts for so large a schema")


def _echo(ask: Ask, tokens: TokenIds, features: Features | None) -> Echo:
    if not ask.extras.echo:
        return Echo()
    if features is None:
        if not isinstance(ask.prompt, str):
            raise unsupported("echo", "needs a model that can turn ids back into text")
        return Echo(ask.prompt)
    is_scored = ask.extras.sampling.logprobs is not None
    if is_scored and not getattr(features, "can_score", False):
        raise unsupported("echo", "with `logprobs` is not supported by this model")
    with blaming("prompt"):
        text = ask.prompt if isinstance(ask.prompt, str) else features.decode(ask.prompt)
        return Echo(text, features.spelling(int(tokens[0]))) if is_scored else Echo(text)


def _style(prompt: Prompt, seed: int) -> Style:
    """A call's id follows from the prompt and the seed."""
    calling = prompt.style.calling
    if calling is None:
        return prompt.style
    salt = digest(prompt.tokens.tobytes() + seed.to_bytes(8))
    return replace(prompt.style, calling=replace(calling, salt=salt))


def _plain_prompt(ask: Ask, tokenizer: Tokenizer, context_tokens: int, request: bytes) -> Prompt:
    check_size(ask, context_tokens)
    check_count(ask, tokenizer, context_tokens)
    tokens = tokenize(ask, tokenizer)
    if not len(tokens):
        raise invalid(_field(ask), "has no tokens")
    room = max(1, ask.min_tokens, context_tokens - len(tokens))
    max_tokens = room if ask.max_tokens is None else ask.max_tokens
    if ask.translation:  # Clients of these APIs send one large limit, however long the prompt.
        max_tokens = min(max_tokens, room)
    if len(tokens) + max_tokens > context_tokens:
        size = f"{len(tokens)} and the answer may take {max_tokens}"
        raise _too_long(ask, context_tokens, size)
    if ask.min_tokens > max_tokens:
        raise invalid(
            "min_tokens", f"is {ask.min_tokens}, above the answer's limit of {max_tokens}"
        )
    # Six bytes, so that clients which read JSON numbers as doubles can send the seed back.
    drawn = int.from_bytes(request[:6]) if ask.seed is None and tokenizer.random_seed else None
    options = Options(
        max_tokens=max_tokens,
        min_tokens=least_length(ask.min_tokens, tokenizer),
        ignore_eos=ask.ignore_eos,
        stop=ask.stop,
        seed=ask.seed or drawn or 0,
        temperature=ask.temperature,
        top_p=ask.top_p,
        cache_salt=ask.cache_salt,
    )
    thinking = None
    if ask.chat and not ask.extras.constraint.from_first_token:
        with blaming("messages"):
            extras = ask.extras
            begun = extras.begun, extras.chat.begun_thought if extras.chat else ""
            thinking = thinking_after(tokens, tokenizer.features, extras.thinking, *begun)
    return Prompt(tokens, options, drawn, Style(thinking), ask.endpoint)


def least_length(min_tokens: int, tokenizer: Tokenizer) -> int:
    """Return `Options.min_tokens` for a request's `min_tokens`.

    A real model's end token has no text, and comes after the tokens that the request asks for. The
    stand-in's last token is a word like any other.
    """
    return min_tokens + 1 if min_tokens and tokenizer.features else min_tokens


def _with_extras(prompt: Prompt, ask: Ask, features: Features) -> Prompt:
    constraint, thinking = ask.extras.constraint, prompt.style.thinking
    block, continues = thinking or Thinking(), bool(ask.extras.begun)
    calling = _calling(ask.extras, features, block)
    with blaming("tools" if constraint.schema is None else "response_format"):
        sampling = replace(
            ask.extras.sampling,
            grammar=grammar(constraint, features.call_format, block.opened, block.tags, continues),
            spell_markers=calling is not None,
            spelled_tokens=_spelled_tokens(ask, features),
            thinking=_budget(ask.extras.thinking_budget, thinking, features),
        )
        sampler = features.sampler(sampling, len(prompt.tokens), ask.min_tokens)
    logprobs = sampling.logprobs is not None
    options = replace(prompt.options, sampler=sampler, logprobs=logprobs)
    silent = _silent(sampling, features) if ask.extras.skip_special_tokens else frozenset()
    style = Style(thinking, calling, logprobs, silent, ask.token_ids and not ask.holds_notes)
    prompt = replace(prompt, options=options, style=style)
    return replace(prompt, style=_style(prompt, options.seed))


def _calling(extras: Extras, features: Features, thinking: Thinking) -> Calling | None:
    constraint, begun, (opener, closer) = extras.constraint, extras.begun, thinking.tags
    if not constraint.functions:
        return None
    if features.call_format is None:
        raise unsupported("tools", "needs a model that writes its calls in a known format")
    said = "" if thinking.opened else begun.rpartition(closer)[2]
    if features.call_format == "llama3" and said.strip():
        return None  # With no marker, only what begins a message is a call.
    return Calling(
        features.call_format,
        frozenset(function.name for function in constraint.functions),
        constraint.one_call,
        or_json=constraint.schema is not None,
        tags=thinking.tags,
        lead=opener * (opener in said) + said[1 - len(opener) :],
        begins_in_call=ends_in_call(said, features.call_format),
    )


def _budget(
    tokens: int | None, thinking: Thinking | None, features: Features
) -> ThinkingBudget | None:
    if tokens is None or thinking is None or thinking.is_past:
        return None
    closing = features.text(thinking.tags[1], False).tolist()
    most = tokens - len(closing)
    return ThinkingBudget(most, thinking.tags, thinking.opened, tuple(closing), thinking.lead)


def _spelled_tokens(ask: Ask, features: Features) -> tuple[int, ...]:
    if ask.extras.skip_special_tokens:
        return features.special_tokens(ask.stop)
    if features.silent_tokens is None:
        raise unsupported("skip_special_tokens", "is not supported by this model")
    if features.call_format == "llama3" and ask.extras.constraint.functions:  # It frames a call.
        framing = features.special_tokens([SILENT_MARKER.encode()])
        return tuple(token for token in features.silent_tokens if token not in framing)
    return features.silent_tokens


def _silent(sampling: Sampling, features: Features) -> frozenset[bytes]:
    tokens = [each for each in sampling.spelled_tokens if each in (features.silent_tokens or ())]
    if not tokens:
        return frozenset()
    markers = MARKERS if sampling.spell_markers or sampling.grammar else ()
    return frozenset(name.encode() for name in features.pieces(tokens) if name not in markers)


def _beyond_plain(extras: Extras) -> str | None:
    """The first field that a model with no `Features` would have to ignore."""
    neutral = asdict(PLAIN.sampling)
    asked = {name: value != neutral[name] for name, value in asdict(extras.sampling).items()}
    asked["response_format"] = extras.constraint.schema is not None
    asked["skip_special_tokens"] = not extras.skip_special_tokens
    if chat := extras.chat:
        asked["tools"] = bool(chat.tools)
        asked["chat_template_kwargs"] = bool(chat.variables)
        asked["add_generation_prompt"] = not chat.add_generation_prompt
        asked["add_special_tokens"] = chat.add_special_tokens
        for index, message in enumerate(chat.messages):
            asked[f"messages[{index}].tool_calls"] = "tool_calls" in message
    return next((name for name, given in asked.items() if given), None)
