"""Eight streams run on through an `overlap` reload, and the balancer is then restarted.

The shipped transport resumes within about a second. --control leaves the reload out.
--gateway kills and restarts the gateway instead, which loses nothing.
"""

import asyncio
import signal
import sys

import balancer
import rig as rigs
import sdk


def scenario(rig):
    rig.boot()
    plans = [rig.plan(f"p{seed}", seed, settings="batch_ms = 3") for seed in (1, 2)]
    rig.run("load", plans[0])
    balancer.start(rig)

    def operate():
        if not rigs.CONTROL:
            rig.run("load", plans[1], "--no-wait")
            rigs.wait_for("generation 2", lambda: rig.answer()[1] == 2)
        if "--gateway" in sys.argv:
            rig.stop("gw1", signal.SIGKILL)
            rig.start("gw1")
        else:
            rig.stop("lb")
            balancer.start(rig)

    async def run():
        client = sdk.async_client([rig.address("lb")])
        ends = asyncio.gather(*(balancer.stream(client, at, 600) for at in range(8)))
        await asyncio.sleep(2)
        await asyncio.to_thread(operate)
        return await ends

    errors = list(filter(None, asyncio.run(run())))
    return bool(errors), f"{len(errors)} of 8 streams were lost: {errors[:1]}"


rigs.main(scenario)
