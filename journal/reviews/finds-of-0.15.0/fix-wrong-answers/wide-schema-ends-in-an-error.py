#!/usr/bin/env python3
"""A sound schema with 2,500 properties must be served. With one more that nothing fits, it must get a 400 or an answer."""
import tiny
from rig import healthy, main, post, wait_for


def scenario(rig):
    rig.boot()
    rig.run("load", tiny.plan(tiny.scripted(rig.root / "m", ['{"', "abc", '":', "1}"])))
    wait_for("health", lambda: healthy(rig.addresses["gw1"]))
    sound = {f"k{n}": {"type": "string", "pattern": "^x+$", "maxLength": n + 1} for n in range(2500)}
    seen = []
    for properties in sound, sound | {"abc": {"type": "string", "pattern": "^x$", "minLength": 2}}:
        form = {"type": "json_schema", "json_schema": {"name": "s", "schema": {"properties": properties}}}
        body = {"messages": [{"role": "user", "content": "Hi"}], "temperature": 0, "max_tokens": 9, "response_format": form}
        status, answer = post(rig.addresses["gw1"], body, path="/v1/chat/completions")
        seen.append((status, answer["choices"][0]["message"]["content"] if status == 200 else answer["error"]["message"][:120]))
    return seen[0][0] != 200 or seen[1][0] not in (200, 400), seen


main(scenario)
