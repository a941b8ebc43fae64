#!/usr/bin/env python3
"""A gateway and its only host return 40 days after their gaps were accepted. Half of their requests were reported in time.

The days pass for the loader, by libfaketime.
"""
import time

import acts
import books
from rig import main


def scenario(rig):
    acts.boot(rig, rings={"east": ["h1"]})
    rig.node("agent", "h3")
    rig.joined(5)
    rig.run("load", books.plan(rig, "v2", {"east": ["h3"]}, seed=2, settings="batch_ms = 5"))
    variables, set_ahead = books.faked_clock(rig, "loader", passing=True)
    streams = [acts.Stream(rig, "gw2", 3000) for _ in range(3)]
    sent = acts.ask(rig, "gw2", 5)
    acts.look(rig)
    books.crash(rig, "loader")
    sent += acts.ask(rig, "gw2", 5)
    for name in "gw2", "h3":
        books.crash(rig, name)
    books.start_with(rig, "loader", variables)
    acts.accept_all(rig)
    sent += sum(each.tokens for each in streams)
    first = acts.export(rig, 0, t1 := acts.moment())
    for days in 1, 8, 9, 10, 11, 12, 36, 37, 38, 39, 40:
        set_ahead(days * 86400)
        time.sleep(7)
        acts.accept_all(rig)
    print("details:", len(acts.look(rig, "--by", "request")["requests"]))
    for name in "gw2", "h3":
        rig.start(name)
    time.sleep(10)
    total = acts.look(rig, "--by", "tenant")
    print(first["tenants"], total["tenants"], *total["gaps"], sep="\n")
    [line] = total["tenants"]
    billed, least = line["completion_tokens"], line["prompt_tokens"] + line["completion_tokens"] - 13
    is_wrong = billed > sent + 3 or line["rows"] > least + 9 or billed < sent or line["rows"] < least
    return is_wrong, f"clients got {sent} tokens, and {billed} are billed, with {line['rows']} rows of {least}"


main(scenario)
