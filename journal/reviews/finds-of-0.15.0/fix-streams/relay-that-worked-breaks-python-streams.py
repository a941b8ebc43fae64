#!/usr/bin/env python3
"""A small relay copies the headers both ways. Streams to OpenAI's Python client pass it on 0.14.0, and fail now. Needs openai and httpx2.

    --raw        the relay passes on raw bytes, and sets only the content type
    --control    the relay does not pass on `Accept-Encoding`
"""
import os, sys, threading
from http.server import BaseHTTPRequestHandler, HTTPServer
import httpx2, openai
from rig import CONTROL, Rig, main

RAW = "--raw" in sys.argv


class Relay(BaseHTTPRequestHandler):
    def log_message(self, *_): pass

    def do_POST(self):
        headers = {k: "identity" if CONTROL and k.lower() == "accept-encoding" else v for k, v in self.headers.items() if k.lower() != "host"}
        body = self.rfile.read(int(self.headers["Content-Length"]))
        with httpx2.stream("POST", f"http://{self.server.gateway}{self.path}", headers=headers, content=body, trust_env=False) as answer:
            self.send_response(answer.status_code)
            for name, value in answer.headers.items():
                if name == "content-type" or not (RAW or name in ("transfer-encoding", "connection")):
                    self.send_header(name, value)
            self.end_headers()
            for data in answer.iter_raw() if RAW else answer.iter_bytes():
                self.wfile.write(data)


def ask(rig):
    rig.boot()
    rig.run("load", rig.plan("a", 1, layers=2))
    text, _ = rig.answer()
    relay = HTTPServer(("127.0.0.1", 0), Relay)
    relay.gateway = rig.addresses["gw1"]
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    client = openai.OpenAI(base_url=f"http://127.0.0.1:{relay.server_port}/v1", api_key="none", max_retries=0)
    try:
        got = "".join(each.choices[0].text for each in client.completions.create(model="m", prompt="Hello", max_tokens=8, temperature=0, stream=True))
        return "right" if got == text else f"wrong: {got!r}"
    except Exception as error:
        return repr(error.__cause__ or error)[:120]


def scenario(rig):
    older = Rig(os.environ["RINGSERVE_OLD"])
    rig.cleanups.append(older.close)
    old, new = ask(older), ask(rig)
    assert old == "right", old
    return new != old, f"0.14.0: {old}; now: {new}"


main(scenario)
