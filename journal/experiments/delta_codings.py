"""Sizes of three codings of a delta. Give it SmolLM2-135M's model.safetensors."""

import sys
import time

import ml_dtypes  # noqa: F401
import numpy as np
import pyzstd
from safetensors.numpy import load_file


def xor(old, new):
    return pyzstd.compress((old ^ new).tobytes())


def gaps(old, new):
    changed = np.flatnonzero(old != new)
    columns = np.diff(changed, prepend=0).astype("u4"), (old ^ new)[changed]
    planes = (each.view("u1").reshape(-1, each.itemsize).T.tobytes() for each in columns)
    return pyzstd.compress(b"".join(planes))


def patch_from(old, new):
    options = {pyzstd.CParameter.windowLog: 27, pyzstd.CParameter.enableLongDistanceMatching: 1}
    base = pyzstd.ZstdDict(old.tobytes(), is_raw=True).as_prefix
    return pyzstd.compress(new.tobytes(), options, base)


tensors = load_file(sys.argv[1])
layers = [tensors[name].view("u2").ravel() for name in sorted(tensors) if "layers.1" in name]
old, random = np.concatenate(layers)[: 16 << 20], np.random.default_rng(0)
for share, kind in (0.01, "small"), (0.01, "random"), (0.001, "small"), (0.1, "small"):
    at, new = random.random(len(old)) < share, old.copy()
    if kind == "random":
        new[at] = random.integers(1 << 16, size=at.sum())
    else:
        new[at] += random.choice([1, 2, 65535, 65534], at.sum()).astype("u2")
    for coding in xor, gaps, patch_from:
        began = time.process_time()
        ratio = len(coding(old, new)) / old.nbytes
        speed = old.nbytes / 1e6 / (time.process_time() - began)
        print(f"{share:.1%} {kind} {coding.__name__}: {ratio:.2%}, {speed:.0f} MB/s")
