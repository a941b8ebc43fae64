#!/usr/bin/env python3
"""`Control.promote(share=nan)` gives a canary all traffic, and retires the old generation. With --control the share is 7.0."""
import extras
from rig import CONTROL, main
from ringserve.client.control import Control, ControlError

TOKEN = "a token of enough characters"


def scenario(rig):
    rig.run("init", "--loaders", rig.address("loader"), "--state-dir", rig.state("loader"))
    (rig.cluster / "control-tokens.toml").write_text(f'admin = {{ token = "{TOKEN}", may = "all" }}')
    rig.node("loader", "loader", "--monitor", rig.address("api"))
    rig.node("agent", "h1")
    rig.node("gateway", "gw1")
    rig.joined(2)
    rig.run("load", rig.plan("old", 1, hosts=("h1",)))
    rig.run("load", rig.plan("new", 2, hosts=("h1",)), "--hold")
    control = Control(f"http://{rig.address('api')}", TOKEN)
    try:
        control.promote(2, share=7.0 if CONTROL else float("nan"))
    except (ControlError, ValueError) as error:
        return False, f"refused: {error}"
    control.wait(2)
    generations = [rig.answer()[1] for _ in range(10)]
    return 2 in generations, f"the call succeeded, and the generations that answer are {generations}"


main(scenario)
