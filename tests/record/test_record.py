"""One short run on a fixed seed, and the judge's own tests. README.md has the longer runs."""

import ast
import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.record import answers, doctor, loads, stand_in
from tests.record.judge import PROGRAM, judge, report
from tests.record.record import Record

HERE = Path(__file__).parent
SEED = 78280
OLD_DISK = "copy:store,save,export,old:store"


def test_it_imports_nothing_from_ringserve_but_the_transport_under_test():
    nodes = [node for path in HERE.glob("*.py") for node in ast.walk(ast.parse(path.read_text()))]
    names = [node.module for node in nodes if isinstance(node, ast.ImportFrom)]
    names += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    inside = {name for name in names if name.startswith(("ringserve", "tests"))}
    inside = {name for name in inside if not name.startswith("tests.record")}
    assert inside == {"ringserve.client.transport", "tests.hosts.network"}


def test_its_stand_in_gives_the_published_vectors():
    for vector in json.loads((HERE.parent / "backends/stand-in-vectors.json").read_text()):
        tensors = stand_in.weights(vector["weights_seed"], vector["layers"])
        body = stand_in.plain({"ignore_eos": False} | vector)
        got = stand_in.choice(tensors, vector["prompt_ids"], vector.get("seed", 0) % 2**64, body)
        assert got[:2] == (vector["text"], vector["finish_reason"])


@pytest.mark.slow
def test_the_promises_hold_through_random_faults_and_changes(tmp_path):
    if os.getuid() or not Path("/dev/loop-control").exists():
        pytest.skip("its machines need root and loop devices")
    folder, seed = tmp_path / "run", int(os.environ.get("RECORD_SEED", SEED))
    words = [folder, seed, "random", OLD_DISK, "--seconds", 40, "--rate", 2]
    argv = [sys.executable, "-m", "tests.record.run", *map(str, words)]
    subprocess.run(argv, cwd=HERE.parents[1], check=True, start_new_session=True)
    record = Record(folder, PROGRAM)
    # On a machine that other tests crowd, a host can be slow with no fault of this run's.
    assert not judge(record).keys() - {loads.SOUND_HOST}, f"seed {seed}\n{report(record)}"
    # Faults and unloads may cost answers, but a cluster that mostly refuses has proved nothing.
    assert record.counts["whole: all"] > len(record.calls) / 4, report(record)
    assert record.counts["bills that were checked"] > 0
    assert record.counts["rows that were checked exactly"] > 0
    lies = {
        "1: wrong texts",
        "3: a saved load is lost",
        "3: an unload was undone",
        "5: a wrong bill",
    }
    assert doctor.caught(record, lies) == lies


def row(generation, state, outcome="", *, complete=False):
    facts = {"state": state, "outcome": outcome, "complete": complete}
    return {"generation": generation, "name": "a", "model": f"v{generation}"} | facts


FIRST = row(1, "serving", complete=True)
THIRD = row(3, "serving", complete=True)


def broken(folder, rows, problems=(), hosts=(), events=(), faults=()):
    (folder / "a1.toml").write_text('[[rings]]\nstandby = ["h5"]\n')
    status = {"problems": [{"kind": k} for k in problems], "stages": [{"host": h} for h in hosts]}
    commands = [
        {"words": ["load", "a1.toml"], "result": {}, "kind": "last", "model": "a", "began": 0},
        {"words": ["status"], "result": status, "kind": "calm"},
        {"words": ["status"], "result": {"problems": []}},
        {"words": ["history"], "result": {"loads": rows, "events": events}},
        *({"what": "fault"} | fault for fault in faults),
    ]
    lines = (json.dumps({"what": "command", "status": 0, "said": ""} | each) for each in commands)
    (folder / "events.jsonl").write_text("\n".join(lines))
    loads.saved_loads(record := Record(folder, PROGRAM))
    loads.problems(record)
    return list(record.broken)


@pytest.mark.parametrize(
    ("later", "rules"),
    [
        ([row(2, "failed", "no host has it"), THIRD], ["3: a saved load failed"]),
        ([row(2, "placing")], ["3: a saved load never served"]),
        ([row(2, "retired", "unloaded")], ["3: a saved load never served"]),
        ([row(2, "failed", "host ghost has not joined")], []),
        ([row(2, "retired", "superseded by generation 3"), THIRD], []),
    ],
)
def test_a_saved_load_must_serve_though_no_command_waited_for_it(tmp_path, later, rules):
    assert broken(tmp_path, [FIRST, *later]) == rules


def test_a_ring_may_lack_a_standby_only_if_that_runs_stages(tmp_path):
    assert broken(tmp_path, [FIRST], ["no_standby"], ["h1"]) == ["a problem stays"]
    assert broken(tmp_path, [FIRST], ["no_standby"], ["h1", "h5"]) == []


@pytest.mark.parametrize(
    ("host", "healed_at", "rules"),
    [("h5", 90, []), ("h1", 90, [loads.SOUND_HOST]), ("h5", 10, [loads.SOUND_HOST])],
)
def test_a_standby_may_have_given_way_only_after_a_fault_of_its_own(
    tmp_path, host, healed_at, rules
):
    move = {"action": "move", "at": 100, "detail": "stage 0 from h5 to h2"}
    fault = {"nodes": [host], "began": 5, "at": healed_at}
    assert broken(tmp_path, [FIRST], ["no_standby"], ["h1"], [move], [fault]) == rules


@pytest.mark.parametrize(
    ("generation", "sent", "end", "is_past"),
    [(2, 108, 120, True), (2, 99, 115, False), (2, 108, 115, False), (3, 90, 125, False)],
)
def test_a_drain_may_cut_an_answer_only_after_drain_s(tmp_path, generation, sent, end, is_past):
    said = {"time": "1970-01-01T00:01:40+00:00", "message": "ring a now draining", "generation": 2}
    (tmp_path / "l1.txt").write_text(json.dumps(said))
    (tmp_path / "events.jsonl").touch()
    call = {"generation": generation, "sent": sent, "end": end}
    assert answers.is_past_drain(Record(tmp_path, PROGRAM), call) == is_past
