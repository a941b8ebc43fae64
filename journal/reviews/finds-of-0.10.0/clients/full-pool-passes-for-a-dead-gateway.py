"""Eight unstreamed calls of about 15 s share a transport with `max_connections=4`.

Nothing fails. --control gives the same limit to httpx's own transport.
"""

import asyncio

import rig as rigs
import sdk


def scenario(rig):
    import httpx2

    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    urls = [f"http://{rig.address(name)}" for name in ("gw1", "gw2")]

    async def run():
        limits = httpx2.Limits(max_connections=4)
        transport = sdk.AsyncTransport(urls, limits=limits)
        if rigs.CONTROL:
            transport = httpx2.AsyncHTTPTransport(limits=limits)
        http = sdk.openai.DefaultAsyncHttpxClient(transport=transport, trust_env=False)
        client = sdk.openai.AsyncOpenAI(base_url=f"{urls[0]}/v1", api_key="none", http_client=http)
        how = {"model": "m", "max_tokens": 450, "extra_body": {"ignore_eos": True}}
        calls = [client.completions.create(prompt=f"{at}", **how) for at in range(8)]
        return await asyncio.gather(*calls, return_exceptions=True)

    errors = [each for each in asyncio.run(run()) if isinstance(each, Exception)]
    cause = errors and errors[0].__cause__
    return bool(errors), f"{len(errors)} of 8 calls failed: {cause}"


rigs.main(scenario)
