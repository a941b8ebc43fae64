"""OpenAI's Node client streams /v1/responses through examples/resuming.mjs and one nginx.

Nothing is cut. --control sets `proxy_http_version 1.1`. --stock leaves the example out.
"""

import sys

import rig as rigs
import tools

SCRIPT = """
const more = args[1] ? {} : { fetch: resuming([args[0]]) };
const client = new OpenAI({ baseURL: `${args[0]}/v1`, apiKey: "none", ...more });
const body = { model: "m", input: "Hello", max_output_tokens: 20, temperature: 0 };
const whole = (await client.responses.create(body)).output_text;
let text = "", last;
for await (const event of await client.responses.create({ ...body, stream: true })) {
  if ((last = event.type) === "response.output_text.delta") text += event.delta;
}
report([whole, text, last]);
"""


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    version = "proxy_http_version 1.1;" * rigs.CONTROL
    to = f"proxy_pass http://{rig.address('gw1')}; proxy_buffering off;"
    front = tools.nginx(rig, f"location / {{ {to} {version} }}")
    whole, text, last = tools.node(rig, SCRIPT, f"http://{front}", "1" * ("--stock" in sys.argv))
    return text != whole, f"no error; the stream ended at {last} with {text!r} of {whole!r}"


rigs.main(scenario)
