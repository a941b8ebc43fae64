"""Pinning a model that is behind a URL, and what a manifest may say."""

import base64
import json
import os
from dataclasses import replace

import msgspec
import pytest
from huggingface_hub import constants
from obstore.store import S3Store

from ringserve.backends.interface import ModelError
from ringserve.backends.pieces import MANIFEST
from ringserve.backends.stand_in import write_model
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.pinning import make_manifest, private_url, read_plan
from ringserve.weights.remote import Source
from tests.certificates import certificate
from tests.faults.scenario import completion
from tests.weights.releases import publish
from tests.weights.sources import SECRET_KEY, Web, by_content, s3_server, streamed

SIZE = 8_000_000
SECRET = "hunter2hunter2"


@pytest.fixture
def model(tmp_path):
    write_model(tmp_path / "www" / "v7", 4, 7, layer_mb=2)
    publish(tmp_path / "www" / "v7", 4)
    return tmp_path / "www" / "v7"


@pytest.fixture
def web(model):
    with Web(model.parent) as web:
        yield web


@pytest.fixture
def plan(tmp_path):
    return lambda model: write_plan(tmp_path / "p.toml", "m", model, [ring("r", "a b", 4)], {}).path


def test_padding_is_pinned_and_goes_to_its_layer_alone(model, plan, tmp_path):
    _, pin = read_plan(plan(model))
    write_model(tmp_path / "plain", 4, 7)
    assert read_plan(plan(tmp_path / "plain"))[1].digests.items() < pin.digests.items()
    assert len(set(pin.digests.values())) == 9
    assert {each.tensor for each in pin.inventory.needed([2])} == {"", "layers.2", "padding.2"}
    assert pin.inventory.needed([]) == []


@pytest.mark.parametrize("later_s", [0, 5])
def test_a_published_manifest_saves_the_download_unless_it_is_stale(model, web, plan, later_s):
    web.etag = by_content
    assert read_plan(plan(f"{web.url}/v7/"))[1].bare == read_plan(plan(model))[1].bare
    assert web.sent < SIZE / 100
    was = (weights := model / "model.safetensors").stat()
    write_model(model, 4, 8, layer_mb=2)
    os.utime(weights, ns=(was.st_atime_ns, was.st_mtime_ns + later_s * 10**9))
    with pytest.raises(PlanError, match=r"model\.safetensors has changed since"):
        read_plan(plan(f"{web.url}/v7"))


def test_a_published_manifest_sends_nodes_nowhere_else(model, web, plan, tmp_path):
    manifest = json.loads(make_manifest(plan(model)).encode())
    manifest["pin"]["inventory"] |= {"copy": str(tmp_path), "hub": f"{web.url}/other"}
    (model / MANIFEST).write_text(json.dumps(manifest))
    inventory = read_plan(plan(f"{web.url}/v7"))[1].inventory
    assert (inventory.copy, inventory.hub) == ("", "")


@pytest.mark.parametrize("name", ["../x", "/tmp/x", "a/../../x", "", "a\0b"])
@pytest.mark.parametrize("field", ["files", "whole", "traits"])
def test_a_manifest_names_no_file_outside_its_folder(model, plan, tmp_path, field, name):
    manifest = json.loads(make_manifest(plan(model)).encode())
    if field == "traits":
        manifest["traits"][name] = {"etags": ["0"]}
    else:
        manifest["pin"]["inventory"][field][0][0] = name
    (tmp_path / "m.json").write_text(json.dumps(manifest))
    with pytest.raises(PlanError, match="not within the model's folder"):
        read_plan(plan(model), tmp_path / "m.json")


@pytest.mark.parametrize("form", ["me:{0}@{1}/v7", "{1}/v7?token={0}", "netrc"])
def test_credentials_are_used_and_never_shown(web, plan, tmp_path, form):
    address = web.url.removeprefix("http://")
    if form == "netrc":
        (tmp_path / "netrc").write_text(f"machine 127.0.0.1 login me password {SECRET}")
    path = plan("http://" + form.replace("netrc", "{1}/v7").format(SECRET, address))
    basic = base64.b64encode(f"me:{SECRET}".encode()).decode()
    web.admits = lambda asked: SECRET in asked.path or basic in str(asked.headers)
    assert SECRET not in msgspec.json.encode(read_plan(path)).decode()
    assert (SECRET in private_url(path)) == (form != "netrc")
    web.admits = lambda asked: False
    with pytest.raises(PlanError, match="401") as refused:
        read_plan(path)
    assert SECRET not in str(refused.value) and basic not in str(refused.value)


