"""A model is pinned as one whole release, the one that its source has now."""

import os

import pytest
from huggingface_hub import constants, hf_hub_download, model_info

from ringserve.backends.pieces import MANIFEST
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.pinning import make_manifest, read_plan
from tests.backends import mock_hub
from tests.backends.models import tiny_model
from tests.known.marks import given, known
from tests.weights.conftest import no_cloud  # noqa: F401
from tests.weights.sources import ACCESS_KEY, SECRET_KEY, Web, by_content, rot

TEMPLATE = "chat_template.jinja"
hub = mock_hub.hub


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


@known("a mirror that no request reaches cannot be known of")
def test_mirrors_that_each_get_all_requests_for_some_files_give_no_mixed_model(tmp_path, web, plan):
    releases = web.folder, release(tmp_path / "v2", 2)

    class Mirrors:
        def __truediv__(self, name):
            """As behind a balancer that hashes the path."""
            return releases["model-0" in name] / name

    web.folder = Mirrors()
    whole = [read_plan(plan(folder))[1].bare for folder in releases]
    assert pin_unless_refused(plan(web.url)) in [None, *whole]


@known("such a source answers alike whether or not it has the file")
def test_a_forbidden_new_file_is_noticed_where_missing_files_are_forbidden_too(web, plan):
    (web.folder / TEMPLATE).unlink(missing_ok=True)
    (web.folder / MANIFEST).write_text(make_manifest(plan(web.folder)).encode())
    readable = {f"/{each.name}" for each in web.folder.iterdir()}
    web.admits, web.refusal = lambda request: request.path in readable, 403
    given(pin_unless_refused(plan(web.url)))
    (web.folder / TEMPLATE).write_text("{{ messages }}")
    assert not pin_unless_refused(plan(web.url))


@known("the missing file that it is compared with has a like name, and is forbidden too")
def test_a_new_file_is_noticed_where_every_name_like_it_is_forbidden(web, plan):
    (web.folder / TEMPLATE).unlink(missing_ok=True)
    (web.folder / MANIFEST).write_text(make_manifest(plan(web.folder)).encode())
    given(pin_unless_refused(plan(web.url)))
    (web.folder / TEMPLATE).write_text("{{ messages }}")
    web.admits, web.refusal = lambda request: TEMPLATE not in request.path, 403
    assert not pin_unless_refused(plan(web.url))


@known("offline, nothing says which files the commit has")
def test_offline_a_model_that_only_another_tool_fetched_in_part_is_refused(
    tmp_path, hub, plan, monkeypatch
):
    hub.folder = release(tmp_path / "v1", 1)
    (hub.folder / TEMPLATE).write_text("{{ messages }}")
    commit = model_info("team/tuned").sha
    for name in {each.name for each in hub.folder.iterdir()} - {TEMPLATE}:
        hf_hub_download("team/tuned", name, revision=commit)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert not pin_unless_refused(plan(f"team/tuned@{commit}"))


@known("bytes that differ from their ETag in both reads look like an encrypted object's")
def test_damage_that_is_the_same_in_both_reads_is_not_pinned(tmp_path, web, plan, monkeypatch):
    whole = read_plan(plan(web.folder))[1].bare
    web.etag = {path: by_content(path) for path in web.folder.iterdir()}.get
    rot(shard := web.folder / "model-0.safetensors")  # As in a caching proxy before the bucket.
    os.utime(shard, (10**9, 10**9))
    web.folder = tmp_path
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    pin = pin_unless_refused(plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1"))
    given(web.sent > shard.stat().st_size)
    assert pin in [None, whole]
