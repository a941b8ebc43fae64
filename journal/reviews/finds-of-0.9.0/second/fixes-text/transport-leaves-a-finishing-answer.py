"""An unstreamed request of about 35 s, pinned to its generation, runs through the shipped transport. The model is reloaded, and the request's gateway
gets SIGTERM, on which it would finish the answer. The transport leaves it, and the caller gets 410.
--control sends no SIGTERM. --no-reload leaves the reload out."""
import sdk
import asyncio, sys, time
import httpx2
import rig as R
from ringserve.client.transport import AsyncTransport


def scenario(rig):
    names = "gw1", "gw2"
    rig.boot(gateways=names)
    plans = [rig.plan(f"p{seed}", seed) for seed in (1, 2)]
    rig.run("load", plans[0])
    [rig.answer(name) for name in names]
    tokens = 16000

    async def go():
        urls = [f"http://{rig.addresses[name]}" for name in names]
        async with httpx2.AsyncClient(transport=AsyncTransport(urls), timeout=120, trust_env=False) as client:
            body = dict(model="m", prompt="Long", max_tokens=tokens, ignore_eos=True)
            at = time.monotonic()
            asking = asyncio.create_task(client.post(urls[0] + "/v1/completions", json=body, headers={"Ringserve-Generation": "1"}))
            await asyncio.sleep(1)
            busy = max(names, key=lambda name: R.held_bytes(rig.addresses[name]))
            if not R.CONTROL:
                rig.processes[busy].terminate()
            if "--no-reload" not in sys.argv:
                await asyncio.to_thread(rig.run, "load", plans[1], "--no-wait")
            reply = await asking
            if reply.status_code == 200 and time.monotonic() - at < 27:
                raise R.Broken('the answer was too quick')
            return reply.status_code != 200, f"{reply.status_code} after {time.monotonic() - at:.0f} s ({tokens} tokens): {reply.text[:250]}"

    return asyncio.run(go())


R.main(scenario)
