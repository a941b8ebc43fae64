"""What a request means to one generation: its token ids and its options."""

from msgspec import Struct

from ringserve.answer import Options
from ringserve.api.errors import ApiError
from ringserve.api.request import Ask
from ringserve.api.response import Style
from ringserve.api.text import AnswerText
from ringserve.backends.interface import PromptError, Tokenizer
from ringserve.rows import TokenIds

MAX_CHARACTERS_A_TOKEN = 32
"""Text with more than this for each token of the context is refused without being tokenized."""


class Prompt(Struct, frozen=True):
    tokens: TokenIds
    options: Options
    drawn_seed: int | None = None
    """The seed, if the request left the choice to us. The response reports it."""
    style: Style = Style()

    def answer_text(self) -> AnswerText:
        return AnswerText(self.options.stop)


def check_size(ask: Ask, context_tokens: int) -> None:
    """Refuse what cannot fit, as far as that shows without tokenizing."""
    if isinstance(ask.prompt, tuple):
        if ask.size > context_tokens:
            raise _too_long(ask, context_tokens, str(ask.size))
    elif ask.size > context_tokens * MAX_CHARACTERS_A_TOKEN:
        raise _too_long(ask, context_tokens, f"{ask.size} characters")


def _too_long(ask: Ask, context_tokens: int, size: str) -> ApiError:
    limit = f"this model's maximum context length is {context_tokens} tokens"
    message = f"{limit}, but the prompt has {size}"
    return ApiError("context_length_exceeded", message, param="messages" if ask.chat else "prompt")


def prepare(ask: Ask, tokenizer: Tokenizer, context_tokens: int, request: bytes) -> Prompt:
    """Tokenize a request and settle its options, or raise `ApiError`."""
    field = "messages" if ask.chat else "prompt"

    check_size(ask, context_tokens)
    try:
        if ask.chat:
            tokens = tokenizer.chat(ask.messages)
        elif isinstance(ask.prompt, str):
            tokens = tokenizer.text(ask.prompt)
        else:
            tokens = tokenizer.ids(ask.prompt)
    except PromptError as error:
        raise ApiError("invalid_value", str(error), param=field) from None
    except Exception as error:  # One prompt that trips a library must not stop every stream.
        raise ApiError("internal_error", f"the tokenizer failed: {type(error).__name__}") from None
    if not len(tokens):
        raise ApiError("invalid_value", f"`{field}` has no tokens", param=field)
    max_tokens = ask.max_tokens or max(1, ask.min_tokens, context_tokens - len(tokens))
    if len(tokens) + max_tokens > context_tokens:
        size = f"{len(tokens)} and the answer may take {max_tokens}"
        raise _too_long(ask, context_tokens, size)
    if ask.min_tokens > max_tokens:
        message = f"`min_tokens` is {ask.min_tokens}, above the answer's limit of {max_tokens}"
        raise ApiError("invalid_value", message, param="min_tokens")
    # Six bytes, so that clients which read JSON numbers as doubles can send the seed back.
    drawn = int.from_bytes(request[:6]) if ask.seed is None and tokenizer.random_seed else None
    options = Options(
        max_tokens=max_tokens,
        min_tokens=ask.min_tokens,
        ignore_eos=ask.ignore_eos,
        stop=ask.stop,
        seed=ask.seed or drawn or 0,
        temperature=ask.temperature,
        top_p=ask.top_p,
    )
    return Prompt(tokens, options, drawn)
