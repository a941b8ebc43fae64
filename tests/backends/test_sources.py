"""A model loads from any valid layout, on disk or by name. A failure says its cause and cure."""

import json
import os
from pathlib import Path

import pytest
import safetensors.numpy

pytest.importorskip("tokenizers")
pytest.importorskip("huggingface_hub")

from huggingface_hub import constants

from ringserve.backends.folder import INDEX, WEIGHTS, open_tensors
from ringserve.backends.interface import ModelError
from ringserve.backends.llama.backend import Llama
from ringserve.weights.pinning import outline_plan, resolve_model
from tests.backends import mock_hub
from tests.backends.models import tiny_model

NOBODY = 65534
hub = mock_hub.hub


def pin(folder):
    return Llama().pin(folder, {})


def fetched(tmp_path):
    return resolve_model("team/tuned", tmp_path)


@pytest.mark.parametrize("status", [401, 404, 503])
@pytest.mark.parametrize("first_failure", range(2))
def test_a_hub_that_fails_gives_no_older_revision(hub, tmp_path, status, first_failure):
    hub.folder = tiny_model(tmp_path / "old")
    assert pin(fetched(tmp_path)) == pin(hub.folder)
    hub.folder, asked = tiny_model(tmp_path / "new", seed=1), []

    def fails(path):
        asked.append(path)
        return status if sum("team/tuned" in each for each in asked) > first_failure else None

    hub.fails = fails
    with pytest.raises(ModelError, match=str(status)):
        fetched(tmp_path)
    del hub.fails
    assert pin(fetched(tmp_path)) == pin(hub.folder)


def test_offline_mode_takes_the_revision_that_was_fetched_last(hub, tmp_path, monkeypatch):
    for seed in range(2):
        hub.folder = tiny_model(tmp_path / f"v{seed}", seed=seed)
        last = fetched(tmp_path)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert fetched(tmp_path) == last


def test_a_download_that_fails_leaves_the_last_whole_revision_for_offline_mode(
    hub, tmp_path, monkeypatch
):
    hub.folder = tiny_model(tmp_path / "old")
    last = fetched(tmp_path)
    hub.folder = tiny_model(tmp_path / "new", seed=1)
    hub.fails = lambda path: 403 if path.endswith(WEIGHTS) else None
    with pytest.raises(ModelError, match="HF_HUB_OFFLINE=1"):
        fetched(tmp_path)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert fetched(tmp_path) == last


@pytest.mark.parametrize("requests_before", [1, 2, 5])
def test_a_push_during_a_download_gives_the_commit_that_was_named(hub, tmp_path, requests_before):
    old, new = (tiny_model(tmp_path / f"v{seed}", seed=seed) for seed in range(2))
    hub.folder, asked = old, []

    def push(path):
        asked.extend([path] * ("team/tuned" in path))
        if len(asked) == requests_before:
            hub.folder, hub.earlier = new, [old]

    hub.fails = push
    assert pin(fetched(tmp_path)) == pin(old)
    assert pin(fetched(tmp_path)) == pin(new)


def with_shards_named(pattern):
    def change(folder):
        tensors = safetensors.numpy.load_file(folder / WEIGHTS)
        weight_map = {name: pattern.format(n % 2) for n, name in enumerate(tensors)}
        for shard in set(weight_map.values()):
            (folder / shard).parent.mkdir(exist_ok=True)
            held = {name: each for name, each in tensors.items() if weight_map[name] == shard}
            safetensors.numpy.save_file(held, folder / shard)
        (folder / INDEX).write_text(json.dumps({"weight_map": weight_map}))

    return change


def without_single_file(folder):
    (folder / WEIGHTS).unlink()


def with_bare_names(folder):
    tensors = safetensors.numpy.load_file(folder / WEIGHTS)
    bare = {name.removeprefix("model."): each for name, each in tensors.items()}
    safetensors.numpy.save_file(bare, folder / WEIGHTS)


def with_stale_bare_copies(folder):
    tensors = safetensors.numpy.load_file(folder / WEIGHTS)
    stale = {name.removeprefix("model."): each + each for name, each in tensors.items()}
    safetensors.numpy.save_file(stale | tensors, folder / WEIGHTS)


def with_unused_weights(folder):
    for name in ("consolidated.safetensors", "model.fp16.safetensors", "pytorch_model.bin"):
        (folder / name).write_text("unused")


@pytest.mark.parametrize("file", ["value_head.safetensors", "value_head.bin"])
def test_a_commit_with_a_head_in_a_file_of_its_own_is_refused(hub, tmp_path, file):
    hub.folder = tiny_model(tmp_path / "repository")
    tensors = safetensors.numpy.load_file(hub.folder / WEIGHTS)
    safetensors.numpy.save_file({"v_head.weight": tensors["model.norm.weight"]}, hub.folder / file)
    with pytest.raises(ModelError, match=f"{file} holds v_head"):
        pin(fetched(tmp_path))


@pytest.mark.parametrize(
    "file",
    [
        *("value_head/model.safetensors", "heads/reward/pytorch_model.bin", "pytorch_model.bin"),
        *("consolidated.01.safetensors", "model-00002-of-00002.safetensors"),
    ],
)
def test_a_head_is_refused_at_any_depth_and_under_a_whole_models_name(hub, tmp_path, file):
    hub.folder = tiny_model(tmp_path / "repository")
    (hub.folder / file).parent.mkdir(parents=True, exist_ok=True)
    head = {"v_head.weight": safetensors.numpy.load_file(hub.folder / WEIGHTS)["model.norm.weight"]}
    safetensors.numpy.save_file(head, hub.folder / file)
    for folder in hub.folder, fetched(tmp_path):
        with pytest.raises(ModelError, match=f"{file} holds .*, which would not be used"):
            pin(folder)


