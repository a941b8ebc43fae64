"""Turns the entries of an answer with several choices, or an echo, into text for each choice.

`backends.choices` has the entries' order. Each token becomes a line of JSON that names its choice.
Lines that are joined are lines too, so they wait, resume and count just as plain text does.
"""

from msgspec import Struct, json

from ringserve.backends.choices import SCORED, Choices, Made
from ringserve.gateway.api.logprobs import EchoNotes, Notes
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.text import AnswerText


class Echo(Struct, frozen=True):
    """A prompt, as each of its choices repeats it."""

    text: str = ""
    first_token: tuple[bytes, str] = b"", ""
    """No row scores it, so no stage spells it."""


class Several(Struct, frozen=True):
    choices: Choices
    styles: tuple[Style, ...]
    """By choice."""
    echoes: tuple[Echo, ...]
    """By prompt."""


class Line(Struct, array_like=True, gc=False):
    choice: int
    text: str
    finish: int
    notes: str


lines_of = json.Decoder(Line).decode_lines


class ChoicesText(AnswerText):
    def __init__(self, several: Several, notes: type[Notes] | None) -> None:
        super().__init__(())
        choices = several.choices
        self._n, self._echoes = choices.n, several.echoes
        scored = () if choices.scored is None else several.echoes
        self._scores = [EchoNotes(echo.text, echo.first_token) for echo in scored]
        self._texts = [
            AnswerText(
                choices.options[choice // choices.n].stop,
                notes(len(several.echoes[choice // choices.n].text)) if notes else None,
                style,
            )
            for choice, style in enumerate(several.styles)
        ]
        self.made = [Made()] * choices.count
        """What a replay needs to know."""

    def add(self, token: bytes, finish: int) -> str:
        choice, finish, token = token[0], token[1], token[2:]
        prompt, own = choice // self._n, self._texts[choice]
        if finish == SCORED:
            self._scores[prompt].add(token)
            return ""
        # With log probabilities, only the entry of a choice that has no token is empty.
        text = own.add(token, finish) if token or not self._scores else ""
        notes, count = own.take_notes(), self.made[choice].tokens
        if not count:
            text = self._echoes[prompt].text + text
            notes = (self._scores[prompt].whole if self._scores else b"") + notes
        self.made[choice] = Made(count + 1, finish != 0, own.tail)
        return json.encode(Line(choice, text, finish, notes.decode())).decode() + "\n"
