"""While the loader is halted, `status --check` does not say that no client can be answered.

A host of the only ring is stopped after a restore. The control restores nothing.
"""

import json
import time

from restoring import restore
from rig import CONTROL, Broken, healthy, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.run("backup", "b")
    if not CONTROL:
        restore(rig, "b")
    rig.stop("h2")
    time.sleep(15)
    if healthy(rig.addresses["gw1"]):
        raise Broken("the ring still answers")
    done = rig.run("status", "--check", "--json", check=False)
    problems = [each["text"] for each in json.loads(done.stdout)["problems"]]
    return (
        done.returncode != 4,
        f"no ring answers; status exits {done.returncode}: {problems}",
    )


main(scenario)
