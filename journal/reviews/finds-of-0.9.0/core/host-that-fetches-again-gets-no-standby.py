"""h2 dies and is started again at once with an empty state folder, as a container is. The ready standby should take over.

With --control h2 stays dead. With --weights it keeps its folder but for the fetched weights.
"""
from fetching import *


async def fault(c):
    c.kill("h2")
    if "--weights" in sys.argv: shutil.rmtree(c.state("h2") / "weights")
    else: c.wipe("h2")
    if not CONTROL: c.start("h2")

run(lambda: scene(["h3"], fault))
