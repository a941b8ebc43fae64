"""A stage whose prefill step can pause, on each back end and engine."""

import math
import time
import types
from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.backends.attachments import attachment
from ringserve.backends.features import Sampling
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_named
from ringserve.backends.stand_in.weights import write_model
from ringserve.host.agent.pool import Pool
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.messages import (
    Run,
)
from ringserve.protocol.ring import Lane
from ringserve.rows import HAS_SAMPLER, SAMPLE
from tests.safeguards.rig import RING

PROMPT_BLOCKS = list(range(10, 29))


class Stage:
    """A whole model's step loop, with this as its I/O. A prompt of 300 rows has two batches."""

    now = staticmethod(time.monotonic)
    cancel_announcement = staticmethod(lambda: True)

    def __init__(self, folder, backend, settings=None, wrap=lambda layers: layers):
        backend = backend_named(backend)
        pin = backend.pin(folder, {})
        what = folder, pin, range(pin.layers)
        layout, self.pool = backend.layout(*what), Pool(pin.row_bytes)
        packed = memoryview(bytearray().join(weights.pack(layout, backend.read_weights(*what))))
        self.blocks = Blocks(memoryview(bytearray(cache_bytes(layout, 32))), layout, 32)
        memory = {"weights": weights.unpack(packed)[1], "cache": self.blocks.planes}
        opened = backend.open_slice(*what, **memory, blocks=32, device="", settings=settings or {})
        self.layers, self.attachment = wrap(opened), self.pool.arena.attachment
        self.core = StageCore(RING, self.layers, weights.checker(packed), self.blocks, self)
        self.recorded, self.said, self.said_later, self.flags, self.lease = [], [], [], [], np.inf
        self.say, self.say_later = self.said.append, self.said_later.append
        self.set_flag, self.announced = self.flags.append, []
        self.orders, self.layers_run, self.after_layer = deque(), 0, lambda: None
        self.stops = True
        """Whether another generation wants the device after each layer."""
        self._loop = self.core.serve().__await__()
        next(self._loop)
        self.said.clear()
        self.record = lambda table: self.recorded.extend(table["position"].tolist())
        self.features = features = backend.tokenizer(folder, pin).features
        sampler = features.sampler(Sampling(top_k=3, logprobs=2), 300, 0) if features else b""
        options = Options(1, seed=5, temperature=1, sampler=sampler, logprobs=bool(sampler))
        prompt = sequence_table(np.arange(300) % 200, options, PROMPT_BLOCKS)
        prompt["session"], prompt["flags"][-1] = 1, SAMPLE | HAS_SAMPLER * bool(sampler)
        attached = attachment(1, 0, sampler) if sampler else b""
        self.first, self.second, self.third = (self.pool.take(200, Lane.PREFILL) for _ in "123")
        self.pool.write_table(self.first, 200, prompt[:200].tobytes())
        self.pool.write_table(self.second, 100, prompt[200:].tobytes() + attached)
        batches = [(self.first, 200, 0), (self.second, 100, len(attached))]
        self.prefill = Run(RING, 1, batches, 1, flag=1, notice_s=9, is_first=True)
        self.stream = sequence_table(range(40), Options(1), [2, 3, 4])
        self.stream["session"], self.stream["seat"], self.stream["flags"] = 2, 1, SAMPLE

    def lease_until(self):
        return self.lease

    def batch(self, buffer, rows):
        return self.pool.arena.table(buffer, rows), self.pool.arena.rows(buffer, rows)

    def announce(self, flag, at, lead_s):
        self.announced.append(at - self.now())

    def has_order(self):
        return bool(self.orders)

    @types.coroutine
    def next_step(self):
        while not self.orders:
            yield
        return self.orders.popleft()

    def stop_at(self, flag):
        return 0 if self.stops and self.layers_run else math.inf

    async def wait_for_device(self, started, rows, slowdown):
        self.layers.wait(started, rows, slowdown)
        if rows == 300:
            self.layers_run += 1
            self.after_layer()

    async def hold_blocks(self, count):
        pass

    async def sleep(self):
        self.lease = np.inf

    def run(self, **changes):
        self.layers_run = 0
        self.orders.append(replace(self.prefill, **changes))
        next(self._loop)
        return self.said[-1]

    def decode_step(self, position, table=None, **fields):
        table = self.stream[position : position + 1] if table is None else table
        self.pool.write_table(self.third, 1, table.tobytes())
        return {"batches": [(self.third, 1, 0)], "flag": 0} | fields

    def decode(self, position, epoch=1, table=None):
        return self.run(**self.decode_step(position, table, epoch=epoch)).tokens

    def decode_after_a_layer(self, **fields):
        def order():
            self.after_layer = lambda: None
            self.orders.append(replace(self.prefill, **self.decode_step(0, **fields)))

        self.stops, self.after_layer = False, order

    def finish(self, done, between=lambda: None):
        while done.paused:
            between()
            done = self.run(stop=2, resumes=True)
        return done

    @property
    def results(self):
        rows = [self.batch(buffer, count)[1].tobytes() for buffer, count, _ in self.prefill.batches]
        return rows, self.blocks.save(PROMPT_BLOCKS)


@pytest.fixture(params=["stand-in", pytest.param("native", marks=pytest.mark.native), "torch"])
def model(request, tmp_path, monkeypatch):
    if request.param == "stand-in":
        write_model(tmp_path, 4, seed=1)
        return tmp_path, "stand-in"
    pytest.importorskip("tokenizers" if request.param == "native" else "torch")
    monkeypatch.setenv("RINGSERVE_LLAMA_ENGINE", request.param)
    pytest.importorskip("tests.backends.models").tiny_model(tmp_path)
    return tmp_path, "llama"
