#!/usr/bin/env python3
"""Text that the manual says stays is dropped from an answer. --control: a gateway of OLD_RINGSERVE."""
import os

import tiny
from rig import CONTROL, healthy, main, post, wait_for

HI = [{"role": "user", "content": "Hi"}]
HIDE = {"include_reasoning": False}
GO_ON = {"continue_final_message": True, "add_generation_prompt": False}
CASES = {
    "disabled": (["Format:", "<think>why", "</think>", "answer"], "/v1/messages", {"messages": HI, "thinking": {"type": "disabled"}}),
    "double": (["Use ", "``", "<think>why", "</think>", "``."], "/v1/chat/completions", {"messages": HI, **HIDE}),
    "fence": (["````xml\n", "<think>why", "</think>", "\n````"], "/v1/chat/completions", {"messages": HI, **HIDE}),
    "continued": (["<think>why", "</think>", "\n```"], "/v1/chat/completions",
                  {"messages": [*HI, {"role": "assistant", "content": "Like this:\n```\n"}], **HIDE, **GO_ON}),
}


def scenario(rig):
    rig.boot()
    if CONTROL:
        rig.stop("gw1")
        rig.start("gw1", os.environ["OLD_RINGSERVE"])
    lost = {}
    for model, (pieces, path, body) in CASES.items():
        rig.run("load", tiny.plan(tiny.scripted(rig.root / model, pieces), model), "--replace")
        wait_for("health", lambda: healthy(rig.addresses["gw1"]))
        status, answer = post(rig.addresses["gw1"], {"model": model, "temperature": 0, "max_tokens": 30, **body}, path=path)
        assert status == 200, answer
        got = answer["choices"][0]["message"]["content"] if "choices" in answer else "".join(b["text"] for b in answer["content"])
        if got != "".join(pieces):
            lost[model] = f"{''.join(pieces)!r} became {got!r}"
    return bool(lost), lost


main(scenario)
