"""A pin is of one version of its source, as the source has it now."""

import json
import os
import shutil
import socket
import subprocess
import sys
import threading
from base64 import b64encode
from itertools import count

import pytest
from huggingface_hub import constants, hf_hub_download, model_info, snapshot_download
from msgspec.structs import replace

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.llama import checkpoint
from ringserve.backends.pieces import MANIFEST, lacks
from ringserve.backends.stand_in import write_model
from ringserve.proof.plans import ring
from ringserve.protocol.plan.values import PlanError
from ringserve.weights import manifest, remote
from ringserve.weights.download import download
from ringserve.weights.pinning import make_manifest, read_plan
from ringserve.weights.remote import Source
from tests.backends import mock_hub
from tests.weights import releases
from tests.weights.releases import (
    HEAD_SHARD,
    LONG_AGO,
    as_written_by,
    command,
    publish,
    release,
    tied_release,
    tune,
    upload,
)
from tests.weights.sources import ACCESS_KEY, SECRET_KEY, by_content, streamed

plan, web = releases.plan, releases.web
hub = mock_hub.hub


def test_a_manifest_s_comparison_outlasts_an_outage(tmp_path, web, plan, caplog):
    write_model(folder := tmp_path / "v1", 3, 1)
    (given := tmp_path / "m.json").write_text(make_manifest(plan(folder)).encode())
    asked, web.refusal = count(), 503
    web.admits = lambda request: not request.path.endswith(WEIGHTS) or next(asked) >= 4
    read_plan(plan(f"{web.url}/v1"), given)
    assert "not compared" not in caplog.text


def test_a_folder_that_is_rewritten_meanwhile_is_refused(tmp_path, plan, monkeypatch):
    old, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))

    def copy_midway(path, name, tensor):
        if "1.self_attn.q_proj.w" in name:
            shutil.copytree(new, old, dirs_exist_ok=True)

    monkeypatch.setattr(checkpoint, "_check_sound", copy_midway)
    with pytest.raises(PlanError, match="changed while the model was being read"):
        read_plan(plan(old))


def test_a_file_that_is_cut_short_meanwhile_is_called_changed(tmp_path, plan, monkeypatch):
    folder = release(tmp_path / "v1")
    monkeypatch.setattr(checkpoint, "_check_sound", lambda path, *_: path.write_bytes(b""))
    with pytest.raises(PlanError, match="changed while the model was being read"):
        read_plan(plan(folder))


def test_damage_in_the_hubs_cache_is_mended_or_named(tmp_path, hub, plan, monkeypatch):
    hub.folder = release(tmp_path / "v1")
    written, pin = read_plan(plan("team/tuned"))
    tune(tmp_path / written.model, pin, whole=False, at=LONG_AGO)
    with monkeypatch.context() as offline, pytest.raises(PlanError, match="is damaged"):
        offline.setattr(constants, "HF_HUB_OFFLINE", True)
        read_plan(plan("team/tuned"))
    assert read_plan(plan("team/tuned"))[1] == pin


def test_offline_a_manifest_is_compared_with_the_last_fetch(tmp_path, hub, plan, monkeypatch):
    path = plan("team/tuned")
    for seed in 1, 2:
        hub.folder = release(tmp_path / f"v{seed}", seed)
        (tmp_path / f"{seed}.json").write_text(make_manifest(path).encode())
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    read_plan(path, tmp_path / "2.json")
    with pytest.raises(PlanError, match="team/tuned has changed since"):
        read_plan(path, tmp_path / "1.json")


def test_offline_a_name_does_not_follow_another_tool_s_fetch(tmp_path, hub, plan, monkeypatch):
    hub.folder, path = release(tmp_path / "v1"), plan("team/tuned")
    (given := tmp_path / "m.json").write_text((made := make_manifest(path)).encode())
    hub.folder = release(tmp_path / "v2", 2)
    snapshot_download("team/tuned")
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    assert read_plan(path)[1] == read_plan(path, given)[1] == made.pin


