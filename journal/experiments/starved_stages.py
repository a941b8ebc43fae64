"""A ring's stages share one core with a burst of busy loops. Does a move begin?

Run it with journal/reviews/finds-of-0.9.0/fixes-text on PYTHONPATH, and a core that it does not
itself run on as its argument.
"""

import os
import subprocess
import sys
import time

import rig as rigs


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h7"))
    rig.run("load", rig.plan("a", 1, standby=("h7",)))
    rig.answer()
    time.sleep(2)
    for s in rig.status()["stages"]:
        os.sched_setaffinity(s["pid"], {int(sys.argv[1])})
        os.setpriority(os.PRIO_PROCESS, s["pid"], 19)
    loops = [
        subprocess.Popen(
            ["taskset", "-c", sys.argv[1], "timeout", "7", "sh", "-c", "while :; do :; done"],
            start_new_session=True,
        )
        for _ in range(60)
    ]
    time.sleep(1)
    t = time.time()
    print(rig.ask(prompt="a b c " * 1500, max_tokens=2)[0], time.time() - t)
    for each in loops:
        each.wait()
    time.sleep(2)
    m = [each for each in rig.log("loader").splitlines() if "move" in each]
    return bool(m), "\n".join(m)


rigs.main(scenario)
