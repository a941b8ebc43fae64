"""Holds an answer of an earlier release's generation to both its own rules and today's.

Other grammars would steer such a generation to other answers than it has always given, so it keeps
its own. But those let some invalid text through, and it misread some calls. So
an answer ends well only if today's rules agree with its own about all of it.
"""

from functools import partial

from ringserve.api.errors import ApiError
from ringserve.api.prompt import blaming
from ringserve.api.response import Calling, Pinned, Style
from ringserve.backends.features import NEWEST, THOUGHT
from ringserve.backends.prompts import on_schema
from ringserve.confined import postponable


def check_answer(style: Style, text: str) -> None:
    """Raise `ApiError` unless this whole answer may end well. It may wait for a process."""
    if style.pinned:
        calling = style.calling if style.reading == NEWEST or THOUGHT in text else None
        postponable(partial(_check, style.pinned, calling, text))


def _check(pinned: Pinned, calling: Calling | None, text: str) -> None:
    if _is_misread(pinned, calling, text) or _is_invalid(pinned, text):
        raise ApiError(
            "model_error",
            "this answer is invalid under the schema or the tools, which a generation that an "
            "earlier release loaded cannot prevent until its plan is loaded again",
        )


def _is_misread(pinned: Pinned, calling: Calling | None, text: str) -> bool:
    if not calling:
        return False
    old, new = (calling.parser(v).feed(text, True) for v in (pinned.version, NEWEST))
    return old != new


def _is_invalid(pinned: Pinned, text: str) -> bool:
    if pinned.grammar == pinned.old_grammar:
        return False
    from ringserve.backends.llama.matcher import reach

    with blaming("response_format"):
        # An answer that was cut short need be no more whole than its own grammar finds it.
        return on_schema(reach, pinned.grammar, text) < on_schema(reach, pinned.old_grammar, text)
