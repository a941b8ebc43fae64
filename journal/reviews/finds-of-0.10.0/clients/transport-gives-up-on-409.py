"""gw2 is paused, and the streams' connections to gw1 are cut once.

The transport tries gw2, and then gw1, which computes the answers again. gw2 wakes meanwhile.
--control leaves it paused.
"""

import asyncio
import signal

import balancer
import rig as rigs
import sdk


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    balancer.start(rig)
    rig.processes["gw2"].send_signal(signal.SIGSTOP)

    def at_gw1():
        rigs.wait_for("requests", lambda: rigs.held_bytes(rig.address("gw1")) > 8000)

    async def run():
        client = sdk.async_client([rig.address("lb"), rig.address("gw2")])
        ends = asyncio.gather(*(balancer.stream(client, at, 700) for at in range(8)))
        await asyncio.sleep(14)
        await asyncio.to_thread(lambda: (rig.stop("lb"), balancer.start(rig)))
        await asyncio.to_thread(at_gw1)
        await asyncio.sleep(2)
        if not rigs.CONTROL:
            rig.processes["gw2"].send_signal(signal.SIGCONT)
        return await ends

    errors = list(filter(None, asyncio.run(run())))
    return bool(errors), f"{len(errors)} of 8 streams were lost: {errors[:1]}"


rigs.main(scenario)
