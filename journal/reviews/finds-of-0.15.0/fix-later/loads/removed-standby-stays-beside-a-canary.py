#!/usr/bin/env python3
"""Beside a canary of weights alone, an amendment swaps a host with one standby and removes the other. After `abort` the serving ring still has the removed one.

With --control no host is swapped.
"""
import tomllib
from rig import CONTROL, main
from scene import model, must, plan, start_loader, tell


def scenario(rig):
    start_loader(rig)
    for name in "h1", "h2", "h3", "h4":
        rig.node("agent", name)
    rig.node("gateway", "gw1")
    rig.joined(5)
    first, second = model(rig, 1), model(rig, 2)
    rig.run("load", plan(rig, "first", first, {"east": ["h1", "h2"]}, standby=["h4", "h3"]))
    must(rig, "wait", generation=must(rig, "load", weights=str(second), hold=0.05)["generation"])
    host, spare = ("h2", "h3") if CONTROL else ("h3", "h2")
    rig.run("load", plan(rig, "amended", second, {"east": ["h1", host]}, standby=[spare]), "--amend")
    tell(rig, "abort")
    ring = tomllib.loads(rig.run("plan", "show").stdout)["rings"][0]
    return "h4" in ring["standby"], f"the serving ring is {ring}"


main(scenario)
