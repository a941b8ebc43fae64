"""A gateway gets a file that no host needs for its stages."""

import shutil
from dataclasses import replace

import pytest

from ringserve.backends.pieces import MANIFEST
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.weights.pinning import make_manifest
from tests.backends.models import CALLING_TEMPLATES, tiny_model
from tests.weights.sources import Web


@pytest.mark.parametrize("query", ["", "?token=secret"], ids=["public", "signed"])
def test_a_new_template_loads_though_the_host_keeps_an_older_folder(cluster, tmp_path, query):
    one, model = ring("r", "h1", 3), tiny_model(tmp_path / "v2")
    shutil.copytree(model, tmp_path / "h1" / "v2")
    (model / "chat_template.jinja").write_text(CALLING_TEMPLATES["hermes"])
    (model / MANIFEST).write_text(make_manifest(cluster.plan(one, model=model).path).encode())
    cluster.up(cluster.plan(one, model=cluster.model(1, 3)))
    cluster.node("h1").argv += ["--model-root", str(tmp_path / "h1")]
    cluster.restart("h1")
    wait_for(lambda: cluster.all_joined() and not cluster.problems(), "the host to serve again")
    with Web(tmp_path) as web:
        plan = replace(cluster.plan(one, model=f"{web.url}/v2{query}"), model=model)
        assert cluster.load(plan).generation == 2
    assert any(tmp_path.glob("h1/ringserve-weights/**/chat_template.jinja"))
