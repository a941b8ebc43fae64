"""What is known of one request. It has no text of the prompt or the answer, and no key."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Literal, get_args

Phase = Literal["receiving", "waiting", "prefill", "decode", "recovery", "sending"]
PHASES: tuple[Phase, ...] = get_args(Phase)


@dataclass(eq=False, slots=True)
class Account:
    """The connection, the site and the core each fill in their part."""

    began_at: float = 0
    marks: list[tuple[float, Phase]] = field(default_factory=list)
    """When each phase began, after `receiving`."""
    status: int | None = None
    error: str | None = None
    id: str | None = None
    model: str | None = None
    generation: int | None = None
    ring: str | None = None
    attempts: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    completion_tokens: int = 0

    def enter(self, at: float, phase: Phase) -> None:
        """A phase may be dated back, as far as the start of the one before."""
        since, last = self.marks[-1] if self.marks else (self.began_at, "receiving")
        if phase != last:
            self.marks.append((max(at, since), phase))

    def phases(self, ended_at: float) -> Iterator[tuple[Phase, float, float]]:
        """Each phase with its start and end, in seconds from the request's first byte."""
        first = self.began_at
        marks: list[tuple[float, Phase]] = [(first, "receiving"), *self.marks]
        for (start, phase), (end, _) in pairwise([*marks, (ended_at, PHASES[-1])]):
            yield phase, start - first, end - first
