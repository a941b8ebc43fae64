#!/usr/bin/env python3
"""A keyed flex stream has its 200 and no token, and the loader is paused as its turn comes. The transport must get its answer.

Run with a Python that has openai and ringserve.
"""
import signal
import threading

import books
import openai
from rig import main

from ringserve.client.transport import Transport


def scenario(rig):
    rig.boot(gateways=("gw1", "gw2"))
    rig.run("load", books.plan(rig, "m", {"m": ("h1", "h2")}, 1, "batch_ms = 20", "sessions = 1\nqueue_s = 3"))
    rig.answer("gw1"), rig.answer("gw2")
    busy = books.send(rig.addresses["gw1"], {"prompt": "a", "max_tokens": 3000, "ignore_eos": True, "stream": True, "service_tier": "flex"})
    busy.getresponse()
    http = openai.DefaultHttpxClient(transport=Transport([f"http://{rig.addresses[g]}" for g in ("gw1", "gw2")]))
    client = openai.OpenAI(base_url="http://any/v1", api_key="none", max_retries=0, http_client=http)
    stream = client.completions.create(model="m", prompt="Hi", max_tokens=5, stream=True, extra_headers={"Idempotency-Key": "k"},
                                       extra_body={"ignore_eos": True, "service_tier": "flex"})
    loader = rig.processes["loader"]
    loader.send_signal(signal.SIGSTOP)
    threading.Timer(8, loader.send_signal, [signal.SIGCONT]).start()
    busy.close()
    try:
        chunks = list(stream)
    except openai.APIError as error:
        return True, repr(error)
    return not chunks[-1].choices[0].finish_reason, f"{len(chunks)} chunks"


main(scenario)
