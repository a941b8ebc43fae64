"""The stand-in, from the manual's definition. Its inner loop is C, to check a full-size run."""

import ctypes
import functools
import hashlib
import re
import subprocess
import tempfile
import zlib

import numpy as np
import xxhash

SYLLABLES = [c + v for c in "bdfghjklmnprstvz" for v in "aeio"]
SOURCE = """
typedef unsigned u;
void run(u *w, int layers, u *memory, u *ids, int count, u position, u *restrict x) {
    for (int t = 0; t < count; t++) {
        u mask = ids[t];
        for (int i = 0; i < 4096; i++) x[i] = w[i] + position + t;
        for (int l = 0; l < layers; l++) {
            u sum = 0, *own = w + 4096 * (l + 1);
            for (int i = 0; i < 4096; i++) sum += x[i] = (x[i] ^ mask) * own[i];
            memory[l] += sum;
            mask = memory[l] ^ memory[l] >> 16;
        }
        for (int i = 0; i < 4096; i++) x[i] ^= mask;
    }
}
"""


def tensor(seed, name):
    data = hashlib.shake_256(f"stand-in/{seed}/{name}".encode()).digest(16384)
    return np.frombuffer(data, "<u4") | np.uint32(1)


def ids_of(text):
    return [zlib.crc32(piece.encode()) for piece in re.findall(r"\s?\S{1,16}|\s", text)]


def prompt_of(body):
    ids = []
    for message in [*body["messages"], {"role": "assistant", "content": ""}]:
        ids += [zlib.crc32(b"\xff" + message["role"].encode()), *ids_of(message["content"])]
    return ids


@functools.cache
def compiled():
    with tempfile.TemporaryDirectory() as folder:
        command = f"cc -O3 -march=native -shared -fPIC -xc - -o {folder}/run.so"
        subprocess.run(command.split(), input=SOURCE, text=True, check=True)
        return ctypes.CDLL(f"{folder}/run.so").run


@functools.cache
def weights(seed, layers):
    return np.stack([tensor(seed, "embed"), *(tensor(seed, f"layers.{n}") for n in range(layers))])


def choice(tensors, ids, seed, body):
    memory, row = np.zeros(len(tensors) - 1, "u4"), np.zeros(4096, "u4")
    text, position, count = "", 0, 0
    for count in range(1, body["max_tokens"] + 1):
        given = np.array(ids, "u4").ctypes
        compiled()(
            tensors.ctypes, len(memory), memory.ctypes, given, len(ids), position, row.ctypes
        )
        d = xxhash.xxh3_64_intdigest(row.data, seed)
        token = " " + "".join(SYLLABLES[d >> shift & 63] for shift in (0, 6, 12))
        text, position, ids = text + token, position + len(ids), ids_of(token)
        if stops := [text.index(stop) for stop in body["stop"] if stop in text]:
            return text[: min(stops)], "stop", count
        if not d >> 32 & 255 and not body["ignore_eos"]:
            return text, "stop", count
    return text, "length", count


def plain(body):
    """A body of any API, in the same few words."""
    messages = [{"role": "system", "content": body.get("system")}] * ("system" in body)
    messages += body.get("messages") or body.get("input") or []
    prompt = body.get("prompt", [None])
    return body | {
        "messages": messages,
        "prompts": prompt if isinstance(prompt, list) else [prompt],
        "max_tokens": body.get("max_tokens", body.get("max_output_tokens")),
        "stop": body.get("stop") or body.get("stop_sequences") or [],
    }


def answer(seed, layers, body):
    body, texts, finishes, used = plain(body), {}, {}, [0, 0]
    for prompt in body["prompts"]:
        ids = ids_of(prompt) if prompt else prompt_of(body)
        used[0] += len(ids)
        for n in range(body.get("n", 1)):
            text, finish, count = choice(weights(seed, layers), ids, body["seed"] + n, body)
            finishes[index := str(len(texts))] = [finish]
            texts[index] = prompt + text if body.get("echo") else text
            used[1] += count
    return {"texts": texts, "finishes": finishes, "scores": {i: [] for i in texts}, "usage": [used]}
