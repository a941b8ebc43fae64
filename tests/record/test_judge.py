"""The judge must convict a record of a load that did not serve, or of a problem with no cause."""

import json

import pytest

from tests.record.judge import Judge


def row(generation, state, outcome="", *, complete=False):
    facts = {"state": state, "outcome": outcome, "complete": complete}
    return {"generation": generation, "name": "a", "model": f"v{generation}"} | facts


FIRST = row(1, "serving", complete=True)
THIRD = row(3, "serving", complete=True)


def broken(folder, loads, problems=(), hosts=()):
    (folder / "a1.toml").write_text('[[rings]]\nstandby = ["h5"]\n')
    status = {"problems": [{"kind": k} for k in problems], "stages": [{"host": h} for h in hosts]}
    commands = [
        {"words": ["load", "a1.toml"], "result": {}, "kind": "last", "model": "a"},
        {"words": ["status"], "result": status},
        {"words": ["history"], "result": {"loads": loads}},
    ]
    lines = (json.dumps({"what": "command", "status": 0, "said": ""} | each) for each in commands)
    (folder / "events.jsonl").write_text("\n".join(lines))
    judge = Judge(folder, "ringserve")
    judge.changes()
    return list(judge.broken)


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
