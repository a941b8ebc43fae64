"""Which tokens a grammar allows next, by llguidance.

- A token is allowed exactly when the answer's bytes, with its own, can still become a match. So the
  mask depends on the tokens so far and on nothing else, and an answer that the model would have got
  right by itself does not change.
- A stage compiles in a thread of its own, so that a large schema holds up no other stream. Until
  it is done the session gets no token, and the head runs its last row again.
"""

import functools
import time
from collections import OrderedDict
from concurrent.futures import Future, ThreadPoolExecutor, wait

import numpy as np
import numpy.typing as npt
from llguidance import LLMatcher, LLParserLimits, LLTokenizer, TokenizerWrapper

from ringserve.backends.interface import PromptError

KEPT_GRAMMARS = 64
CLAIM_S = 5.0
"""How long a grammar is kept for a session that has asked for it, and not got it yet."""
COMPILE_WAIT_S: float | None = 0.015
"""The longest that a step waits for the grammars that came with it."""

_LIMITS = LLParserLimits(verbose_errors=False, step_lexer_fuel=1_000_000)
"""Bounds on the work of compiling, and of one token's mask. A choice among a thousand keys, each
in every spelling, needs more than llguidance's default."""
_OPTIONS = '%llguidance {"no_forcing": true}\n'


class GrammarError(Exception):
    """An answer cannot go on under its grammar."""


@functools.lru_cache(KEPT_GRAMMARS)
def check(grammar: str) -> None:
    """Raise `PromptError` unless the grammar compiles within the limits."""
    matcher = _compile(LLTokenizer("byte"), grammar)
    if matcher.is_error():
        raise PromptError(f"the schema cannot be enforced: {_problem(matcher)}")


class Grammars:
    """The compiled grammars of one stage."""

    def __init__(self, texts: list[bytes]) -> None:
        self._tokenizer = LLTokenizer(TokenizerWrapper(_Tokens(texts)))
        self._thread = ThreadPoolExecutor(1, "grammar")
        self._compiled: OrderedDict[str, Future[LLMatcher]] = OrderedDict()
        self._new: list[Future[LLMatcher]] = []
        self._claimed_until: dict[str, float] = {}

    def start(self, grammar: str) -> None:
        """Begin to compile a grammar, unless it is known or too many are still waiting."""
        now = time.monotonic()
        if grammar not in self._compiled:
            if len(self._compiled) >= KEPT_GRAMMARS and not self._evict(now):
                return
            self._compiled[grammar] = self._thread.submit(_compile, self._tokenizer, grammar)
            self._new.append(self._compiled[grammar])
        self._compiled.move_to_end(grammar)
        self._claimed_until[grammar] = now + CLAIM_S

    def matcher(self, grammar: str) -> LLMatcher | None:
        """Return a matcher at the grammar's start, or None while it is not compiled."""
        wait(self._new, COMPILE_WAIT_S)
        self._new.clear()
        job = self._compiled.get(grammar)
        if not (job and job.done()):
            return None
        self._claimed_until[grammar] = 0
        return job.result().deep_copy()

    def _evict(self, now: float) -> bool:
        for text, job in self._compiled.items():
            if job.done() and self._claimed_until[text] < now:
                del self._compiled[text], self._claimed_until[text]
                return True
        return False


def allowed_tokens(matcher: LLMatcher, size: int) -> npt.NDArray[np.bool_]:
    bits = np.frombuffer(matcher.compute_bitmask(), np.uint8)
    if matcher.is_error():
        raise GrammarError(f"the schema cannot be enforced here: {_problem(matcher)}")
    return np.unpackbits(bits, count=size, bitorder="little").view(np.bool_)


def _compile(tokenizer: LLTokenizer, grammar: str) -> LLMatcher:
    matcher = LLMatcher(tokenizer, _OPTIONS + grammar, log_level=0, limits=_LIMITS)
    matcher.compute_bitmask()  # The first mask is the dearest, and copies inherit its work.
    return matcher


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
