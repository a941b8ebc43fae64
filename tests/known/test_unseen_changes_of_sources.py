"""A model is pinned as one whole release, the one that its source has now."""

import os
from collections import ChainMap, Counter

import pytest
from msgspec.structs import replace

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.pieces import MANIFEST
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.plan.file import make_manifest, read_plan
from ringserve.protocol.plan.values import PlanError
from tests.backends.models import tiny_model
from tests.known.marks import given, known
from tests.weights.conftest import no_cloud  # noqa: F401
from tests.weights.sources import Web

TEMPLATE = "chat_template.jinja"


def release(folder, seed):
    """With fixed times, as a reproducible build leaves them."""
    for path in tiny_model(folder, seed=seed, shards=3).iterdir():
        os.utime(path, (10**9, 10**9))
    return folder


@pytest.fixture
def web(tmp_path):
    with Web(release(tmp_path / "v1", 1)) as web:
        yield web


@pytest.fixture
def plan(tmp_path):
    return lambda model: write_plan(tmp_path / "p.toml", "m", model, [ring("r", "a", 3)], {}).path


def pin_unless_refused(path):
    try:
        return read_plan(path)[1].bare
    except PlanError:
        return None


@known("mirrors are told apart only by their ETags and times")
def test_mirrors_with_equal_etags_and_times_give_no_mixed_model(tmp_path, web, plan):
    releases, reads = (web.folder, release(tmp_path / "v2", 2)), Counter()

    class Mirrors:
        def __truediv__(self, name):
            """Each file's first two reads happen to reach one mirror."""
            return releases["model-0" in name if reads[name] < 2 else reads[name] % 2] / name

    def count(request):
        is_a_look = request.command == "HEAD" or request.headers["Range"] == "bytes=0-0"
        reads[request.path.lstrip("/")] += not is_a_look
        return True

    web.folder, web.admits = Mirrors(), count
    whole = [read_plan(plan(folder))[1].bare for folder in releases]
    assert pin_unless_refused(plan(web.url)) in [None, *whole]


@known("a bucket that may not be listed also answers 403 for a file that it lacks")
def test_a_manifest_is_stale_once_a_file_is_added_that_may_not_be_read(web, plan):
    (web.folder / TEMPLATE).unlink(missing_ok=True)
    (web.folder / MANIFEST).write_text(make_manifest(plan(web.folder)).encode())
    given(pin_unless_refused(plan(web.url)))
    (web.folder / TEMPLATE).write_text("{{ messages }}")
    web.admits, web.refusal = lambda request: TEMPLATE not in request.path, 403
    assert not pin_unless_refused(plan(web.url))


@known("it cannot tell that file from a newer release")
def test_a_fresh_manifest_of_0_8_0_passes_beside_an_unused_file_of_weights(web, plan):
    safetensors = pytest.importorskip("safetensors.numpy")
    shards = map(safetensors.load_file, web.folder.glob("model-*.safetensors"))
    safetensors.save_file(dict(ChainMap(*shards)), web.folder / WEIGHTS)
    manifest = make_manifest(plan(web.folder))
    (web.folder / MANIFEST).write_text(manifest.encode())
    given(pin_unless_refused(plan(web.url)))
    (web.folder / MANIFEST).write_text(replace(manifest, traits={}).encode())
    assert pin_unless_refused(plan(web.url))
