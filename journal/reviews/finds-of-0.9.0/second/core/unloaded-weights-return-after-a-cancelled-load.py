"""Unload the serving weights while a load of them is under way, cancel that load, and roll back.

--canary: that load is a canary, which is then aborted. --control ends that load first.
"""
import sys
from rig import CONTROL, main

CANARY = "--canary" in sys.argv


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    second = rig.json("load", rig.plan("b", 1, extra="[limits]\ncache_rows = 65536"))["generation"]
    bad, _ = rig.answer()
    plan = rig.plan("c", 1, settings=f"load_s = {0 if CANARY else 20}", extra="[limits]\ncache_rows = 131072")
    third = rig.json("load", plan, *(["--hold", "5%"] if CANARY else ["--no-wait"]))["generation"]
    steps = [("unload", second), ("abort" if CANARY else "unload", third)]
    for step in reversed(steps) if CONTROL else steps:
        print(*step, "->", rig.run(*step).stdout.strip())
    done = rig.run("rollback", check=False)
    if done.returncode:
        return False, f"rollback exits {done.returncode}: {done.stderr.strip()}"
    text, generation = rig.answer()
    return text == bad, f"rollback exits 0; generation {generation} answers {text!r}, and the unloaded one answered {bad!r}"


main(scenario)
