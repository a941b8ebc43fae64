"""Releases of a small model, and the plans and commands that read them."""

import json
import os
import shutil
import subprocess

import pytest
from safetensors.numpy import load_file, save_file

from ringserve.backends.folder import INDEX
from ringserve.backends.pieces import MANIFEST
from ringserve.proof.local import RINGSERVE
from ringserve.proof.plans import ring, write_plan
from ringserve.weights.pinning import make_manifest
from tests.backends.models import tiny_model
from tests.weights.sources import Web

LONG_AGO = 1_000_000_000
HEAD_SHARD = "model-head.safetensors"


@pytest.fixture
def web(tmp_path):
    with Web(tmp_path) as web:
        yield web


@pytest.fixture
def plan(tmp_path):
    def write(model, tables=""):
        path = write_plan(tmp_path / "p.toml", "m", model, [ring("r", "a", 3)], {}).path
        path.write_text(f"{path.read_text()}\n{tables}")
        return path

    return write


def release(folder, seed=0, **config):
    """With fixed times, as a reproducible build leaves them."""
    for path in tiny_model(folder, seed=seed, shards=3, **config).iterdir():
        os.utime(path, (LONG_AGO, LONG_AGO))
    return folder


def tied_release(folder, seed=0):
    """Its last shard has only a copy of the embedding, so no node needs that shard."""
    release(folder, seed, tie_word_embeddings=True)
    embedding = load_file(folder / "model-0.safetensors")["model.embed_tokens.weight"]
    save_file({"lm_head.weight": embedding}, folder / HEAD_SHARD)
    index = json.loads((folder / INDEX).read_text())
    index["weight_map"]["lm_head.weight"] = HEAD_SHARD
    (folder / INDEX).write_text(json.dumps(index))
    return folder


def publish(folder, layers=3, **tables):
    path = write_plan(folder.with_suffix(".toml"), "m", folder, [ring("r", "a", layers)], tables)
    made = make_manifest(path.path)
    (folder / MANIFEST).write_text(made.encode())
    return made


def as_written_by(version, manifest):
    """The text that an earlier release gave for the same folder."""
    written = json.loads(manifest.encode())
    del written["pin"]["inventory"]["whole"]
    pinned = {"config.json", *dict(manifest.inventory.files)}
    traits = {
        name: each for name, each in written.pop("traits").items() if not each or name in pinned
    }
    return json.dumps(written | ({} if version == "0.8.0" else {"traits": traits}))


def upload(source, folder, *names):
    for name in names:
        shutil.copy(source / name, folder)


def command(*args):
    return subprocess.run([*RINGSERVE, *args], capture_output=True, text=True, check=False)


def tune(folder, pin, *, whole, at):
    """Zero one projection, or only its last number, and give its file that time."""
    piece = next(each for each in pin.inventory.pieces if "1.self_attn.q_proj.w" in each.tensor)
    size = piece.size if whole else 4
    with (path := folder / pin.inventory.path(piece)).open("r+b") as file:
        file.seek(piece.offset + piece.size - size)
        file.write(bytes(size))
    os.utime(path, (at, at))
