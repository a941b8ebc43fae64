"""`status` stays readable for a fleet, and still names the one thing that is wrong."""

from ringserve.cli.status import render
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.operator import LoadRow, NodeRow, Problem, RingRow, StageRow, Status
from ringserve.protocol.traffic import RecentTraffic
from ringserve.weights.pinning import read_plan
from tests.weights.sources import error_of_load, rot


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


def test_a_rejected_checkpoint_is_a_note_and_no_problem(cluster):
    east = ring("east", "h1 h2", 12)
    cluster.up(cluster.plan(east))
    plan = cluster.plan(east, model=cluster.model(2))
    read = read_plan(plan.path)
    rot(plan.model / "model.safetensors")
    assert error_of_load(cluster, *read)
    wait_for(lambda: not cluster.run("status", "--check", check=False).returncode, "no problem", 30)
    assert "Note: generation 2 failed" in cluster.run("status").stdout


def test_a_staged_standby_and_a_move_under_way_show(cluster):
    cluster.up(cluster.plan(ring("east", "h1 h2", 12, standby="h7")), "--spare-hosts", "h8")
    wait_for(lambda: "h7 (staged)" in cluster.run("status").stdout, "the standby")
    with cluster.paused("h8"):  # So that the move cannot end.
        cluster.run("replace", "h2", "--with", "h8", "--no-wait", "--reason", "new disks")
        assert "ring east, moving from h2 to h8 (new disks): " in cluster.run("status").stdout


def test_generations_are_compared_over_the_same_time():
    recent = RecentTraffic()
    for second in range(200):
        recent.follow(second, in_force := dict.fromkeys((7, 8) if second >= 180 else (7,), "m"))
        for generation in in_force:
            recent.completed(second, generation, 0.5, 0.1, late=False)
    found = [(each.long.endings["completed"], each.long_s) for each in recent.report(200)]
    assert found == [(20, 20), (20, 20)]
    assert [each.before.endings["completed"] for each in recent.report(200)] == [180, 0]
