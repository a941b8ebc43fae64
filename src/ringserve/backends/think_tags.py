"""Which thinking tags are meant, and which are only mentioned.

The gateway's readers, the budget for thinking and the chat template all ask here. Text that is
taken for thinking may be hidden or dropped, so a tag in any doubt is text.
"""

import re

SPACE = " \t\r\n"
MAX_PREAMBLE = 256
LOOKAHEAD = 2
"""So many characters after a late opening tag decide whether it opens thinking."""
IN_A_SENTENCE = " .,;:!?)\u2026"
"""What follows a tag that is used as a word."""

_STOPS = ".!?\u3002\uff01\uff1f"
_PREAMBLE = re.compile(rf'[^`"{{}}\[\]<>=|#]*[{_STOPS}][{SPACE}]*')
"""Whole sentences, with no sign of code, a quotation or a call."""
_FENCE = re.compile(r"`+|~{3,}")
_AFTER_A_WORD = re.compile(r"\w ")


def is_preamble(text: str) -> bool:
    return len(text) <= MAX_PREAMBLE and bool(_PREAMBLE.fullmatch(text))


def opens_thinking(answer: str, opener: str) -> bool:
    """Whether its first opening tag comes first, or begins a thought after a few sentences."""
    before, tag, after = answer.partition(opener)
    if not (tag and before.strip(SPACE)):
        return bool(tag)
    return is_preamble(before) and _begins_anew(after)


def _begins_anew(after: str) -> bool:
    """Whether a new text follows a tag. In a script with no capitals, only a new line shows it."""
    if after.startswith(("<", "[", "{")):  # As a call does, but not a closing tag.
        return after[1:2] != "/"
    return after.startswith(("\r", "\n")) or after[:1].isupper() or after[:1].isdigit()


def _ends_in_code(text: str) -> bool:
    opened = ""
    for fence in _FENCE.findall(text):
        opened = "" if fence == opened else opened or fence
    return bool(opened)


def is_a_word(before: str, after: str) -> bool:
    """Of a tag, by the two characters before it and the one after, as in "the <think> tag"."""
    return bool(_AFTER_A_WORD.fullmatch(before)) and after in IN_A_SENTENCE


def ends_a_thought(answer: str, opener: str, closer: str) -> bool:
    """Whether its first closing tag ends thinking that the answer's prompt had opened."""
    before, tag, after = answer.partition(closer)
    if not (tag and before.endswith((*_STOPS, "\n"))) or opener in before:
        return False
    return (not after or _begins_anew(after)) and not _ends_in_code(before)
