"""All use of llguidance. It runs in `confined` processes, each of which holds one matcher.

A token is allowed exactly when the answer's bytes, with its own, can still become a match. So the
mask depends on the tokens so far and on nothing else, and an answer that the model would have got
right by itself does not change.
"""

import functools

from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

from ringserve.system.confined import renew_time

_LIMITS = LLParserLimits(
    verbose_errors=False,
    step_lexer_fuel=4_000_000,
    max_items_in_row=500_000,
    step_max_items=4_000_000,
)
"""Bounds on the work of compiling, and of one token's mask. A choice among a thousand keys, each
in every spelling, needs more than llguidance's default, and a step with many digits more still.
A row has an item for each key or branch that may come next, so it may be as large as a grammar."""
_OPTIONS = '%llguidance {"no_forcing": true}\n'

_tokenizer: LLTokenizer
_matcher: LLMatcher


class GrammarError(Exception):
    """An answer cannot go on under its grammar."""


def compiled(
    tokenizer: LLTokenizer, grammar: str, limits: LLParserLimits | None = None
) -> LLMatcher:
    matcher = LLMatcher(tokenizer, _OPTIONS + grammar, log_level=0, limits=limits or _LIMITS)
    matcher.compute_bitmask()  # The first mask is the dearest, and copies inherit its work.
    return matcher


@functools.cache
def _bytes() -> LLTokenizer:
    return LLTokenizer("byte")


def problem_of(grammar: str) -> str:
    """Return why a grammar does not compile, or nothing if it does."""
    matcher = compiled(_bytes(), grammar)
    return _problem(matcher) if matcher.is_error() else ""


def is_empty(grammar: str, fuel: int) -> bool | None:
    """Whether no byte can begin a match, or None if so much work cannot tell."""
    limits = LLParserLimits(verbose_errors=False, initial_lexer_fuel=fuel, step_lexer_fuel=fuel)
    matcher = compiled(_bytes(), grammar, limits)
    if not matcher.is_error():
        return False
    return True if _problem(matcher).startswith("NoExtension") else None


def take_tokens(texts: list[bytes]) -> None:
    global _tokenizer
    _tokenizer = LLTokenizer(TokenizerWrapper(_Tokens(texts)))


def take_grammar(grammar: str) -> None:
    global _matcher
    _matcher = compiled(_tokenizer, grammar)


def advance(tokens: list[int], every_mask: bool = False) -> tuple[bytes, bool]:
    """Return the mask after these further tokens, and whether the answer may end there."""
    for token in tokens[:-1]:
        _matcher.consume_token(token)
        if every_mask:
            _mask()
        renew_time()
    if tokens:
        _matcher.consume_token(tokens[-1])
    return _mask()


def _mask() -> tuple[bytes, bool]:
    bits = _matcher.compute_bitmask()
    if _matcher.is_error():
        raise GrammarError(f"the schema cannot be enforced here: {_problem(_matcher)}")
    return bits, _matcher.is_accepting()


def _problem(matcher: LLMatcher) -> str:
    return matcher.get_error().partition("\n")[0].rpartition("JSON schema: ")[2][:300]


class _Tokens:
    """The model's tokens, with the very bytes that an answer gets, and one more as the end.

    A token with no bytes is special, which llguidance marks with a first byte of 0xFF.
    """

    bos_token_id = None

    def __init__(self, texts: list[bytes]) -> None:
        self.eos_token_id = len(texts)
        self.tokens = [text or b"\xff<%d>" % token for token, text in enumerate([*texts, b""])]

    def __call__(self, text: bytes) -> list[int]:
        return []  # Only forcing would tokenize.