@pytest.mark.parametrize("name", ["config.json", "model-0.safetensors", "tokenizer_config.json"])
def test_a_folder_that_differs_from_its_own_manifest_is_refused(tmp_path, plan, name):
    folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    (new / "config.json").write_text((folder / "config.json").read_text() + " ")
    (new / "tokenizer_config.json").write_text((folder / "tokenizer_config.json").read_text() + " ")
    (folder / MANIFEST).write_text(make_manifest(plan(folder)).encode())
    shutil.copy2(new / name, folder)
    done = command("check", plan(folder))
    assert done.returncode == 1 and f"{name} has changed since" in done.stderr
    (folder / MANIFEST).write_text("")  # As a shell leaves it for the command's output.
    (folder / MANIFEST).write_text((made := make_manifest(plan(folder))).encode())
    assert read_plan(plan(folder))[1] == made.pin


def test_a_relative_link_is_followed_where_its_manifest_was_made(tmp_path, plan):
    for seed in 1, 2:
        write_model(tmp_path / f"v{seed}", 3, seed)
    (link := tmp_path / "current").symlink_to("v1")
    (job := tmp_path / "job").mkdir()

    def read(model, **more):
        (job / "m.json").write_text(replace(made[model], **more).encode())
        return read_plan(plan(model).rename(job / "p.toml"), job / "m.json")

    made = {model: make_manifest(plan(model)) for model in ("current", "./v1")}
    assert read("current")[1] == read("./v1", link="")[1]
    link.unlink()
    link.symlink_to("v2")
    with pytest.raises(PlanError, match="has changed since"):
        read("current")


def test_a_hub_s_manifest_is_stale_once_its_name_means_another_folder(tmp_path, hub, plan):
    hub.folder, path = release(tmp_path / "v1"), plan("team/tuned")
    (given := tmp_path / "m.json").write_text(make_manifest(path).encode())
    (tmp_path / "team").mkdir()
    read_plan(path, given)
    release(tmp_path / "team" / "tuned", 2)
    with pytest.raises(PlanError, match="has changed since"):
        read_plan(path, given)


def test_a_manifest_of_an_earlier_commit_is_refused(tmp_path, hub, plan):
    hub.folder, path = release(tmp_path / "v1"), plan("team/tuned")
    (given := tmp_path / "m.json").write_text(make_manifest(path).encode())
    read_plan(path, given)
    hub.folder = release(tmp_path / "v2", 2)
    with pytest.raises(PlanError, match="team/tuned has changed since"):
        read_plan(path, given)


def test_a_manifest_is_stale_once_a_stand_in_s_config_changes(tmp_path, plan):
    write_model(folder := tmp_path / "v1", 3, 1)
    (given := tmp_path / "m.json").write_text(make_manifest(plan(folder)).encode())
    read_plan(plan(folder), given)
    config = folder / "config.json"
    config.write_text(config.read_text().replace("3", "2"))
    with pytest.raises(PlanError, match=r"config\.json has changed since"):
        read_plan(plan(folder), given)


def test_a_manifest_is_stale_once_its_link_leads_to_other_weights(tmp_path, plan):
    for name, seed in ("v1", 1), ("copy", 1), ("v2", 2):
        write_model(tmp_path / name, 3, seed)
    (link := tmp_path / "current").symlink_to("v1")
    (given := tmp_path / "m.json").write_text(make_manifest(plan(link)).encode())
    for target, code in ("copy", 0), ("v2", 1):
        link.unlink()
        link.symlink_to(target)
        done = command("check", plan(link), "--manifest", given)
        assert done.returncode == code, done.stderr
    assert f"{tmp_path / 'v2' / WEIGHTS} has changed since" in done.stderr


def test_git_lfs_pointers_do_not_make_a_manifest_stale(tmp_path, plan):
    write_model(folder := tmp_path / "v1", 3, 1)
    (given := tmp_path / "m.json").write_text(make_manifest(plan(folder)).encode())
    (folder / WEIGHTS).write_text("version https://git-lfs.github.com/spec/v1\n")
    done = command("check", plan(folder), "--manifest", given)
    assert done.returncode == 0 and "Git LFS pointer" in done.stderr
    (folder / "tokenizer.json").write_text("{}")
    with pytest.raises(PlanError, match=r"tokenizer\.json has appeared since"):
        read_plan(plan(folder), given)


