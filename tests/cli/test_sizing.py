"""`check` sizes a plan from config.json alone, and refuses a device that no host could use."""

import json
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

pytest.importorskip("ml_dtypes")

from ringserve.backends.interface import ModelError
from ringserve.backends.registry import backend_for
from ringserve.proof.plans import ring
from tests.backends.models import MIXTRAL, QWEN3_MOE_FP8, edit_json, tiny_model

MIXTRAL_8X22B = {
    "model_type": "mixtral",
    "num_hidden_layers": 56,
    "hidden_size": 6144,
    "intermediate_size": 16384,
    "num_attention_heads": 48,
    "num_key_value_heads": 8,
    "num_local_experts": 8,
    "num_experts_per_tok": 2,
    "max_position_embeddings": 65536,
    "router_jitter_noise": 0.0,
    "sliding_window": None,
    "vocab_size": 32768,
    "torch_dtype": "bfloat16",
}
QWEN3_235B_FP8 = {
    "model_type": "qwen3_moe",
    "num_hidden_layers": 94,
    "hidden_size": 4096,
    "intermediate_size": 12288,
    "moe_intermediate_size": 1536,
    "num_attention_heads": 64,
    "num_key_value_heads": 4,
    "head_dim": 128,
    "num_experts": 128,
    "num_experts_per_tok": 8,
    "norm_topk_prob": True,
    "max_position_embeddings": 40960,
    "vocab_size": 151936,
    "torch_dtype": "bfloat16",
    "quantization_config": {"quant_method": "fp8", "fmt": "e4m3", "weight_block_size": [128, 128]},
}
HOSTS = "h1 h1 h2 h2 h3 h3 h4 h4"
SIZE = "check", "--config-only"


def planned(cluster, config, **tables):
    (folder := cluster.root / "bare").mkdir(exist_ok=True)
    (folder / "config.json").write_text(json.dumps(config))
    return cluster.plan(ring("east", HOSTS, config["num_hidden_layers"]), model=folder, **tables)


@pytest.mark.parametrize(
    ("config", "weights", "weight_bytes"),
    [(MIXTRAL_8X22B, 140.6e9, 2), (QWEN3_235B_FP8, 235.1e9, 1 + 4 / 128)],
)
def test_the_stages_of_a_large_model_add_up_to_its_published_size(
    cluster, config, weights, weight_bytes
):
    checked = cluster.json(*SIZE, planned(cluster, config))
    assert checked["config_only"]
    total = sum(stage["weight_bytes"] for stage in checked["stages"])
    assert total == pytest.approx(weights * weight_bytes, rel=0.01)


def test_a_reload_fits_just_the_devices_that_have_what_an_overlap_needs(cluster):
    def check(device_gb):
        tables = {"llama": {"device_gb": device_gb}, "limits": {"cache_rows": 500_000}}
        return cluster.run(*SIZE, planned(cluster, MIXTRAL_8X22B, **tables), check=False)

    stages = cluster.json(*SIZE, planned(cluster, MIXTRAL_8X22B))["stages"]
    least_gb = max(stage["overlap_bytes"] for stage in stages) / 1e9
    assert "fits in device_gb = 141, with whole caches" in check(141).stdout
    assert "A reload of ring east borrows" in check(least_gb + 0.01).stdout
    assert "cannot hold two sets of weights" in check(least_gb - 0.01).stdout
    assert "stage 0 on h1 does not fit in device_gb = 40" in check(40).stderr


@pytest.mark.parametrize("settings", [{"tie_word_embeddings": True}, MIXTRAL, QWEN3_MOE_FP8])
def test_the_sizes_are_those_of_the_weights_and_nothing_serves_without_them(cluster, settings):
    folder = tiny_model(cluster.root / "tiny", **settings)
    edit_json(folder / "config.json", dtype="bfloat16")
    plan, backend = cluster.plan(ring("r", "h1 h2", [2, 1]), model=folder), backend_for(folder)
    whole = cluster.json("check", plan)
    held = backend.read_weights(folder, backend.pin(folder, {}), range(2))
    held_bytes = sum(array.nbytes for name, array in held if not name.startswith("file/"))
    assert whole["stages"][0]["weight_bytes"] == pytest.approx(held_bytes, rel=0.03)
    (folder / "model.safetensors").unlink()
    assert cluster.json(*SIZE, plan) == whole | {"config_only": True} != whole
    assert "neither model.safetensors" in cluster.run("plan", "manifest", plan, check=False).stderr
    with pytest.raises(ModelError, match=r"only config\.json was read"):
        backend.verify(folder, backend.outline(folder, {}), range(1))


@pytest.mark.parametrize(
    ("missing", "named"),
    [("model-1.*", "model-1.safetensors"), ("model-*", "model-0.safetensors"), ("model*", SIZE[1])],
)
def test_a_model_that_lacks_weights_fails_the_check_and_is_sized_only_on_request(
    cluster, missing, named
):
    folder = tiny_model(cluster.root / "tiny", shards=3)
    for path in folder.glob(missing):
        path.unlink()
    plan = cluster.plan(ring("r", "h1", 3), model=folder)
    refused = cluster.run("check", plan, check=False)
    assert refused.returncode and named in refused.stderr
    assert "from config.json alone" in cluster.run("check", plan, "--config-only").stdout


def test_a_model_behind_a_url_is_sized_without_its_weights(cluster):
    planned(cluster, MIXTRAL_8X22B)
    files = partial(SimpleHTTPRequestHandler, directory=cluster.root)
    with ThreadingHTTPServer(("127.0.0.1", 0), files) as server:
        Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        plan = cluster.plan(
            ring("r", HOSTS, 56), model=f"http://127.0.0.1:{server.server_port}/bare"
        )
        stage = cluster.json("check", plan, "--config-only")["stages"][1]
        server.shutdown()
    assert round(stage["weight_bytes"] / 1e9) == 35


@pytest.mark.parametrize("flags", [[], ["--config-only"]])
def test_a_device_that_the_back_end_cannot_use_is_refused(cluster, flags):
    plan = cluster.plan(ring("r", "h1 h2", 3), model=tiny_model(cluster.root / "tiny"))
    plan.path.write_text(plan.path.read_text().replace('"h2"', '"h2", device = "cuda:0"'))
    refused = cluster.run("check", plan, *flags, check=False)
    assert refused.returncode and "ring r, stage 1: " in refused.stderr
    assert "not on the device 'cuda:0'" in refused.stderr
