"""The checker's findings, and how they read."""

from collections import Counter
from dataclasses import dataclass, field

from ringserve.proof.history import Event, Exchange, LoadCommand, Processes, UsageReport

PROMISES = {
    1: "Every answer equals its generation's reference",
    2: "Stale stages are stopped, and no others",
    3: "Loads converge to their plan, and unload succeeds",
    4: "Every request gets one answer or an explicit refusal",
    5: "Usage counts each row once",
}
SHOWN = 3
"""How many violations of each rule are spelt out."""


@dataclass(frozen=True)
class Violation:
    promise: int
    rule: str
    explanation: str
    events: tuple[Event, ...]


@dataclass
class Verdict:
    began_at: float
    violations: list[Violation] = field(default_factory=list)
    evidence: dict[int, Counter[str]] = field(
        default_factory=lambda: {promise: Counter() for promise in PROMISES}
    )
    """Counts of what was checked for each promise. A promise with none is `untested`."""

    def convict(self, promise: int, rule: str, explanation: str, *events: Event) -> None:
        self.violations.append(Violation(promise, rule, explanation, events))

    def word(self, promise: int) -> str:
        if any(violation.promise == promise for violation in self.violations):
            return "BROKEN"
        return "held" if self.evidence[promise].total() else "untested"

    def __str__(self) -> str:
        lines = []
        for promise, text in PROMISES.items():
            evidence = ", ".join(f"{n:,} {what}" for what, n in self.evidence[promise].items())
            lines.append(f"{promise}. {self.word(promise):8} {text}")
            lines += [f"{'':12}{evidence}"] if evidence else []
        seen: Counter[str] = Counter()
        for violation in self.violations:
            seen[violation.rule] += 1
            if seen[violation.rule] <= SHOWN:
                lines.append(
                    f"\nPromise {violation.promise}, {violation.rule}: {violation.explanation}"
                )
                lines += [f"  {self._line(event)}" for event in violation.events]
        lines += [f"\n{n - SHOWN} more of {rule}" for rule, n in seen.items() if n > SHOWN]
        return "\n".join(lines)

    def _line(self, event: Event) -> str:
        start = event.at - self.began_at
        end = getattr(event, "ended_at", event.at) - self.began_at
        return f"{start:8.3f} to {end:8.3f} s  {_describe(event)}"


def _describe(event: Event) -> str:
    match event:
        case Exchange():
            options = {k: v for k, v in event.body.items() if k not in ("messages", "prompt")}
            return (
                f"request to {event.gateway} with key {event.key!r} and {options}: "
                f"{event.outcome} {event.status} {event.error!r}, generation {event.generation}, "
                f"id {event.completion!r}, {len(event.chunks)} chunks, tokens {event.tokens}"
            )
        case LoadCommand():
            result = "complete" if event.complete else repr(event.error[-200:] or "saved")
            return f"load of {event.model}: generation {event.generation}, {result}"
        case Processes():
            generations = Counter(stage.generation for stage in event.stages)
            return f"process list, with stages by generation {dict(generations)}"
        case UsageReport():
            return f"usage of {event.completion or 'all requests'}, complete: {event.complete}"
    return repr(event)
