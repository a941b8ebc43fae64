"""The stand-in's tokens: text to ids, and a finished row to the next token."""

import re
from collections.abc import Sequence
from zlib import crc32

import numpy as np
from xxhash import xxh3_64_intdigest

from ringserve.backends import memo
from ringserve.backends.checked import Texts
from ringserve.backends.features import Features
from ringserve.backends.interface import Token
from ringserve.backends.prompts import check_unicode, checked_ids
from ringserve.rows import MAY_END, SAMPLE, Rows, Table, TokenIds

_PIECES = re.compile(r"\s?\S{1,16}|\s")
_SPELLINGS = [("bdfghjklmnprstvz"[k >> 2] + "aeio"[k & 3]).encode() for k in range(64)]
_SYLLABLES = Texts(_SPELLINGS)
_OPENINGS = Texts([b" " + first + second for second in _SPELLINGS for first in _SPELLINGS])


class StandInTokenizer:
    random_seed = False
    has_chat = limits_thinking = True
    features: Features | None = None

    def chat(self, messages: Sequence[tuple[str, str]]) -> TokenIds:
        parts: list[TokenIds] = []
        for role, content in [*messages, ("assistant", "")]:
            check_unicode(role)
            parts += np.array([crc32(b"\xff" + role.encode())], np.uint32), self.text(content)
        return np.concatenate(parts)

    def text(self, text: str) -> TokenIds:
        return memo.joined("stand-in", [text], _ids_of)

    def ids(self, ids: Sequence[int]) -> TokenIds:
        return checked_ids(ids, 1 << 32)


def _ids_of(text: str) -> TokenIds:
    check_unicode(text)
    return np.fromiter(map(crc32, map(str.encode, _PIECES.findall(text))), np.uint32)


def next_tokens(table: Table, rows: Rows) -> list[Token]:
    tokens: list[Token] = []
    seeds = table["seed"]
    for index, flags in enumerate(table["flags"].tolist()):
        if flags & SAMPLE:
            d = xxh3_64_intdigest(rows[index].data, seeds.item(index))
            text = _OPENINGS[d & 4095] + _SYLLABLES[d >> 12 & 63]
            tokens.append((crc32(text), text, bool(flags & MAY_END) and not d >> 32 & 255))
    return tokens
