#!/usr/bin/env python3
"""A small, sound schema with five `patternProperties` is served by 0.14.0, and gets a 400 from this release.

    --control    four patterns
"""
import os
import tiny
from rig import CONTROL, Rig, healthy, main, post, wait_for

ENDS = ["_id$", "_url$", "_at$", "_count$", "_name$"][:5 - CONTROL]
SCHEMA = {"type": "object", "properties": {"abc": {"type": "integer"}} | {f"field_name_{i}": {"type": "string"} for i in range(10)},
          "patternProperties": {end: {"type": "string"} for end in ENDS}}


def ask(rig):
    rig.boot()
    rig.run("load", tiny.plan(tiny.scripted(rig.root / "m", ['{"', "abc", '":', "1}"])))
    wait_for("health", lambda: healthy(rig.addresses["gw1"]))
    form = {"type": "json_schema", "json_schema": {"name": "s", "schema": SCHEMA}}
    body = {"messages": [{"role": "user", "content": "Hi"}], "temperature": 0, "max_tokens": 9, "response_format": form}
    status, answer = post(rig.addresses["gw1"], body, path="/v1/chat/completions")
    return status, answer["choices"][0]["message"]["content"] if status == 200 else answer["error"]["message"]


def scenario(rig):
    older = Rig(os.environ["RINGSERVE_OLD"])
    rig.cleanups.append(older.close)
    old, new = ask(older), ask(rig)
    assert old[0] == 200, old
    return new != old, f"0.14.0: {old}; now: {new}"


main(scenario)
