"""What the gateways' trials say about a new ring.

- A ring takes traffic only once a real chat has passed through it from every connected gateway.
  The head's probe cannot show that a gateway reaches the head, or that a chat template works.
- All answers must be equal. One that differs comes from a device or tokenizer that would break
  the promise that an answer does not depend on where it ran.
- With no gateway in contact, a ring that answers is not replaced: a silent gateway may be using it,
  and could not route to its successor. A cluster with no gateway at all has no client to protect.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from ringserve.loader.fleet import Fleet
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.review import Review, cannot_reach, listed


@dataclass(frozen=True)
class Verdict:
    passed: int
    """How many gateways have had a sound answer."""
    problem: str = ""
    """Why the others have not. It is empty once all have."""
    final: bool = False
    """Waiting cannot help."""


def judge(fleet: Fleet, ring: LiveRing) -> Verdict:
    problems = []
    running = []
    for name, gateway in fleet.gateways.items():
        trial = gateway.trials.get(ring.id)
        failed_dial = gateway.failed_dial(ring.ring.head)
        if trial and trial.problem:
            return Verdict(0, f"a chat through gateway {name} failed: {trial.problem}", final=True)
        if failed_dial:
            problems.append(cannot_reach(gateway, failed_dial))
        elif not trial or not trial.answer:
            running.append(name)
    passed = len(fleet.gateways) - len(problems) - len(running)
    if running:
        problems.append(f"trying a chat through {listed('gateway', running)}")
    return Verdict(passed, problems[0] if problems else "")


def disagreement(fleet: Fleet, rings: Iterable[LiveRing]) -> str:
    """Names two trials of one generation whose answers differ, if there are any."""
    answers: dict[bytes, str] = {}
    for ring in rings:
        for name, gateway in fleet.gateways.items():
            trial = gateway.trials.get(ring.id)
            if trial and trial.answer and trial.answer not in answers:
                answers[trial.answer] = f"ring {ring.name} through gateway {name}"
    if len(answers) < 2:
        return ""
    first, second, *_ = answers.values()
    return f"the same chat has one answer on {first}, and another on {second}"


def nobody_to_try(review: Review) -> str:
    """Why no trial can run, if the cluster has gateways but none is in contact."""
    if review.fleet.gateways or not review.state.gateways:
        return ""
    silent = listed("gateway", list(review.state.gateways))
    return f"no chat can be tried, with no contact with {silent}; start one, or forget them"
