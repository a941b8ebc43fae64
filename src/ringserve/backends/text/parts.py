"""Tokenizes a text in parts, each of which has the ids that it has within the whole.

The library first cuts a text at its added tokens, and then treats each stretch between them alone.
So a part may begin wherever the library is sure to find such a token, as it is at each turn of a
chat. The token stays at the part's start, since the stretch that begins a text may gain a space.
"""

import re
from collections.abc import Collection, Mapping
from functools import partial
from itertools import pairwise

from tokenizers import AddedToken, Tokenizer

from ringserve.backends import memo
from ringserve.backends.prompts import check_unicode, checked_ids
from ringserve.rows import TokenIds


class PartTokenizer:
    def __init__(self, tokenizer: Tokenizer, size: int, real_ids: Mapping[int, int]) -> None:
        """`real_ids` has the model's id for each of the tokenizer's that differs."""
        self._tokenizer = tokenizer
        self._size = size
        self._real_ids = real_ids
        starts = _sure_tokens(tokenizer.get_added_tokens_decoder().values())
        self._start = re.compile("|".join(map(re.escape, starts)) or "(?!)")
        self._name = object()

    def ids(self, text: str, add_special_tokens: bool) -> TokenIds:
        # What is added, such as a first token, belongs to the whole and not to each part.
        # Many small parts cost ten times as much as the whole, which only a memo repays.
        is_whole = add_special_tokens or not memo.is_in_use()
        cuts = () if is_whole else (each.start() for each in self._start.finditer(text))
        parts = (text[start:end] for start, end in pairwise([0, *cuts, len(text)]))
        encode = partial(self._encode, add_special_tokens)
        return memo.joined((self._name, add_special_tokens), parts, encode)

    def _encode(self, add_special_tokens: bool, text: str) -> TokenIds:
        check_unicode(text)
        # Unlike `encode`, this releases the interpreter lock.
        [found] = self._tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
        ids = found.ids
        return checked_ids(list(map(self._real_ids.get, ids, ids)), self._size)


def _sure_tokens(added: Collection[AddedToken]) -> list[str]:
    """The added tokens that are found wherever they are spelled, and change nothing before them.

    Each begins with a sign, so that it is no part of a word or of white space that an earlier token
    looks at. No other added token can reach into it.
    """
    plain = [
        each.content
        for each in added
        if re.match(r"[<\[]", each.content)
        and not (each.normalized or each.lstrip or each.single_word)
    ]
    tails = {
        each.content[sign.start() :]
        for each in added
        for sign in re.finditer(r"(?!^)[<\[]", each.content)
    }
    rivals = tails | {each.content for each in added}.difference(plain)
    return [
        token
        for token in plain
        if not any(token.startswith(rival) or rival.startswith(token) for rival in rivals)
    ]
