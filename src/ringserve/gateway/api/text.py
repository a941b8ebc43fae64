"""Turns an answer's tokens into text that may be sent.

Sent text cannot be taken back. So what may yet become a stop string is held until it cannot, and so
is the first part of a character. The pieces add up to the same text however the tokens divide it.
"""

from codecs import utf_8_decode

from ringserve.backends.answer import Finish
from ringserve.gateway.api.logprobs import Notes
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.thinking import ThoughtParser

_PLAIN = Style()


class AnswerText:
    __slots__ = (
        "_held",
        "_hidden",
        "_longest",
        "_notes",
        "_notes_all",
        "_released",
        "_silent",
        "_silent_at",
        "_stops",
        "stopped_by",
        "tail",
    )

    def __init__(
        self, stops: tuple[bytes, ...], notes: Notes | None = None, style: Style = _PLAIN
    ) -> None:
        self._notes = notes
        self._notes_all = style.token_ids
        self._hidden = None
        if notes and (thinking := style.thinking) and thinking.shown == "hidden":
            self._hidden = ThoughtParser(thinking)
        self._released = 0
        """How many bytes have been returned."""
        self._silent = style.silent
        self._silent_at: list[range] = []
        """Where their names lie in what is held."""
        self._stops = stops
        self._longest = max(map(len, stops), default=0)
        self._held = self.stopped_by = b""
        self.tail = b""
        """As much of the end of the answer as a replay needs to judge stop strings."""

    def add(self, token: bytes, finish: int) -> str:
        """Take the next token's text and its `Finish`, and return what it releases."""
        if notes := self._notes:
            token = notes.add_whole(token) if self._notes_all else notes.add(token, self._silent)
        pending = safe = self._held + token
        if self._silent and token in self._silent:
            self._silent_at.append(range(len(self._held), len(pending)))
        if self._stops:
            self.tail = (self.tail + token)[-self._longest :]
            if finish == Finish.STOP_STRING:
                at, self.stopped_by = self._stop_in(pending)
                safe = pending[:at]
            elif not finish:
                safe = pending[: self._possible_stop_at(pending)]
        text, used = utf_8_decode(safe, "replace", finish != 0)
        self._held = pending[used:]
        unfinished = len(safe) - used
        if self._silent_at:
            spoken = self._spoken(safe[:used])
            text, used = spoken.decode(errors="replace"), len(spoken)
        if self._notes:
            self._released += used
            if self._hidden:
                self._hide(self._notes, self._hidden, text, finish)
            if not self._hidden:
                self._notes.release(self._released + unfinished, finish == Finish.STOP_STRING)
        return text

    def _spoken(self, released: bytes) -> bytes:
        """Leave out the special tokens, which no stop string has matched."""
        silent, size = {at for each in self._silent_at for at in each}, len(released)
        later = (each for each in self._silent_at if each.stop > size)
        self._silent_at = [range(each.start - size, each.stop - size) for each in later]
        return bytes(byte for at, byte in enumerate(released) if at not in silent)

    def _hide(self, notes: Notes, thoughts: ThoughtParser, text: str, finish: int) -> None:
        thought, after = thoughts.feed(text, finish)
        if thought or after or finish:
            notes.hide(self._released - len(after.encode()))
        if after:
            self._hidden = None

    def take_notes(self) -> bytes:
        """Return the log probabilities since the last call. Joined notes are notes too."""
        return self._notes.take() if self._notes else b""

    def _stop_in(self, pending: bytes) -> tuple[int, bytes]:
        """The place and text of the earliest stop string that the newest token completes."""
        known = len(self._held)
        found = ((pending.find(stop, max(0, known - len(stop) + 1)), stop) for stop in self._stops)
        return min((each for each in found if each[0] >= 0), default=(len(pending), b""))

    def _possible_stop_at(self, pending: bytes) -> int:
        earliest = len(pending)
        for stop in self._stops:
            at = pending.find(stop[0], max(0, len(pending) - len(stop) + 1), earliest)
            while at >= 0 and not stop.startswith(pending[at:]):
                at = pending.find(stop[0], at + 1, earliest)
            if at >= 0:
                earliest = at
        return earliest
