"""Picks each session's next token in the last stage, by its sampling options.

- A session's state follows from its options and its tokens so far, and both can be had again: the
  options come with the first row to sample, and the tokens are in the stage's cache. So a cache
  hit, a rewind or a failover gives the same answer.
- Logits that cannot be a model's end the answer with an error, never with a token.
- What goes wrong for one session fails that session, and never the stage.
- Its tables, and each session's state between two tokens, have checksums.

The options apply in vLLM's order: the grammar, `logit_bias`, the penalties, the temperature,
`min_p`, `top_k` and `top_p`. Log probabilities are the model's own, from before all of these.
"""

import math
import re
import time
import zlib
from collections import Counter
from contextlib import suppress
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import Raw, Struct, json, msgpack
from msgspec.structs import replace

from ringserve.backends.answer import NO_TOKEN, Finish
from ringserve.backends.attachments import MAX_SAMPLER_BYTES, samplers
from ringserve.backends.checked import Constants, Texts, check, checksum
from ringserve.backends.features import CALL_TAGS, MARKERS, SILENT_MARKER, Logprob, Sampling
from ringserve.backends.interface import Floats, PromptError, Token
from ringserve.backends.sampling import grammar
from ringserve.backends.sampling.draw import CONSTANTS, GREEDY_BELOW, exact_log, log_total, pick
from ringserve.backends.sampling.matcher import GrammarError
from ringserve.backends.sampling.thinking import Thought
from ringserve.backends.text.vocabulary import Vocabulary
from ringserve.rows import HAS_SAMPLER, MAY_END, PROBE, SCORE, Table, TokenIds

MAX_GRAMMAR_BYTES = 2 << 20
_CALL_START = re.compile(rb'<tool_call>\s*(\{\s*"name")')


class _Row(NamedTuple):
    """The fields of a table's entry that sampling reads."""

    session: int
    seat: int
    slot: int
    token: int
    flags: int
    position: int
    temperature: float
    top_p: float
    seed: int


class _Order(Struct, frozen=True, array_like=True):
    """What `Options.sampler` holds."""

    sampling: Sampling
    prompt_tokens: int
    min_tokens: int


def pack(sampling: Sampling, prompt_tokens: int, min_tokens: int) -> bytes:
    if len(sampling.grammar.encode()) > MAX_GRAMMAR_BYTES:
        raise PromptError(f"the schema is larger than {MAX_GRAMMAR_BYTES} bytes")
    packed = zlib.compress(msgpack.encode(_Order(sampling, prompt_tokens, min_tokens)))
    if len(packed) > MAX_SAMPLER_BYTES:
        raise PromptError(f"the schema is larger than {MAX_SAMPLER_BYTES} bytes when compressed")
    if sampling.grammar:
        grammar.check(sampling.grammar)
    return packed


