"""A gateway gets SIGTERM and then hangs, with one unstreamed request. The other gateway gives the
tenant a 429 when the transport turns to it, and is then restarted too, as in a rolling upgrade.

--node uses examples/resuming.mjs. With --control the other gateway is not restarted.
"""

import concurrent.futures
import json
import signal
import sys
import time

import rig as rigs
import sdk
import tools

BODY = {"model": "m", "prompt": "Hi", "max_tokens": 200, "ignore_eos": True}
PATIENCE_S = 90
SCRIPT = """
const [body, timeout, ...urls] = args;
const how = { baseURL: `${urls[0]}/v1`, apiKey: "a", maxRetries: 0, timeout: 1000 * timeout };
const client = new OpenAI({ ...how, fetch: resuming(urls) });
report(await client.completions.create(JSON.parse(body)).then(() => "answered", String));
"""


def call(rig):
    addresses = [rig.address("gw1"), rig.address("gw2")]
    if "--node" in sys.argv:
        urls = [f"http://{each}" for each in addresses]
        return tools.node(rig, SCRIPT, json.dumps(BODY), str(PATIENCE_S), *urls)
    client = sdk.client(addresses, "a", max_retries=0, timeout=PATIENCE_S)
    try:
        client.completions.create(model="m", prompt="Hi", extra_body=BODY)
    except sdk.openai.APIError as error:
        return repr(error)
    return "answered"


def scenario(rig):
    (keys := rig.root / "keys.toml").write_text('a = { key = "a", sessions = 1 }\n')
    rig.boot(gateways=("gw1", "gw2"), gateway_options=("--api-keys", keys))
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    rig.stop("gw2")
    with concurrent.futures.ThreadPoolExecutor() as threads:
        began, asked = time.monotonic(), threads.submit(call, rig)
        rigs.wait_for("the request", lambda: rigs.held_bytes(rig.address("gw1")))
        rig.processes["gw1"].send_signal(signal.SIGTERM)
        time.sleep(1)
        rig.processes["gw1"].send_signal(signal.SIGSTOP)
        rig.start("gw2")
        time.sleep(14)
        other = sdk.stock(rig.address("gw2"), "a", max_retries=5)
        body = BODY | {"max_tokens": 4000}
        with other.completions.create(model="m", prompt="", extra_body=body, stream=True):
            time.sleep(20)
        if not rigs.CONTROL:
            rig.stop("gw2")
            time.sleep(2)
            rig.start("gw2")
        rigs.wait_for("gw2", lambda: rigs.healthy(rig.address("gw2")))
        end = asked.result()
    took = time.monotonic() - began
    return took > PATIENCE_S - 5, f"{end} after {took:.0f} s"


rigs.main(scenario)
