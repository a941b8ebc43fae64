"""The options that shape an answer, and the rule for where it ends."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Raw, Struct, msgpack

from ringserve.backends.attachments import MAX_SAMPLER_BYTES

NO_TOKEN = "the request's options allow no token here; does a schema need one of `stop_token_ids`?"
"""The cause of a failed answer that is the caller's to mend."""


class Options(Struct, frozen=True, omit_defaults=True):
    max_tokens: int
    min_tokens: int = 0
    """The answer's least length, with the token that ends it, unless a stop string comes first."""
    ignore_eos: bool = False
    stop: tuple[bytes, ...] = ()
    """Stop strings, in UTF-8. None is empty."""
    seed: Annotated[int, Meta(ge=0)] = 0
    """Below 2**64."""
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    top_p: Annotated[float, Meta(ge=0, le=1)] = 1.0
    cache_salt: bytes = b""
    """Sessions share cached prefixes only if their tenants and their salts are equal."""
    sampler: Annotated[bytes, Meta(max_length=MAX_SAMPLER_BYTES)] = b""
    """Further sampling options, which only the back end reads. See `attachments`."""
    logprobs: bool = False
    """Each token's text comes packed with log probabilities. See `text_of`."""


class Finish(IntEnum):
    NOT_YET = 0
    END_TOKEN = 1
    STOP_STRING = 2
    """The caller has cut the answer, by a stop string or a stop token."""
    LENGTH = 3
    FAILED = 4
    """No token: the model cannot go on, and the text says why."""
    RETRY = 5
    """No token: the last stage is still compiling a grammar, so the head runs the row again."""


# Each use of an enumeration's member costs as much as three calls, and these are for every token.
NOT_YET, FAILED, RETRY = Finish.NOT_YET, Finish.FAILED, Finish.RETRY
_unpack = msgpack.Decoder(tuple[bytes, Raw]).decode


def text_of(packed: bytes) -> bytes:
    """Return the text from the MessagePack pair of a token's text and its list of `Logprob`."""
    return _unpack(packed)[0]


class Ending:
    """Judges each token of one answer. The head and the reference share it."""

    __slots__ = ("_options", "_tail", "count")

    def __init__(self, options: Options, count: int = 0, text: bytes = b"") -> None:
        """Start after `count` tokens. Of `text`, the longest stop string's length is enough."""
        self._options = options
        self._tail = text
        self.count = count

    @property
    def may_end(self) -> bool:
        """Whether the model may end the answer with its next token."""
        return not self._options.ignore_eos and self.count + 1 >= self._options.min_tokens

    def judge(self, text: bytes, ends: int) -> Finish:
        """Count a token. A stop string ends the answer only if this token completes it."""
        if ends >= FAILED:
            return Finish(ends)
        options = self._options
        self.count += 1
        if options.stop:
            known = len(self._tail)
            tail = self._tail + (text_of(text) if options.logprobs else text)
            self._tail = tail[-max(map(len, options.stop)) :]
            if any(stop in tail[max(0, known - len(stop) + 1) :] for stop in options.stop):
                return Finish.STOP_STRING
        if ends:
            return Finish(ends)
        return Finish.LENGTH if self.count >= options.max_tokens else NOT_YET
