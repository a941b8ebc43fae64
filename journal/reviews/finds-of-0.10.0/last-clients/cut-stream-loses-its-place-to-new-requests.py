"""A tenant has `sessions = 4`, four long streams, and more work that retries twice a second.

Its balancer is restarted. With --control there is no other work.
"""

import asyncio
import contextlib

import balancer
import rig as rigs
import sdk


def scenario(rig):
    (keys := rig.root / "keys.toml").write_text('a = { key = "none", sessions = 4 }\n')
    rig.boot(gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    balancer.start(rig)

    async def queued(client, number):
        while not rigs.CONTROL:
            with contextlib.suppress(sdk.openai.APIError):
                await balancer.stream(client, number, 2000)
            await asyncio.sleep(0.5)

    async def run():
        client = sdk.async_client([rig.address("lb")], max_retries=0)
        ends = asyncio.gather(*(balancer.stream(client, at, 2000) for at in range(4)))
        await asyncio.sleep(2)
        others = [asyncio.create_task(queued(client, 4 + at)) for at in range(4)]
        await asyncio.sleep(2)
        await asyncio.to_thread(lambda: (rig.stop("lb"), balancer.start(rig)))
        found = await ends
        for each in others:
            each.cancel()
        await asyncio.gather(*others, return_exceptions=True)
        return found

    errors = list(filter(None, asyncio.run(run())))
    return bool(errors), f"{len(errors)} of 4 streams were lost: {errors[:1]}"


rigs.main(scenario)