class _Session:
    def __init__(
        self,
        session: int,
        order: _Order,
        history: list[int],
        masks: grammar.Masks | None,
        texts: Texts,
        silent: list[int],
        call_tags: list[int],
    ) -> None:
        """`history` has the tokens up to the first row to sample, with that row's."""
        self.id = session
        self.sampling = sampling = order.sampling
        self.masks = masks
        self._call_tags = call_tags if CALL_TAGS[0] in sampling.grammar else []
        self._silent = [token for token in silent if token not in sampling.spelled_tokens]
        self.position = len(history)
        """That of the next row."""
        self._prompt_tokens = order.prompt_tokens
        self._min_tokens = order.min_tokens
        answer = history[order.prompt_tokens :]
        self._counts = Counter(answer)
        self._texts, self._text = texts, bytearray()
        """The answer so far, if its grammar has calls in tags."""
        for token in answer if self._call_tags else ():
            self._spell(token)
        self._thought = Thought(sampling.thinking, texts, answer) if sampling.thinking else None
        self._seen = np.unique(
            np.array(history if sampling.repetition_penalty != 1 else [], np.intp)
        )
        self._biased = np.array(list(sampling.logit_bias), np.intp)
        self._bias = np.array(list(sampling.logit_bias.values()), np.float32)
        self._log_min_p = exact_log(sampling.min_p)
        self.checksum = 0
        """Of `state`, as its last token left it."""

    @property
    def state(self) -> object:
        """All that its next token depends on. The grammar is in the masks' process."""
        sampling = self.sampling
        is_penalised = sampling.frequency_penalty or sampling.presence_penalty
        return (
            (replace(sampling, grammar=""), self._prompt_tokens, self._min_tokens, self._log_min_p),
            (self._call_tags, self._silent, self._biased, self._bias),
            (self._seen, is_penalised and self._counts, self._text),
            self._thought and self._thought.state,
        )

    def _spell(self, token: int) -> None:
        self._text += CALL_TAGS[0].encode() if token == self._call_tags[0] else self._texts[token]

    def take(self, token: int) -> None:
        """Note the token of the row that is to be sampled."""
        if self.position >= self._prompt_tokens:
            self._counts[token] += 1
            if self._call_tags:
                self._spell(token)
            if self.masks and token not in self._silent:
                self.masks.take(token)
            if self._thought:
                self._thought.take(token)
        if self.sampling.repetition_penalty != 1 and token not in self._seen:
            self._seen = np.append(self._seen, token)
        self.position += 1

    def forbid(self, logits: Floats, end_tokens: list[int]) -> None:
        stop_tokens = list(self.sampling.stop_token_ids)
        if self.masks:
            allowed, complete = self.masks.next(len(logits))
            allowed[self._silent] = self.position == self._prompt_tokens
            # Free text takes either tag. An `enum` or a `pattern` may take only the closing one.
            closes_call = allowed[self._call_tags].tolist() == [False, True] and self._has_call()
            allowed[end_tokens + stop_tokens] = complete
            if closes_call:
                allowed[self._call_tags[1]] = True
            np.copyto(logits, -np.inf, where=~allowed)
        if self.position - self._prompt_tokens < self._min_tokens:
            logits[stop_tokens] = -np.inf
        forced = self._thought.forced() if self._thought else None
        if forced is not None and logits[forced] > -np.inf:  # A grammar first ends a character.
            logits[:forced] = logits[forced + 1 :] = -np.inf

    def _has_call(self) -> bool:
        """Whether the answer ends with a call's whole JSON. Within a string, quotes are escaped."""
        for start in _CALL_START.finditer(self._text):
            with suppress(ValueError, RecursionError):
                json.decode(self._text[start.start(1) :], type=Raw)
                return True
        return False

    def weigh(self, logits: Floats) -> None:
        sampling = self.sampling
        logits[self._biased] += self._bias
        seen = logits[self._seen]
        penalty = np.float32(sampling.repetition_penalty)
        logits[self._seen] = np.where(seen > 0, seen / penalty, seen * penalty)
        if sampling.frequency_penalty or sampling.presence_penalty:
            tokens = np.fromiter(self._counts, np.intp)
            counts = np.fromiter(self._counts.values(), np.float32)
            logits[tokens] -= counts * np.float32(sampling.frequency_penalty)
            logits[tokens] -= np.float32(sampling.presence_penalty)

    def truncate(self, logits: Floats, temperature: float) -> None:
        sampling = self.sampling
        best = float(logits.max())
        if not math.isfinite(best):
            raise GrammarError(NO_TOKEN)
        if temperature >= GREEDY_BELOW and (sampling.top_k or sampling.min_p):
            least = best + temperature * self._log_min_p
            if 0 < sampling.top_k < len(logits):
                least = max(least, float(np.partition(logits, -sampling.top_k)[-sampling.top_k]))
            np.copyto(logits, -np.inf, where=logits < np.float32(least))


class Cache(Protocol):
    def history(self, slot: int, position: int) -> TokenIds:
        """Return a sequence's tokens, from its first up to the one in this slot."""