def with_copies_and_earlier_checkpoints(folder):
    whole = (folder / WEIGHTS).read_bytes()
    for name, data in {
        "original/consolidated.00.pth": whole[: len(whole) // 8],
        "pytorch_model-00001-of-00002.bin": whole,
        "pytorch_model-00002-of-00002.bin": whole[:500],
        "global_step9/zero_pp_rank_0_mp_rank_00_model_states.pt": whole[:500],
        "checkpoint-9/pytorch_model.bin": whole[:500],
        "lora/adapter_model.safetensors": whole[:500],
        "openvino/openvino_tokenizer.bin": whole[:500],
    }.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_bytes(data)


LAYOUTS = {
    "shards of any name": [with_shards_named("tuned[{}].safetensors"), without_single_file],
    "shards in a folder": [with_shards_named("weights/{}.safetensors"), without_single_file],
    "shards beside their copy": [with_shards_named("model-{}.safetensors")],
    "no prefix": [with_bare_names],
    "no prefix in shards": [with_bare_names, with_shards_named("{}.st"), without_single_file],
    "stale tensors with no prefix": [with_stale_bare_copies],
    "other formats too": [with_unused_weights],
    "copies and checkpoints": [with_copies_and_earlier_checkpoints],
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_layout_is_the_same_model_on_disk_and_by_name(hub, tmp_path, layout):
    hub.folder = tiny_model(tmp_path / "repository")
    plain = pin(hub.folder)
    for change in LAYOUTS[layout]:
        change(hub.folder)
    for folder in (hub.folder, fetched(tmp_path)):
        assert pin(folder) == plain
        Llama().verify(folder, plain, range(3))
        assert Llama().layout(folder, plain, range(3)).weight_bytes
    assert all(each.read_bytes() != b"unused" for each in fetched(tmp_path).glob("*.*"))


@pytest.mark.parametrize(
    ("name", "cure"),
    [("pytorch_model.bin", "convert"), ("q4.gguf", "convert"), ("tuned.safetensors", "rename")],
)
def test_weights_in_another_form_are_named(hub, tmp_path, name, cure):
    hub.folder = tiny_model(tmp_path / "repository")
    (hub.folder / WEIGHTS).rename(hub.folder / name)
    with pytest.raises(ModelError, match=f"{cure} {name}"):
        pin(hub.folder)
    with pytest.raises(ModelError, match=f"{cure} {name}"):
        fetched(tmp_path)


def dangle(path):
    path.unlink()
    path.symlink_to("../blobs/1")


def make_directory(path):
    path.unlink()
    path.mkdir()


@pytest.mark.parametrize(
    ("name", "damage", "said"),
    [
        (WEIGHTS, lambda p: p.write_text("version https://git-lfs.github.com/"), "git lfs pull"),
        ("tokenizer.json", lambda p: p.write_text("version https://git-lfs"), "git lfs pull"),
        (WEIGHTS, lambda p: p.write_bytes(p.read_bytes()[:-9]), "cut short.*copy it again"),
        (WEIGHTS, lambda p: p.write_bytes(b""), "cut short"),
        (WEIGHTS, dangle, "link to ../blobs/1.*cp -rL"),
        ("tokenizer_config.json", dangle, "link to ../blobs/1"),
        (WEIGHTS, make_directory, "Is a directory"),
    ],
)
def test_a_file_that_is_not_what_it_seems_is_named_with_its_cure(tmp_path, name, damage, said):
    sound = pin(tiny_model(tmp_path))
    damage(tmp_path / name)
    with pytest.raises(ModelError, match=f"{name}.*{said}"):
        pin(tmp_path)
    with pytest.raises(ModelError, match=f"{name}.*{said}"):
        Llama().verify(tmp_path, sound, range(3))


def test_a_folder_with_only_a_slow_tokenizer_is_told_how_to_get_the_other(tmp_path):
    (tiny_model(tmp_path) / "tokenizer.json").rename(tmp_path / "tokenizer.model")
    with pytest.raises(ModelError, match=r"no tokenizer\.json.*save_pretrained"):
        pin(tmp_path)


@pytest.mark.parametrize("private", [f"model/{WEIGHTS}", "model"])
def test_weights_that_may_not_be_read_are_not_called_missing(tmp_path, monkeypatch, private):
    tiny_model(tmp_path / "model")
    (tmp_path / private).chmod(0)
    tmp_path.chmod(0o755)
    monkeypatch.chdir(tmp_path)
    user = os.geteuid()
    os.seteuid(user or NOBODY)  # Root may read anything.
    try:
        with pytest.raises(ModelError) as caught, open_tensors(Path("model", WEIGHTS), "numpy"):
            pass
    finally:
        os.seteuid(user)
        (tmp_path / private).chmod(0o700)
    assert f"Permission denied; {private} has the mode 0000" in str(caught.value)
    assert "chmod" in str(caught.value)


def test_sizing_a_model_by_name_fetches_only_its_configuration(hub, tmp_path):
    hub.folder = tiny_model(tmp_path / "repository", shards=3)
    stages = '[[rings]]\nname = "r"\nstages = [{host = "h", layers = "0-2"}]'
    (tmp_path / "plan.toml").write_text(f'name = "m"\nmodel = "team/tuned"\n{stages}')
    assert outline_plan(tmp_path / "plan.toml")[1].layers == 3
    assert [path.name for path in tmp_path.glob("cache/*/snapshots/*/*")] == ["config.json"]
