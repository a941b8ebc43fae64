"""The first of two standbys gets a new disk, and is still fetching when h2 dies. The second, which is ready, should take over.

With --control the first standby is only restarted. With --second it is the second standby that gets the new disk, which is also a control.
"""
from fetching import *


async def fault(c):
    n = "h4" if "--second" in sys.argv else "h3"; await c.stop(n)
    if not CONTROL: c.wipe(n)
    c.start(n); await c.joined(n); await sleep(8); need([x[3] for x in c.stages()] == ["h1", "h2"], "the ring moved before the death"); c.kill("h2")

run(lambda: scene(["h3", "h4"], fault))