@pytest.mark.parametrize(
    ("url", "complaint"),
    [
        (f"https://me:12/{SECRET}@127.0.0.1/v7", "malformed"),
        (f"https://me:{SECRET}#@127.0.0.1/v7", "malformed"),
        *((f"{start}me:{SECRET}@127.0.0.1/v7", "malformed") for start in ("", "https:/", "s3//")),
        (f"ftp://me:{SECRET}@127.0.0.1/v7", "starts with https://"),
        pytest.param(f"https://127.0.0.1/v7?token={SECRET * 300}", "1 to 4000", id="too long"),
    ],
)
def test_a_bad_url_is_refused_without_its_password(plan, url, complaint):
    with pytest.raises(PlanError, match=complaint) as refused:
        read_plan(plan(url))
    assert SECRET not in str(refused.value).partition("p.toml")[2]


@pytest.mark.parametrize("scheme", ["s3", "gs"])
def test_a_bucket_needs_credentials_to_be_named(scheme):
    with pytest.raises(ModelError, match=r"no credentials.*RINGSERVE_MACHINE_ROLE"):
        Source(f"{scheme}://bucket/v7")  # This sends nothing, whether or not it is refused.


def test_a_missing_model_is_named(web, plan):
    with pytest.raises(PlanError, match=r"there is no http://.*/v8/ringserve-manifest\.json"):
        read_plan(plan(f"{web.url}/v8"))


def test_https_checks_the_certificate(model, plan, tmp_path, monkeypatch):
    made, files = certificate(), (tmp_path / "chain.pem", tmp_path / "key.pem")
    files[0].write_text(made.chain)
    files[1].write_text(made.key)
    with Web(model.parent, files) as web:
        with pytest.raises(PlanError, match=r"(?i)certificate"):
            read_plan(plan(f"{web.url}/v7"))
        monkeypatch.setenv("SSL_CERT_FILE", str(files[0]))
        assert read_plan(plan(f"{web.url}/v7"))[1].bare == read_plan(plan(model))[1].bare


def test_google_and_the_hub_are_asked_with_their_tokens(model, web, monkeypatch):
    """The server only plays them: both give a range of an object for a plain GET."""
    monkeypatch.setenv("GOOGLE_BASE_URL", web.url)
    monkeypatch.setattr(constants, "ENDPOINT", web.url)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", False)
    for name in "GCE_METADATA_HOST", "GCE_METADATA_ROOT", "GCE_METADATA_IP":
        monkeypatch.setenv(name, web.url.removeprefix("http://"))
    for name in "GOOGLE_BEARER_TOKEN", "HF_TOKEN":
        monkeypatch.setenv(name, SECRET)
    web.admits = lambda asked: asked.headers["Authorization"] == f"Bearer {SECRET}"
    wanted = (model / "model.safetensors").read_bytes()[5:5005]
    for url in "gs://v7", "hf://v7":
        assert streamed(url, "model.safetensors", 5, 5000) == wanted


@pytest.mark.slow
def test_a_real_bucket_serves_a_load(cluster, start, tmp_path, monkeypatch):
    model = tmp_path / "v7"
    write_model(model, 4, 7, layer_mb=2)
    east = ring("east", "h1 h2", 4)
    with s3_server(tmp_path / "s3", "models") as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        bucket = S3Store("models", prefix="v7", client_options={"allow_http": True})
        for file in model.iterdir():
            bucket.put(file.name, file)
        here, there = (cluster.plan(east, model=each) for each in (model, "s3://models/v7"))
        bucket.put(MANIFEST, make_manifest(here.path).encode().encode())
        run = start(replace(there, model=model))
        assert run.ask(completion()).outcome == "complete"
        run.judge()
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", f"{SECRET_KEY}-wrong")
        error = cluster.load(there, check=False).error
        assert "SignatureDoesNotMatch" in error and SECRET_KEY not in error
