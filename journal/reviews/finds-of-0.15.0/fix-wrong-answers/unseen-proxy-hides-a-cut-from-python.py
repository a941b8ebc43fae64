#!/usr/bin/env python3
"""A proxy passes the request on unchanged, and ends the response cleanly when the gateway is killed. Needs openai."""
import http.client
import signal
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

import openai
from rig import main


class Proxy(BaseHTTPRequestHandler):
    def do_POST(self):
        upstream = http.client.HTTPConnection(self.server.gateway)
        upstream.request("POST", self.path, self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers))
        response = upstream.getresponse()
        self.send_response(response.status)
        for name, value in response.getheaders():
            if name.startswith("Content-"):
                self.send_header(name, value)
        self.end_headers()
        with suppress(OSError, http.client.HTTPException):
            while data := response.read1():
                self.wfile.write(data)


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1, layers=2, settings="load_s = 0\nbatch_ms = 20"))
    rig.answer()
    proxy = HTTPServer((host := "127.0.0.1", 0), Proxy)
    proxy.gateway = rig.addresses["gw1"]
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    client = openai.OpenAI(base_url=f"http://{host}:{proxy.server_port}/v1", api_key="none", max_retries=0)
    stream = client.completions.create(model="m", prompt="Hi", max_tokens=2000, stream=True, extra_body={"ignore_eos": True})
    try:
        for count, chunk in enumerate(stream, 1):
            if count == 20:
                rig.stop("gw1", signal.SIGKILL)
    except openai.APIError as error:
        return False, f"raised {error!r}"
    return not chunk.choices[0].finish_reason, f"the loop ended with no error after {count} chunks of 2000 tokens"


main(scenario)
