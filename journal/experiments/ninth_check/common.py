"""The operator's commands, each recorded in the current folder. `ringserve` must be on PATH.

common.py FUNCTION [ARGUMENT...] calls one, for runs on separate machines. Arguments are literals.
"""

import ast
import json
import os
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
OUTSIDE = Path(os.environ.get("OUTSIDE") or HERE.parents[2] / "tests/outside")
RING = ["h1", "h2", "h3", "h4", "h5", "h6"]


def note(do, **what):
    with open("operator.jsonl", "a") as file:
        print(json.dumps({"do": do, **what, "end": time.time()}), file=file)


def cli(*words, timeout=300):
    """The command's JSON, with `rc`."""
    began = time.time()
    command = ["ringserve", *map(str, words), "--json"]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(command, -1, "", "it did not end")
    result = json.loads(done.stdout or "{}") | {"rc": done.returncode}
    if words[0] not in ("usage", "status") or done.returncode:
        said = done.stderr[-600:]
        note("command", words=command[1:], began=began, rc=done.returncode, said=said)
    return result


def expect(that, held, *evidence):
    note("expect", that=that, held=bool(held), evidence=evidence)


def plan(weights, hosts=RING, standby=("h7",), more="", load_s=3, cost=4):
    """Twelve stages of one layer. A cost of 8 is that of the example's 96 layers."""
    text = f'name = "m"\nmodel = "{Path.cwd()}/v{weights}"\n'
    text += f"[stand_in]\nbatch_ms = {cost}.0\nrow_us = {5 * cost}.0\nload_s = {load_s}\n{more}\n"
    text += '[[rings]]\nname = "a"\n'
    text += f"standby = {json.dumps(standby)}\n" * bool(standby) + "stages = [\n"
    places = [hosts[index * len(hosts) // 12] for index in range(12)]
    text += "".join(f'{{ host = "{h}", layers = "{i}" }},\n' for i, h in enumerate(places))
    Path("plan.toml").write_text(text + "]\n")
    return places


def load(weights, *options, wait=True, **how):
    began = time.time()
    places = plan(weights, **how)
    saved = cli("load", "plan.toml", "--force", "--no-wait", *options)
    if saved["rc"]:
        return saved
    note("load", generation=saved["generation"], weights=weights, places=places, began=began)
    return finish(*options) if wait else saved


def finish(*options):
    done = cli("load", "plan.toml", *options)
    if not done["rc"]:
        note("complete", generation=done["generation"])
    return done


def replace(old, new):
    note("named", host=new)
    silent = {"kind": "host_silent", "subject": new}.items()
    problems = lambda: cli("status").get("problems", [dict(silent)])  # noqa: E731
    until("a host joins", lambda: not any(silent <= each.items() for each in problems()), 30)
    done = cli("replace", old, "--with", new)
    expect("replace succeeds", not done["rc"], old, new, done)


def placement():
    """The hosts of the newest generation, if all its stages are ready and there are no others."""
    stages = cli("status").get("stages", [])
    if len(stages) == 12 and all(stage["state"] == "ready" for stage in stages):
        return [stage["host"] for stage in sorted(stages, key=lambda stage: stage["index"])]
    return None


def until(what, test, seconds):
    began = time.time()
    while not (result := test()) and time.time() < began + seconds:
        time.sleep(1)
    expect(what, result, time.time() - began, *[] if result else [cli("status").get("problems")])
    return result


def report(name):
    """Saved for the verdict: no report may lose what an earlier one showed."""
    began = time.time()
    keys = ("request", "tenant", "stage") if name == "final" else ("request",)
    reports = {key: cli("usage", "--by", key) for key in keys}
    Path(f"usage-{name}.json").write_text(json.dumps({"began": began, **reports}))
    return reports["request"]


def conclude():
    report("final")
    status = cli("status")
    note("settled", status=status, history=cli("history"))
    for each in status.get("loads", []):
        if each["state"] in ("serving", "draining", "placing"):
            expect("unload succeeds", not cli("unload", each["generation"])["rc"])
    time.sleep(2)
    note("unloaded")


if __name__ == "__main__":
    print(str(globals()[sys.argv[1]](*map(ast.literal_eval, sys.argv[2:])))[:600])
