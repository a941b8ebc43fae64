"""Bits flip in each array that a stage can reach, whenever it is not computing.

The arrays are found by following references, so one that is added later is tried too.
"""

import ctypes
import gc
import sys
import types
from contextlib import contextmanager
from functools import partial
from itertools import count
from random import Random

import numpy as np
import pytest

from ringserve.backends.answer import Options
from ringserve.backends.attachments import attachment
from ringserve.backends.checked import Texts
from ringserve.backends.features import Sampling
from ringserve.backends.interface import DamagedError
from ringserve.backends.reference import sequence_table
from ringserve.host.stage.work import StepError
from ringserve.rows import HAS_SAMPLER, SAMPLE
from tests.agent import pausing
from tests.agent.pausing import Stage

model = pausing.model
STRIKES = [("between steps", 64), ("between layers", 64), ("in a pause", 64), ("in a pause", 0)]
"""When bits flip, and about how many bytes apart, since a step reads little of most arrays.
With 0 it is a single bit."""
FOREIGN = (type, types.ModuleType, types.FunctionType, types.CodeType, Stage)


def memories(stage):
    """The bytes of every array, and of every table of texts, that the stage's core refers to."""
    modules = (each for name, each in sorted(sys.modules.items()) if "ringserve.backends" in name)
    values = (value for module in modules for value in vars(module).values())
    todo = [each for each in values if isinstance(each, np.ndarray | Texts)] + [stage.core]
    seen = {}
    while todo:
        each = todo.pop()
        if id(each) in seen or isinstance(each, FOREIGN):
            continue
        seen[id(each)] = each
        if isinstance(each, np.ndarray | bytearray) and (array := np.asarray(each)).nbytes:
            if array.flags.c_contiguous:
                yield [_bytes_of(array)]
        elif isinstance(each, Texts):
            # Python shares its texts of one byte with all else in the process.
            texts = [text for text in each._texts if len(text) > 1]
            yield [_bytes_of(np.frombuffer(text, np.uint8)) for text in texts]
        if isinstance(each, types.GeneratorType) and each.gi_frame:
            todo += each.gi_frame.f_locals.values()
        if not type(each).__module__.startswith(("concurrent", "threading", "torch")):
            todo += gc.get_referents(each)


def _bytes_of(array):
    """A view that can be written even if the array cannot, and that keeps the array alive."""
    view = (ctypes.c_uint8 * array.nbytes).from_address(array.ctypes.data)
    view.owner = array
    return np.frombuffer(view, np.uint8)


@contextmanager
def flips(apart):
    flipped = []

    def flip(parts):
        random = Random(sum(map(len, parts)))  # So other tests' imports change no draw.
        for part in parts if apart else random.sample(parts, min(1, len(parts))):
            count = min(len(part) // apart + 1, 100_000) if apart else 1
            draw = np.random.default_rng(random.getrandbits(32))
            at = np.unique(draw.integers(len(part), size=count))
            part[at] ^= (bits := 1 << draw.integers(8, size=len(at), dtype=np.uint8))
            flipped.append((part, at, bits))

    try:
        yield flip
    finally:
        for (
            part,
            at,
            bits,
        ) in flipped:  # Modules' memory serves later tests too.
            part[at] ^= bits


def play(stage, moment, strike):
    """Run a sampled stream beside a prompt that pauses, and return all that leaves the stage."""

    def at(now):
        return strike() if now == moment and not next(strikes) else None

    def decode(position):
        return stage.decode(position, table=stream[position : position + 1])

    strikes, stream, attached = count(), sequence_table(range(40), Options(1), [2, 3, 4]), b""
    stream["session"], stream["seat"], stream["temperature"], stream["top_p"] = 2, 1, 1, 1
    stream["flags"][19:] = SAMPLE
    if stage.features:
        sampling = Sampling(logprobs=5, repetition_penalty=2, logit_bias={7: 3.0})
        attached = attachment(2, 1, stage.features.sampler(sampling, 20, 0))
        stream["flags"][19:] |= HAS_SAMPLER
    stage.pool.write_table(stage.third, 20, stream[:20].tobytes() + attached)
    said = [stage.run(batches=[(stage.third, 20, len(attached))], flag=0).tokens]
    at("between steps")
    stage.after_layer = lambda: at("between layers")
    done = stage.run(stop=2)
    at("in a pause")
    positions = count(20)
    done = stage.finish(done, lambda: said.append(decode(next(positions))))
    if not all(stage.pool.is_sound(*batch) for batch in stage.prefill.batches):
        raise DamagedError("the next stage would refuse these rows")
    return said, done.tokens, stage.results[0], decode(next(positions))


@pytest.mark.slow
@pytest.mark.parametrize(("moment", "apart"), STRIKES)
def test_a_flipped_bit_anywhere_in_a_stage_stops_it_or_changes_nothing(model, moment, apart):
    # With more threads, a helper that wakes late would still be reading when the bits flip.
    made = partial(Stage, *model, {"threads": 1} if model[1] == "llama" else {})
    found, noticed = [], 0
    right = play(stage := made(), moment, lambda: found.extend(memories(stage)))
    for index in range(len(found)):
        stage = made()

        def strike(stage=stage, index=index):
            flip(list(memories(stage))[index])

        with flips(apart) as flip:
            try:
                assert play(stage, moment, strike) == right, f"array {index} went unchecked"
            except (DamagedError, StepError, IndexError):
                noticed += 1
    assert noticed >= 3
