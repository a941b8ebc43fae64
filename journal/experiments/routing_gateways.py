"""Later turns that lose their cache, with each part of the routing taken out in turn.

Run from the repository's root: python -m journal.experiments.routing_gateways
"""

from contextlib import nullcontext
from multiprocessing import Pool as Processes
from unittest.mock import patch

from ringserve.gateway import balance, routing
from tests.gateway.fleet import Fleet, many_short_prompts, one_long_prompt

WITHOUT = {
    "lead": (balance, "UNREPORTED_LEAD", 10**9),
    "lingering": (routing.Router, "may_use", lambda *_: False),
}


def run(without: str, gateways: int, rings: int, system) -> str:
    part = WITHOUT.get(without)
    with patch.object(*part) if part else nullcontext():
        fleet = Fleet(gateways, rings, system, reports_conversations=without != "reports")
        fleet.run(70)
        figures = []
        for phase in ("steady", "reload"):
            fleet.lost = fleet.later_turns = fleet.longest_wait_s = 0
            if phase == "reload":
                fleet.reload()
            fleet.run(100 if phase == "reload" else 40)
            share = fleet.lost / fleet.later_turns
            figures.append(f"{phase} {share:.1%}, longest wait {fleet.longest_wait_s:.1f} s")
    return f"without {without}, {gateways} gateways, {system.__name__}: {'; '.join(figures)}"


if __name__ == "__main__":
    cases = [
        (without, 32, 16, system)
        for without in ("nothing", "reports", "lead", "lingering")
        for system in (many_short_prompts, one_long_prompt)
    ]
    with Processes(3) as processes:
        print(*processes.starmap(run, cases), sep="\n")
