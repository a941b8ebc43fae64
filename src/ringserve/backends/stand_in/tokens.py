"""The stand-in's tokens: text to ids, and a finished row to the next token."""

import re
from collections.abc import Sequence
from zlib import crc32

import numpy as np
from xxhash import xxh3_64_intdigest

from ringserve.backends.features import Features
from ringserve.backends.interface import PromptError, Token
from ringserve.backends.prompts import LONE_SURROGATE, checked_ids
from ringserve.rows import MAY_END, SAMPLE, Rows, Table, TokenIds

_PIECES = re.compile(r"\s?\S{1,16}|\s")
_SYLLABLES = [("bdfghjklmnprstvz"[k >> 2] + "aeio"[k & 3]).encode() for k in range(64)]
_OPENINGS = [b" " + first + second for second in _SYLLABLES for first in _SYLLABLES]


class StandInTokenizer:
    random_seed = False
    has_chat = True
    features: Features | None = None

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        ids: list[int] = []
        try:
            for role, content in [*messages, ("assistant", "")]:
                ids.append(crc32(b"\xff" + role.encode()))
                ids += _ids_of(content)
        except UnicodeEncodeError as error:
            raise PromptError(LONE_SURROGATE) from error
        return np.array(ids, np.uint32)

    def text(self, text: str) -> TokenIds:
        try:
            return np.array(_ids_of(text), np.uint32)
        except UnicodeEncodeError as error:
            raise PromptError(LONE_SURROGATE) from error

    def ids(self, ids: Sequence[int]) -> TokenIds:
        return checked_ids(ids, 1 << 32)


def _ids_of(text: str) -> list[int]:
    return list(map(crc32, map(str.encode, _PIECES.findall(text))))


def next_tokens(table: Table, rows: Rows) -> list[Token]:
    tokens: list[Token] = []
    seeds = table["seed"]
    for index, flags in enumerate(table["flags"].tolist()):
        if flags & SAMPLE:
            d = xxh3_64_intdigest(rows[index].data, seeds.item(index))
            text = _OPENINGS[d & 4095] + _SYLLABLES[d >> 12 & 63]
            tokens.append((crc32(text), text, bool(flags & MAY_END) and not d >> 32 & 255))
    return tokens
