"""Work on a gateway's other threads leaves its streams running.

The measure is the worker's own processor time while no other thread ran. A busy machine can only
add to that, so it cannot make these tests pass.
"""

import gc
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from ringserve.backends.registry import backend_named
from ringserve.gateway.api.request import parse
from tests.backends.models import tiny_model
from tests.known.marks import known

MOST_S = 0.01


def longest_hold_s(work):
    with ThreadPoolExecutor(1) as thread:
        worker = time.pthread_getcpuclockid(thread.submit(threading.get_ident).result())
        readings, job = [time.clock_gettime(worker)], thread.submit(work)
        while not job.done():
            time.sleep(0.001)
            readings.append(time.clock_gettime(worker))
        job.result()
        readings.append(time.clock_gettime(worker))
    return max(after - before for before, after in pairwise(readings))


@known("the JSON decoder holds the interpreter's lock")
def test_a_body_with_very_many_values_pauses_no_stream():
    body = json.dumps({"prompt": "Hi", "metadata": {f"{n:x}": 0 for n in range(250_000)}}).encode()
    assert longest_hold_s(lambda: parse(body, chat=False)) < MOST_S


@known("the library holds the interpreter's lock while it builds a tokenizer")
def test_loading_a_large_tokenizer_pauses_no_stream(tmp_path):
    folder = tiny_model(tmp_path, vocab_size=150_000)
    written = json.loads((path := folder / "tokenizer.json").read_text())
    vocabulary = written["model"]["vocab"]
    vocabulary |= {each["content"]: each["id"] for each in written["added_tokens"]}
    vocabulary |= {f"word{n}": n for n in range(len(vocabulary), 150_000)}
    path.write_text(json.dumps(written))
    backend = backend_named("llama")
    pin = backend.pin(folder, {})
    gc.collect()  # Or the tokenizer that pinning built would be shared.
    assert longest_hold_s(lambda: backend.tokenizer(folder, pin)) < MOST_S
