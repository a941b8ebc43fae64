"""A stream that outlasts a test, read by its events' ids."""

import re
from contextlib import contextmanager

import httpx

from ringserve.proof.local import HANG_S

ENDLESS = {"prompt": "Hello", "max_tokens": 20_000, "ignore_eos": True, "stream": True}


@contextmanager
def event_ids(gateway, body=ENDLESS, **headers):
    url = f"{gateway}/v1/completions"
    with httpx.stream("POST", url, json=body, headers=headers, timeout=HANG_S) as response:
        assert response.is_success, response.read()
        found = (re.match("id: (.*)", line) for line in response.iter_lines())
        yield (each[1] for each in found if each)