def test_a_silent_source_is_asked_once_and_named(tmp_path, plan, monkeypatch, caplog):
    write_model(folder := tmp_path / "v1", 3, 1)
    (given := tmp_path / "m.json").write_text(make_manifest(plan(folder)).encode())
    monkeypatch.setattr(remote, "PROBE_S", 2, raising=False)
    monkeypatch.setattr(remote, "SILENT_S", 2)
    with socket.create_server(("127.0.0.1", 0)) as firewall:
        read_plan(plan(f"http://127.0.0.1:{firewall.getsockname()[1]}/v1"), given)
        firewall.setblocking(False)
        firewall.accept()[0].close()
        with pytest.raises(BlockingIOError):
            firewall.accept()[0].close()
    assert "was not compared with the model: cannot read" in caplog.text


def test_a_stand_in_model_is_synced_whole_with_the_folders_made_for_it(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(
        os, "fsync", lambda fd: synced.add((os.stat(fd).st_ino, os.stat(fd).st_size))
    )
    write_model(tmp_path / "models" / "v1", 3, 1)
    for path in tmp_path, *tmp_path.rglob("*"):
        assert (path.stat().st_ino, path.stat().st_size) in synced, path


def break_off(web, refusals):
    """The weights break off after 5 MB, and so many requests then get 503."""
    broken, refused = threading.Event(), count()

    def admits(request):
        if broken.is_set():
            return next(refused) >= refusals
        if request.headers["Range"] != "bytes=0-0":
            write = request.wfile.write
            request.wfile.write = lambda data: write(data[:5_000_000])
            request.close_connection = True
            broken.set()
        return True

    web.admits = lambda request: not request.path.endswith(WEIGHTS) or admits(request)
    web.refusal, web.etag = 503, by_content


def test_a_405_is_no_missing_file(web, plan):
    web.admits, web.refusal = lambda request: False, 405
    with pytest.raises(PlanError, match="answered 405"):
        read_plan(plan(web.url))


@pytest.mark.parametrize(
    ("name", "value", "said"),
    [
        ("AWS_ENDPOINT_URL", "127.0.0.1:1", "AWS_ENDPOINT_URL must start with"),
        ("AWS_SESSION_TOKEN", "token\n", "AWS_SESSION_TOKEN starts or ends with"),
        ("AWS_REGION", "us-east-1\n", "region or credentials for it are malformed"),
    ],
)
def test_a_malformed_setting_is_named(web, plan, monkeypatch, name, value, said):
    sound = {"AWS_ENDPOINT_URL": web.url, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
    for each in (sound | {name: value}).items():
        monkeypatch.setenv(*each)
    assert said in json.loads(command("check", plan("s3://models/v1"), "--json").stdout)["error"]


def test_a_download_outlasts_an_outage(tmp_path, web):
    write_model(tmp_path / "v1", 3, 1, layer_mb=2)
    made = publish(tmp_path / "v1")
    break_off(web, refusals=8)
    assert not lacks(download(Source(f"{web.url}/v1", 60), tmp_path / "copy"), made.pin, range(3))
    assert web.sent < 9_000_000


@pytest.mark.parametrize("change", ["model-0.safetensors", HEAD_SHARD, "consolidated.safetensors"])
@pytest.mark.parametrize("rest", [False, True], ids=["only it is new", "only it is old"])
def test_every_weight_file_counts_in_a_half_replaced_folder(tmp_path, plan, change, rest):
    folder, new = (tied_release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    for each in folder, new:
        (each / "consolidated.safetensors").write_text(each.name)
    first = read_plan(plan(folder))[1].inventory
    names = {path.name for path in new.glob("*.safetensors")}
    upload(new, folder, *(names - {change} if rest else [change]))
    with pytest.raises(PlanError, match=f"{change} has .*only partly uploaded"):
        read_plan(plan(folder), None, lambda _: first)
    upload(new, folder, *names)
    assert read_plan(plan(folder), None, lambda _: first)[1].bare == read_plan(plan(new))[1].bare


@pytest.mark.parametrize("name", ["optimizer.safetensors", "optimizer.pt", "training_args.bin"])
def test_a_trainers_state_is_no_weight_file(tmp_path, plan, name):
    folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    (folder / name).write_text("step 1")
    first = read_plan(plan(folder))[1]
    (folder / name).write_text("step 2")
    assert read_plan(plan(folder), None, lambda _: first.inventory)[1] == first
    (folder / name).write_text("step 1")
    shutil.copytree(new, folder, dirs_exist_ok=True)
    assert read_plan(plan(folder), None, lambda _: first.inventory)[1] == read_plan(plan(new))[1]


@pytest.mark.parametrize("make", [release, tied_release])
def test_a_half_replaced_folder_is_refused_after_a_load_by_0_10_0(tmp_path, plan, make):
    folder, new = (make(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    old = manifest.decode(as_written_by("0.10.0", make_manifest(plan(folder)))).inventory
    read_plan(plan(folder), None, lambda _: old)
    upload(new, folder, *(f"model-{at}.safetensors" for at in range(2 + (make is tied_release))))
    with pytest.raises(PlanError, match="only partly uploaded"):
        read_plan(plan(folder), None, lambda _: old)


def test_a_folder_that_was_never_loaded_is_pinned_as_it_stands(tmp_path, plan):
    folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    upload(new, folder, "model-0.safetensors")  # Years later than the other shards.
    assert read_plan(plan(folder))[1].bare == make_manifest(plan(folder)).pin.bare
    (folder / "model-1.safetensors").unlink()
    with pytest.raises(PlanError, match=r"cannot read .*model-1\.safetensors"):
        read_plan(plan(folder))


def test_a_half_upload_over_a_loaded_folder_is_refused_until_a_manifest_says_so(cluster, tmp_path):
    def is_refused(*words):
        done = cluster.run(*words, written, check=False)
        return done.returncode == 1 and "only partly uploaded" in done.stderr

    folder, *later = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2, 3))
    cluster.up(written := cluster.plan(ring("east", "h1", 3), model=folder))
    shutil.copy2(later[0] / "model-0.safetensors", folder)
    assert is_refused("load") and is_refused("check") and is_refused("check", "--hosts")
    shutil.copytree(later[0], folder, dirs_exist_ok=True)
    shards = ", ".join(f"model-{at}.safetensors" for at in range(3))
    assert f"differ from generation 1's: {shards}\n" in cluster.run("load", written).stderr
    shutil.copy2(later[1] / "model-0.safetensors", folder)
    for words in ("rollback",), ("unload", "3"):
        cluster.run(*words)
        assert is_refused("load")
    cluster.down()
    assert is_refused("up", "--port", "0")
    publish(folder)
    cluster.up(written)
    (folder / MANIFEST).unlink()
    (folder / "chat_template.jinja").write_text("{{ messages }}")
    assert "'s: chat_template.jinja\n" in cluster.run("load", written).stderr


@pytest.mark.parametrize("name", ["chat_template.jinja", "added_tokens.json", WEIGHTS])
@pytest.mark.parametrize("offline", [False, True])
def test_a_stray_file_in_the_hubs_cache_is_named(tmp_path, hub, plan, monkeypatch, name, offline):
    hub.folder = release(tmp_path / "v1")
    written, pin = read_plan(plan("team/tuned"))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", offline)
    (tmp_path / written.model / "notes.txt").write_text("no back end reads this")
    assert read_plan(plan("team/tuned"))[1] == pin
    (tmp_path / written.model / name).write_text("{}")
    with pytest.raises(PlanError, match=f"{name} is not a file of that commit"):
        read_plan(plan("team/tuned"))


def test_an_edited_file_in_the_hubs_cache_is_named_as_it_is_replaced(tmp_path, hub, plan, caplog):
    hub.folder = release(tmp_path / "v1")
    written, pin = read_plan(plan("team/tuned"))
    (tmp_path / written.model / "config.json").write_text("{}")
    assert read_plan(plan("team/tuned"))[1] == pin
    assert "config.json differs from the commit's file" in caplog.text


@pytest.mark.parametrize("by", ["another tool", "a deletion"])
def test_offline_a_commit_that_is_cached_in_part_is_refused(tmp_path, hub, plan, monkeypatch, by):
    hub.folder = release(tmp_path / "v1")
    (hub.folder / "chat_template.jinja").write_text("{{ messages }}")
    commit = model_info("team/tuned").sha
    if by == "a deletion":
        (tmp_path / read_plan(plan("team/tuned"))[0].model / "chat_template.jinja").unlink()
    for name in {each.name for each in hub.folder.iterdir()} - {"chat_template.jinja"}:
        hf_hub_download("team/tuned", name, revision=commit)
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    with pytest.raises(PlanError, match=r"no list of that revision's files|lacks chat_template"):
        read_plan(plan(f"team/tuned@{commit}"))


@pytest.mark.parametrize("token", ["HF_TOKEN", "saved"])
def test_hosts_read_the_hubs_settings_as_its_client_does(tmp_path, web, monkeypatch, token):
    write_model(tmp_path / "v1", 3, 1)
    monkeypatch.setenv("HF_ENDPOINT", f"{web.url}/")
    monkeypatch.setenv("HF_HOME", str(tmp_path))
    monkeypatch.delenv("HF_HUB_OFFLINE", raising=False)
    if token == "saved":
        (tmp_path / "token").write_text("token\n")
    else:
        monkeypatch.setenv("HF_TOKEN", "token\n")
    web.admits = lambda request: (
        request.headers["Authorization"] == "Bearer token" and "//" not in request.requestline
    )
    read = (
        "from ringserve.weights.remote import Source; print(Source('hf://v1').read('config.json'))"
    )
    assert b"stand-in" in subprocess.check_output([sys.executable, "-c", read])


def test_an_empty_endpoint_beside_a_sound_one_counts_as_unset(tmp_path, web, monkeypatch):
    write_model(tmp_path / "v1", 3, 1)
    monkeypatch.setenv("AWS_ENDPOINT_URL", "")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", web.url)
    assert streamed(f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1", "config.json", 0, 1) == b"{"


ENTRY = "machine 127.0.0.1 login me password secret\n"
NETRCS = {
    "plain": ENTRY,
    "an unknown word": f"machine a.invalid login a password b hunter2 c\n{ENTRY}",
    "comments": f"#my hosts\n\n# the store\n{ENTRY[:-1]} # was: password old",
    "from Windows": "\ufeff" + ENTRY.replace(" login", "\r\n\tlogin"),
    "a comment in Latin-1": f"# caf\udce9\n{ENTRY}",
    "capitals": ENTRY.replace("machine", "MACHINE"),
    "twice": ENTRY + ENTRY.replace("secret", "old"),
    "a mistyped neighbour": f"{ENTRY}mashine a.invalid login a password b",
    "a macro": f"macdef init\nmachine 127.0.0.1 password old\n\n{ENTRY}",
    "a default": "machine a.invalid login a password b\ndefault login me password secret",
    "a default too": f"default login a password b\n{ENTRY}",
}


@pytest.mark.parametrize(
    ("text", "password"),
    [
        *(pytest.param(text, "secret", id=name) for name, text in NETRCS.items()),
        *((ENTRY.replace("secret", word), word) for word in ("a\\b", "#a", "default", "é")),
        (ENTRY.replace("secret", '"a \\"b\\\\"'), 'a "b\\'),
    ],
)
def test_a_netrc_is_read_as_people_write_it(tmp_path, web, monkeypatch, text, password):
    write_model(tmp_path / "v1", 3, 1)
    monkeypatch.delenv("NETRC")
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / ".netrc").write_bytes(text.encode(errors="surrogateescape"))
    (tmp_path / ".netrc").chmod(0o644)
    basic = f"Basic {b64encode(f'me:{password}'.encode()).decode()}"
    web.admits = lambda request: request.headers["Authorization"] == basic
    assert streamed(f"{web.url}/v1", "config.json", 0, 1) == b"{"


@pytest.mark.parametrize(
    ("data", "note"),
    [
        (ENTRY.encode(), "the password came from {}"),
        (ENTRY.encode("utf-16"), "{} has no entry for 127.0.0.1 in UTF-8"),
        (ENTRY.replace(".1 ", ".1:80 ").encode(), "{} has no entry for 127.0.0.1"),
        (None, "{} was not used: Is a directory"),
    ],
)
def test_a_refusal_says_what_came_of_the_netrc(tmp_path, web, plan, data, note):
    publish(release(tmp_path / "v1"))
    netrc = tmp_path / "netrc"
    netrc.write_bytes(data) if data else netrc.mkdir()
    read_plan(path := plan(f"{web.url}/v1"))  # A public source needs none.
    web.admits = lambda request: False
    with pytest.raises(PlanError) as refusal:
        read_plan(path)
    said = str(refusal.value)
    assert note.format(netrc) in said and "secret" not in said and "needs a manifest" not in said
