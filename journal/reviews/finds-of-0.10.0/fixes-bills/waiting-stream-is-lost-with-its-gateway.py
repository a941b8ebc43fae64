"""A stream gets its 200 before its first token, and then its gateway is killed.

The client is OpenAI's with ringserve's `Transport`, so run this with a Python that has both.
With `--reload`, other weights are loaded during the prefill. The control kills no gateway.
"""

import signal
import sys
import time

from openai import APIError, DefaultHttpxClient, OpenAI
from rig import CONTROL, Broken, healthy, main, wait_for

from ringserve.client.transport import Transport

SETTINGS = "load_s = 0\nrow_us = 2500"


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    plans = [rig.plan(f"p{n}", n, settings=SETTINGS) for n in (1, 2)]
    rig.run("load", plans[0])
    rig.answer()
    rig.stop("gw2")  # So that the transport begins with gw1.
    transport = Transport([f"http://{rig.addresses[name]}" for name in ("gw1", "gw2")])
    http = DefaultHttpxClient(transport=transport)
    client = OpenAI(base_url="http://127.0.0.1/v1", api_key="k", http_client=http, max_retries=0)
    began = time.monotonic()
    stream = client.completions.create(
        model="m",
        prompt=" ".join(map(str, range(9000)))[:32000],
        max_tokens=8,
        temperature=0,
        stream=True,
        stream_options={"include_usage": True},
    )
    print(f"{time.monotonic() - began:.0f} s:", dict(stream.response.headers))
    if not 39 < time.monotonic() - began < 55:
        raise Broken("the 200 was not an early one")
    rig.start("gw2")
    wait_for("gw2", lambda: healthy(rig.addresses["gw2"]))
    if "--reload" in sys.argv:
        rig.run("load", plans[1], "--no-wait")
        time.sleep(10)
        wait_for("the new weights", lambda: rig.answer("gw2")[1] == 2)
    if not CONTROL:
        rig.stop("gw1", signal.SIGKILL)
        print(f"{time.monotonic() - began:.0f} s: killed gw1")
        rig.start("gw1")
    try:
        usage = list(stream)[-1].usage
    except APIError as error:
        return True, f"after {time.monotonic() - began:.0f} s the stream failed: {error.body}"
    print(f"{time.monotonic() - began:.0f} s:", rig.json("usage", "--by", "request")["requests"])
    cached = usage.prompt_tokens_details.cached_tokens
    return cached > 0, f"{cached} of {usage.prompt_tokens} tokens of a new prompt are cached"


main(scenario)