class Sampler:
    def __init__(self, vocabulary: Vocabulary, cache: Cache) -> None:
        self._cache = cache
        self._end_tokens = vocabulary.end_tokens
        texts = vocabulary.texts()
        self._names = {token: added.content for token, added in vocabulary.added.items()}
        self._silent = [
            token
            for token in vocabulary.silent_tokens
            if self._names[token] == SILENT_MARKER and token < vocabulary.size
        ]
        spelled = texts.copy()
        for token, name in self._names.items():
            if name in MARKERS and token < vocabulary.size and token not in self._end_tokens:
                spelled[token] = name.encode()
        ids = {spelled[token]: token for token in self._names if token < vocabulary.size}
        self._call_tags = [ids[tag] for tag in map(str.encode, CALL_TAGS) if tag in ids]
        self._texts, self._spelled = Texts(texts), Texts(spelled)
        self._constants = Constants(self._end_tokens, self._names, self._silent, self._call_tags)
        self._grammars = grammar.Grammars(self._spelled)
        self._orders: dict[int, _Order] = {}
        """By session, for the step that is about to run."""
        self._seats: dict[int, _Session] = {}
        """A session is forgotten when it ends here, or when another takes its seat."""
        self._resuming: dict[int, tuple[tuple[str, list[int]], grammar.Masks]] = {}
        """By seat, the masks that are catching up with an answer, and which answer that is."""

    def attach(self, data: bytes) -> None:
        for session, _, packed in samplers(data):
            order = self._orders[session] = msgpack.decode(zlib.decompress(packed), type=_Order)
            if order.sampling.grammar:
                self._grammars.start(order.sampling.grammar)

    def end_step(self) -> None:
        self._orders.clear()
        self._grammars.end_step(time.monotonic())

    def sample(self, table: Table, logits: Floats) -> list[Token]:
        """Return a token for each row. This overwrites the logits."""
        entries = map(_Row._make, table[list(_Row._fields)].tolist())
        try:
            return list(map(self._token, entries, logits))
        finally:  # Damage may also raise, and must not then pass for a request's fault.
            self._constants.check()
            CONSTANTS.check()

    def _token(self, row: _Row, logits: Floats) -> Token:
        # The head's probes hold no seat, so theirs may be that of a running session.
        is_probe = row.flags & PROBE and not row.flags & HAS_SAMPLER
        session = None if is_probe else self._seats.pop(row.seat, None)
        spread = float(logits.max()) - float(logits.min())
        if not 0 < spread < math.inf:
            return _failure(f"the model's logits are {'not finite' if spread else 'all equal'}")
        if row.flags & SCORE:
            count, token = divmod(row.seed, 1 << 32)
            return token, msgpack.encode(self._logprobs(logits, token, count, self._texts)), False
        if not row.flags & HAS_SAMPLER:
            token, ends = self._pick(row, logits, None)
            return token, self._texts[token], ends
        try:
            if order := self._orders.pop(row.session, None):
                session = self._open(row, order)
                if session is None:
                    return 0, b"", int(Finish.RETRY)
            elif session is None or (session.id, session.position) != (row.session, row.position):
                return _failure("the last stage was not given the request's sampling options")
            else:
                check(session.state, session.checksum)
                session.take(row.token)
            token, ends = self._pick(row, logits.copy(), session)
        except grammar.MasksLostError:
            return 0, b"", int(Finish.RETRY)
        except GrammarError as error:
            return _failure(str(error))
        sampling = session.sampling
        texts = self._spelled if sampling.spell_markers or sampling.grammar else self._texts
        stops = token in sampling.stop_token_ids
        text = b"" if stops or (ends and sampling.grammar) else texts[token]
        if token in sampling.spelled_tokens and not stops:
            text = self._names[token].encode()
        if sampling.logprobs is not None:
            text = msgpack.encode((text, self._logprobs(logits, token, sampling.logprobs, texts)))
        if not (ends or stops):
            session.checksum = checksum(session.state)
            self._seats[row.seat] = session
        return token, text, int(Finish.STOP_STRING) if stops and not ends else ends

    def _open(self, row: _Row, order: _Order) -> _Session | None:
        """Rebuild a session's state, or return None while its grammar is being compiled."""
        history = self._cache.history(row.slot, row.position).tolist()
        earlier, masks = self._resuming.pop(row.seat, (None, None))
        if not order.sampling.grammar:
            return _Session(
                row.session, order, history, None, self._texts, self._silent, self._call_tags
            )
        answer = [each for each in history[order.prompt_tokens :] if each not in self._silent]
        wanted = order.sampling.grammar, answer
        if earlier != wanted:
            masks = self._grammars.masks(order.sampling.grammar, answer)
        if masks and not masks.caught_up():
            self._resuming[row.seat] = wanted, masks
            return None
        if masks is None:
            return None
        return _Session(
            row.session, order, history, masks, self._texts, self._silent, self._call_tags
        )

    def _pick(self, row: _Row, logits: Floats, session: _Session | None) -> tuple[int, bool]:
        """Return a token, and whether it is one with which the model ends the answer."""
        may_end = bool(row.flags & MAY_END)
        if not may_end:
            logits[self._end_tokens] = -np.inf
        if session:
            session.forbid(logits, self._end_tokens)
            session.weigh(logits)
            session.truncate(logits, row.temperature)
        token = pick(logits, row.temperature, row.top_p, row.seed, row.position)
        return token, may_end and token in self._end_tokens

    def _logprobs(self, logits: Floats, chosen: int, count: int, texts: Texts) -> list[Logprob]:
        """The chosen token's, and then the likeliest ones'. Of equals, the lowest id is first."""
        likeliest = []
        if count := min(count, len(logits)):
            near = np.flatnonzero(logits >= np.partition(logits, -count)[-count])
            likeliest = near[np.argsort(-logits[near], kind="stable")[:count]].tolist()
        total = log_total(logits)
        return [
            (
                texts[token],
                logits.item(token) - total,
                "" if texts[token] else self._names.get(token, ""),
            )
            for token in (chosen, *likeliest)
        ]


def _failure(cause: str) -> Token:
    return 0, cause.encode(), int(Finish.FAILED)
