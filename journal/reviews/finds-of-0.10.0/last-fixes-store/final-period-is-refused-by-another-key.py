"""A period is exported by tenant, and so is final. The hosts are then stopped in good order.

The same period is then asked for by request, and for one tenant. The control keeps the hosts on.
"""

import time

from rig import CONTROL, main


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1))
    rig.answer()
    time.sleep(1)
    period = "usage", "--until", time.time()
    rig.run(*period, "--by", "tenant", "--require-complete")
    for name in () if CONTROL else ("h1", "h2"):
        rig.stop(name)
    rig.run(*period, "--by", "tenant", "--require-complete")
    asked = ("--by", "request"), ("--by", "tenant", "--tenant", "default")
    done = [rig.run(*period, *options, check=False) for options in asked]
    if not CONTROL:
        print("forget:", rig.run("forget", "agent", "h1", check=False).stderr.strip())
    return any(each.returncode for each in done), [(e.returncode, e.stderr.strip()) for e in done]


main(scenario)
