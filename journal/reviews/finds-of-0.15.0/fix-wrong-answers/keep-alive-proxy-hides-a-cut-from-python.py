#!/usr/bin/env python3
"""http.md: the official Python clients raise on a cut stream, also behind two proxies of which one speaks HTTP/1.0.

The inner nginx has the common `proxy_set_header Connection "keep-alive"`, and the outer one has nginx's defaults.
The gateway is killed between two writes. --control: the inner one has `Connection ""`. Run with a Python that has openai.
"""
import signal

import openai
import outside
from rig import CONTROL, healthy, main, wait_for

NGINX = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
server { listen %s; location / { proxy_pass http://%s; } }
server { listen %s; location / { proxy_pass http://%s; proxy_http_version 1.1; proxy_set_header Connection "%s"; } } }"""


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1, layers=2, settings="load_s = 0\nbatch_ms = 20"))
    outer, inner = rig.address("outer"), rig.address("inner")
    (rig.root / "nginx.conf").write_text(NGINX % (outer, inner, inner, rig.addresses["gw1"], "" if CONTROL else "keep-alive"))
    rig.spawn("nginx", [*outside.proxy("nginx"), "-p", rig.root, "-c", rig.root / "nginx.conf", "-e", "stderr"])
    wait_for("nginx", lambda: healthy(outer))
    client = openai.OpenAI(base_url=f"http://{outer}/v1", api_key="none", max_retries=0)
    stream = client.completions.create(model="m", prompt="Hi", max_tokens=2000, stream=True, extra_body={"ignore_eos": True})
    try:
        for count, chunk in enumerate(stream, 1):
            if count == 20:
                rig.stop("gw1", signal.SIGKILL)
    except openai.APIError as error:
        return False, f"raised {error!r}"
    return not chunk.choices[0].finish_reason, f"the loop ended with no error after {count} chunks of 2000 tokens"


main(scenario)
