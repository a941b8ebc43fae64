"""`status` stays readable for a fleet, and still names the one thing that is wrong."""

from ringserve.cli.status import render
from ringserve.protocol.operator import LoadRow, NodeRow, Problem, RingRow, StageRow, Status


def fleet(problems):
    def state(ring, index):
        return "ready" if ring != 61 else "failed" if index == 11 else "suspended"

    return Status(
        problems=tuple(Problem("stage_failed", f"problem {n}") for n in range(problems)),
        loads=(LoadRow(1, "serving", "m", "/models/v7"),),
        rings=tuple(RingRow(1, f"r{ring}", "serving", ring != 61, False) for ring in range(84)),
        stages=tuple(
            StageRow(1, f"r{ring}", index, f"h{ring}", "0-7", state(ring, index))
            for ring in range(84)
            for index in range(12)
        ),
        nodes=tuple(NodeRow("agent", f"h{n}", "", n != 77, "1.0") for n in range(250)),
        loader="loader",
        version="1.0",
        term=1,
        highest_generation=1,
    )


def test_a_thousand_stages_fit_a_screen_with_the_faults_on_it():
    lines = render(fleet(problems=300), everything=False, ring=None)
    rows = [line.split() for line in lines]
    assert len(lines) <= 50
    assert lines[:2] == ["300 problems:", "  - problem 0"]
    assert any(row[:4] == ["r61", "1", "serving,", "DOWN"] for row in rows)
    assert any(row[:6] == ["r61", "1", "11", "h61", "0-7", "failed"] for row in rows)
    assert ["agent", "h77", "SILENT", "1.0"] in rows


def test_one_ring_or_everything_can_be_listed():
    def stage_rows(**options):
        return sum("0-7" in line for line in render(fleet(problems=0), **options))

    assert stage_rows(everything=False, ring="r5") == 12
    assert stage_rows(everything=True, ring=None) == 84 * 12
