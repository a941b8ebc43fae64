"""The stand-in model of docs/stand-in.md, written apart from the product to check its answers."""

import ctypes
import functools
import hashlib
import re
import subprocess
import tempfile
import zlib
from pathlib import Path

import numpy as np
import xxhash

PIECE = re.compile(r"\s?\S{1,16}|\s")
SYLLABLES = [c + v for c in "bdfghjklmnprstvz" for v in "aeio"]
KERNEL = """
#include <stdint.h>
void rows(const uint32_t *restrict w, int layers, const uint32_t *ids, int count, uint32_t position,
          uint32_t *restrict memory, uint32_t *restrict x) {
    for (int t = 0; t < count; t++) {
        for (int i = 0; i < 4096; i++) x[i] = (w[i] + position + t) ^ ids[t];
        uint32_t mask = 0;
        for (int l = 0; l < layers; l++) {
            const uint32_t *layer = w + 4096L * (l + 1);
            uint32_t sum = memory[l];
            for (int i = 0; i < 4096; i++) sum += x[i] = (x[i] ^ mask) * layer[i];
            memory[l] = sum;
            mask = sum ^ (sum >> 16);
        }
        for (int i = 0; i < 4096; i++) x[i] ^= mask;
    }
}
"""


@functools.cache
def kernel() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        library = Path(folder) / "oracle.so"
        flags = ["-O3", "-march=native", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
        subprocess.run(["cc", *flags], input=KERNEL.encode(), check=True)
        return ctypes.CDLL(str(library))


@functools.cache
def weights(seed: int, layers: int) -> np.ndarray:
    names = ["embed", *(f"layers.{layer}" for layer in range(layers))]
    raw = b"".join(hashlib.shake_256(f"stand-in/{seed}/{n}".encode()).digest(16384) for n in names)
    return np.frombuffer(raw, "<u4") | np.uint32(1)


def text_ids(text: str) -> list[int]:
    return [zlib.crc32(piece.encode()) for piece in PIECE.findall(text)]


def chat_ids(messages: list[dict]) -> list[int]:
    ids: list[int] = []
    for message in [*messages, {"role": "assistant", "content": ""}]:
        ids += [zlib.crc32(b"\xff" + message["role"].encode()), *text_ids(message["content"])]
    return ids


def answer(
    weights_seed: int,
    layers: int,
    ids: list[int],
    max_tokens: int,
    seed: int = 0,
    ignore_eos: bool = True,
) -> tuple[str, str]:
    """Return the right text and finish reason."""
    tensors, memory, row = (
        weights(weights_seed, layers),
        np.zeros(layers, "<u4"),
        np.empty(4096, "<u4"),
    )
    position, words = 0, []
    while len(words) < max_tokens:
        fed = np.array(ids, "<u4")
        kernel().rows(
            tensors.ctypes, layers, fed.ctypes, len(ids), position, memory.ctypes, row.ctypes
        )
        position += len(ids)
        digest = xxhash.xxh3_64_intdigest(row, seed % 2**64)
        words.append(" " + "".join(SYLLABLES[digest >> shift & 63] for shift in (0, 6, 12)))
        if not ignore_eos and digest >> 32 & 255 == 0:
            return "".join(words), "stop"
        ids = text_ids(words[-1])
    return "".join(words), "length"
