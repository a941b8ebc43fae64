"""A pin is of one version of its source, as the source has it now."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import threading
from collections import ChainMap, Counter, defaultdict
from itertools import count

import pytest
from huggingface_hub import constants, snapshot_download
from msgspec.structs import replace
from obstore.store import S3Store
from safetensors.numpy import load_file, save_file

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.llama import checkpoint
from ringserve.backends.pieces import MANIFEST
from ringserve.backends.registry import backend_for
from ringserve.backends.stand_in import write_model
from ringserve.proof.local import RINGSERVE
from ringserve.proof.plans import ring, write_plan
from ringserve.protocol.plan.values import PlanError
from ringserve.weights import download, manifest, remote
from ringserve.weights.freshness import Look, view
from ringserve.weights.pinning import make_manifest, read_plan
from tests.backends import mock_hub
from tests.backends.models import tiny_model
from tests.weights.sources import ACCESS_KEY, SECRET_KEY, Web, by_content, rot, s3_server, streamed

LONG_AGO = 1_000_000_000
ETAGS = pytest.mark.parametrize(
    "etag",
    [by_content, lambda path: "1-2", lambda path: "ab" * 16],
    ids=["hash", "time", "hash of time"],
)
hub = mock_hub.hub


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


def release(folder, seed=0):
    """With fixed times, as a reproducible build leaves them."""
    for path in tiny_model(folder, seed=seed, shards=3).iterdir():
        os.utime(path, (LONG_AGO, LONG_AGO))
    return folder


def command(*args):
    return subprocess.run([*RINGSERVE, *args], capture_output=True, text=True, check=False)


def pinned_by_command(path):
    done = command("plan", "manifest", path)
    assert done.returncode == 0, done.stderr
    return manifest.decode(done.stdout).pin.bare


def tune(folder, pin, *, whole, at):
    """Zero one projection, or only its last number, and give its file that time."""
    piece = next(each for each in pin.inventory.pieces if "1.self_attn.q_proj.w" in each.tensor)
    size = piece.size if whole else 4
    with (path := folder / pin.inventory.path(piece)).open("r+b") as file:
        file.seek(piece.offset + piece.size - size)
        file.write(bytes(size))
    os.utime(path, (at, at))


@ETAGS
def test_a_url_that_is_republished_meanwhile_is_refused(tmp_path, web, plan, etag):
    old, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    web.folder, web.etag, first_is_sent = old, etag, threading.Event()

    def publish(request):
        """After the first shard, and before the last."""
        if (request.command, request.path) == ("GET", "/model-0.safetensors"):
            web.folder = new
            first_is_sent.set()
        if request.path == "/model-2.safetensors" and not next(asked):
            return not first_is_sent.wait()
        return True

    asked, web.refusal = count(), 503
    web.admits = publish
    done = command("plan", "manifest", plan(web.url))
    assert done.returncode == 1 and "changed while the model was being read" in done.stderr
    assert pinned_by_command(plan(web.url)) == read_plan(plan(new))[1].bare


@pytest.mark.parametrize("etag", [by_content, lambda path: path.stat().st_mtime_ns])
def test_an_upload_that_begins_while_a_cached_model_is_read_is_refused(tmp_path, web, plan, etag):
    old, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    web.folder, web.etag, looks = old, etag, count(1)
    read_plan(plan(web.url))

    def upload(request):
        if (request.command, request.path) == ("HEAD", "/model-0.safetensors") and next(looks) == 2:
            shutil.copy(new / "model-0.safetensors", old)
        return True

    web.admits = upload
    done = command("plan", "manifest", plan(web.url))
    assert done.returncode == 1 and "changed while the model was being read" in done.stderr


def test_a_source_that_sits_half_uploaded_is_refused(tmp_path, web, plan):
    web.folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    shutil.copy(new / "model-0.safetensors", web.folder)
    with pytest.raises(PlanError):
        read_plan(plan(web.url))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="with no manifest, only times say which shards belong together",
)
def test_a_half_upload_with_even_times_is_refused(tmp_path, web, plan):
    web.folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    shutil.copy2(new / "model-0.safetensors", web.folder)
    with pytest.raises(PlanError):
        read_plan(plan(web.url))


def test_shards_of_different_ages_are_loaded_only_by_a_manifest(tmp_path, plan):
    folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    shutil.copy(new / "model-0.safetensors", folder)
    with pytest.raises(PlanError, match="only partly uploaded"):
        read_plan(plan(folder))
    made = command("plan", "manifest", plan(folder))
    assert "only partly uploaded" in made.stderr
    (given := tmp_path / "m.json").write_text(made.stdout)
    assert read_plan(plan(folder), given)[1] == manifest.decode(made.stdout).pin
    shutil.copy(given, folder / MANIFEST)
    assert read_plan(plan(folder))[1] == manifest.decode(made.stdout).pin
    shutil.copy(new / "model-1.safetensors", folder)
    with pytest.raises(PlanError, match="only partly uploaded"):
        read_plan(plan(folder))


@ETAGS
def test_two_releases_with_equal_times_and_sizes_do_not_pass_for_one(tmp_path, web, plan, etag):
    web.etag = etag
    for seed in 1, 2:
        web.folder = release(tmp_path / f"v{seed}", seed)
        assert pinned_by_command(plan(web.url)) == read_plan(plan(web.folder))[1].bare


def test_mirrors_that_disagree_only_on_times_are_one_source(tmp_path, web, plan):
    web.folder, times = release(tmp_path / "v1"), count()
    web.etag = lambda path: next(times)
    assert pinned_by_command(plan(web.url)) == read_plan(plan(web.folder))[1].bare


@pytest.mark.parametrize("lagging_seed", [1, 2])
def test_mirrors_are_one_source_only_if_they_have_one_release(tmp_path, web, plan, lagging_seed):
    new, lagging = release(tmp_path / "new", 2), release(tmp_path / "lagging", lagging_seed)
    for path in lagging.iterdir():
        os.utime(path, (LONG_AGO - 1, LONG_AGO - 1))
    asked = defaultdict(count)

    class Mirrors:
        def __truediv__(self, name):
            """Each file's first six requests happen to reach one mirror."""
            turn = next(asked[name])
            lags = "model-0" in name if turn < 6 else turn % 2
            return (lagging if lags else new) / name

    web.folder = Mirrors()
    if lagging_seed == 2:
        assert read_plan(plan(web.url))[1].bare == read_plan(plan(new))[1].bare
    else:
        with pytest.raises(PlanError, match="changed while the model was being read"):
            read_plan(plan(web.url))


@ETAGS
def test_equal_mirrors_of_different_ages_are_no_half_upload(tmp_path, web, plan, etag):
    first, later = release(tmp_path / "first"), tiny_model(tmp_path / "later", shards=3)
    asked = defaultdict(count)

    class Mirrors:
        def __truediv__(self, name):
            return (first, later)[(next(asked[name]) + ("model-0" in name)) % 2] / name

    web.folder, web.etag = Mirrors(), etag
    assert read_plan(plan(web.url))[1].bare == read_plan(plan(first))[1].bare


@pytest.mark.parametrize("apart_s", [0, 2])
def test_a_half_upload_is_refused_behind_equal_mirrors(tmp_path, web, plan, apart_s):
    mirrors = [release(tmp_path / name) for name in "ab"]
    shard = min(release(tmp_path / "v2", 2).glob("*.safetensors"))
    for lag_s, mirror in zip((0, apart_s), mirrors, strict=True):
        shutil.copy(shard, mirror)
        for path in mirror.iterdir():
            os.utime(path, (LONG_AGO + lag_s + 86_400 * (path.name == shard.name),) * 2)
    asked = defaultdict(count)

    class Mirrors:
        def __truediv__(self, name):
            return mirrors[next(asked[name]) % 2] / name

    web.folder, web.etag = Mirrors(), lambda path: path.stat().st_ino
    done = command("check", plan(web.url))
    assert done.returncode and "only partly uploaded" in done.stderr, done.stderr


@pytest.mark.parametrize("balanced", ["request", "connection"])
def test_mirrors_with_equal_etags_and_times_give_no_mixed_model(tmp_path, web, plan, balanced):
    releases, reads = [release(tmp_path / f"v{seed}", seed) for seed in (1, 2)], Counter()
    connection = threading.local()

    class Mirrors:
        def __truediv__(self, name):
            """Each file's first two reads happen to reach one mirror."""
            stays = reads[name] < 2 or getattr(connection, "is_tied", False)
            connection.is_tied = balanced == "connection"
            return releases["model-0" in name if stays else reads[name] % 2] / name

    def count_reads(request):
        is_a_look = request.command == "HEAD" or request.headers["Range"] == "bytes=0-0"
        reads[request.path.lstrip("/")] += not is_a_look
        return True

    web.folder, web.admits = Mirrors(), count_reads
    with pytest.raises(PlanError, match="changed while the model was being read"):
        read_plan(plan(web.url))


def test_a_file_that_one_mirror_lacks_is_not_left_out(tmp_path, web, plan):
    web.folder, web.refusal, asked = release(tmp_path / "v1"), 404, count()
    (web.folder / "chat_template.jinja").write_text("{{ messages }}")
    # Its first two requests happen to reach the mirror that lacks it.
    web.admits = lambda request: request.path != "/chat_template.jinja" or next(asked) % 3 == 2
    done = command("plan", "manifest", plan(web.url))
    assert done.returncode == 1 and "chat_template.jinja changed while" in done.stderr


@pytest.mark.parametrize("is_md5", [True, False])
def test_damage_on_the_way_from_a_bucket_is_not_pinned(tmp_path, web, plan, monkeypatch, is_md5):
    whole = read_plan(plan(release(tmp_path / "v1")))[1].bare
    shard = shutil.copytree(tmp_path / "v1", tmp_path / "bad" / "v1") / "model-0.safetensors"
    rot(shard)
    reads, this = count(), threading.local()

    class Network:
        def __truediv__(self, name):
            return shard if getattr(this, "damages", False) else tmp_path / name

    class Handler(web.RequestHandlerClass):
        def do_GET(self):
            this.damages = self.path.endswith(shard.name) and not next(reads)
            super().do_GET()
            this.damages = False

    web.folder, web.RequestHandlerClass = Network(), Handler
    web.etag = lambda path: by_content(tmp_path / "v1" / path.name)[:: 1 if is_md5 else -1]
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    done = command("plan", "manifest", path := plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1"))
    assert done.returncode == 1 and shard.name in done.stderr
    sent = web.sent
    assert pinned_by_command(path) == whole
    assert web.sent - sent == shard.stat().st_size * (1 if is_md5 else 2)


@pytest.mark.parametrize("is_md5", [True, False])
def test_damage_is_not_pinned_after_an_interrupted_command(
    tmp_path, web, plan, monkeypatch, is_md5
):
    whole = read_plan(plan(release(tmp_path / "v1")))[1].bare
    shard = tmp_path / "v1" / "model-0.safetensors"
    etags = {path: by_content(path)[:: 1 if is_md5 else -1] for path in shard.parent.iterdir()}
    sound, looks = shard.read_bytes(), count()
    rot(shard)
    os.utime(shard, (LONG_AGO, LONG_AGO))
    # The second look at the shard would begin its check.
    web.admits = lambda request: not request.path.endswith(shard.name) or next(looks) < 2
    web.etag, web.refusal = etags.get, 400
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    path = plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1")
    assert command("plan", "manifest", path).returncode == 1 and web.sent > len(sound)
    shard.write_bytes(sound)
    os.utime(shard, (LONG_AGO, LONG_AGO))
    web.admits = lambda request: True
    assert pinned_by_command(path) == whole
    sent = web.sent
    assert pinned_by_command(path) == whole and web.sent == sent


def test_a_server_that_ignores_ranges_can_be_pinned(tmp_path, web, plan):
    def drop_range(request):
        del request.headers["Range"]
        return True

    web.folder, web.admits = release(tmp_path / "v1"), drop_range
    assert read_plan(plan(web.url))[1].bare == read_plan(plan(web.folder))[1].bare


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


@ETAGS
def test_damage_in_the_cache_is_not_pinned(tmp_path, web, plan, etag):
    web.folder, web.etag = release(tmp_path / "v1"), etag
    _, pin = read_plan(plan(web.url))
    tune(tmp_path / pin.inventory.copy, pin, whole=False, at=LONG_AGO)
    assert pinned_by_command(plan(web.url)) == pin.bare


def test_damage_in_the_cache_of_a_bucket_is_not_pinned(tmp_path, web, plan, monkeypatch):
    release(tmp_path / "v1")
    web.etag = by_content
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    _, pin = read_plan(path := plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@v1"))
    tune(tmp_path / pin.inventory.copy, pin, whole=False, at=LONG_AGO)
    assert pinned_by_command(path) == pin.bare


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
    with pytest.raises(PlanError, match="does not say where the link current is"):
        read("current", link="")


@pytest.mark.parametrize("where", ["url", "folder"])
def test_a_manifest_is_stale_once_an_empty_file_is_filled(tmp_path, web, plan, where):
    """A plug-in's inventory has every file of its folder."""
    folder = web.folder = release(tmp_path / "v1")
    (folder / "stop-words.txt").touch()
    inventory = (made := make_manifest(plan(folder))).pin.inventory
    inventory = replace(inventory, files=(*inventory.files, ("stop-words.txt", 0)))
    look = Look(str(folder) if where == "folder" else web.url, inventory, made.traits)
    assert not (view(look).changed or view(look).unread)
    (folder / "stop-words.txt").write_text("end")
    assert "stop-words.txt" in view(look).changed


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


@pytest.mark.parametrize(
    ("where", "whole", "at"),
    [
        *((where, True, LONG_AGO) for where in ("published", "url", "folder")),
        *((where, False, LONG_AGO + 1) for where in ("published", "url", "folder")),
        ("published with hashes", False, LONG_AGO),
        ("published by 0.8.0", False, LONG_AGO),
        *((where, False, LONG_AGO) for where in ("published", "url", "folder")),
    ],
)
def test_a_manifest_is_stale_once_one_tensor_changes(tmp_path, web, plan, where, whole, at):
    folder = web.folder = release(tmp_path / "v1")
    made = make_manifest(plan(folder))
    written = json.loads(made.encode())
    if "0.8.0" in where:
        del written["traits"]
    if "hashes" in where:
        web.etag = by_content
    given = None if "published" in where else tmp_path / "m.json"
    (given or folder / MANIFEST).write_text(json.dumps(written))
    path = plan(folder if where == "folder" else web.url)
    assert read_plan(path, given)[1] == made.pin
    tune(folder, made.pin, whole=whole, at=at)
    with pytest.raises(PlanError, match=r"q_proj\.weight of .* has changed since"):
        read_plan(path, given)


@pytest.mark.parametrize("more", [{}, {"traits": {}}], ids=["new", "of 0.8.0"])
def test_a_manifest_is_stale_once_a_template_is_added(tmp_path, web, plan, more):
    folder = web.folder = release(tmp_path / "v1")
    (folder / "chat_template.jinja").unlink(missing_ok=True)
    (folder / MANIFEST).write_text(replace(make_manifest(plan(folder)), **more).encode())
    (folder / "chat_template.jinja").write_text("{{ messages }}")
    with pytest.raises(PlanError, match=r"chat_template\.jinja has changed since"):
        read_plan(plan(web.url))


def test_a_manifest_is_stale_once_a_file_is_added_that_may_not_be_read(tmp_path, web, plan):
    folder = web.folder = release(tmp_path / "v1")
    (folder / "chat_template.jinja").unlink(missing_ok=True)
    (folder / MANIFEST).write_text(make_manifest(plan(folder)).encode())
    web.admits, web.refusal = lambda request: not request.path.endswith(".jinja"), 403
    read_plan(plan(web.url))  # A rule against all such names shows no file.
    (folder / "chat_template.jinja").write_text("{{ messages }}")
    web.admits = lambda request: request.path != "/chat_template.jinja"
    with pytest.raises(PlanError, match=r"chat_template\.jinja, which is there but cannot be read"):
        read_plan(plan(web.url))


def test_a_fresh_manifest_of_0_8_0_passes_beside_an_unused_file_of_weights(tmp_path, web, plan):
    folder = web.folder = release(tmp_path / "v1")
    save_file(dict(ChainMap(*map(load_file, folder.glob("model-*")))), folder / WEIGHTS)
    made = make_manifest(plan(folder))
    (folder / MANIFEST).write_text(replace(made, traits={}).encode())
    assert read_plan(plan(web.url))[1] == made.pin
    shutil.copy(tiny_model(tmp_path / "v2", seed=2) / WEIGHTS, folder)
    with pytest.raises(PlanError, match="has changed since"):
        read_plan(plan(web.url))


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
    assert f"in {tmp_path / 'v2'} on this machine" in done.stderr


def test_git_lfs_pointers_do_not_make_a_manifest_stale(tmp_path, plan):
    write_model(folder := tmp_path / "v1", 3, 1)
    (given := tmp_path / "m.json").write_text(make_manifest(plan(folder)).encode())
    (folder / WEIGHTS).write_text("version https://git-lfs.github.com/spec/v1\n")
    done = command("check", plan(folder), "--manifest", given)
    assert done.returncode == 0 and "Git LFS pointer" in done.stderr
    (folder / "tokenizer.json").write_text("{}")
    with pytest.raises(PlanError, match=r"tokenizer\.json has changed since"):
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


@pytest.mark.parametrize("secret", ["", "tokenizer_config.json"])
def test_a_buckets_403_means_missing_only_for_an_unlisted_file(
    tmp_path, web, plan, monkeypatch, secret
):
    (tmp_path / "models").mkdir()
    folder = release(tmp_path / "models" / "v1")
    entries = "".join(
        f"<Contents><Key>v1/{each.name}</Key><Size>{each.stat().st_size}</Size>"
        "<LastModified>2001-01-01T00:00:00Z</LastModified></Contents>"
        for each in folder.iterdir()
    )
    (tmp_path / "list").write_text(f"<ListBucketResult>{entries}</ListBucketResult>")

    def admits(request):
        if "list-type" in request.path:
            return True
        return (file := tmp_path / request.path[1:]).is_file() and file.name != secret

    web.admits, web.refusal, web.etag = admits, 403, by_content
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    pin = read_plan(plan(folder))[1]
    path = plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@models/v1")
    if secret:
        with pytest.raises(PlanError, match=f"cannot read .*{secret}.*403"):
            read_plan(path)
    else:
        assert read_plan(path)[1].bare == pin.bare


def test_a_stand_in_model_is_synced_whole_with_the_folders_made_for_it(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(
        os, "fsync", lambda fd: synced.add((os.stat(fd).st_ino, os.stat(fd).st_size))
    )
    write_model(tmp_path / "models" / "v1", 3, 1)
    for path in tmp_path, *tmp_path.rglob("*"):
        assert (path.stat().st_ino, path.stat().st_size) in synced, path


def test_another_command_leaves_a_running_ones_download_alone(tmp_path, web, plan):
    for seed in 1, 2, 3:
        write_model(tmp_path / f"v{seed}", 3, seed)
    copy = tmp_path / read_plan(plan(f"{web.url}/v1"))[1].inventory.copy
    for seed in 2, 3:
        pinned_by_command(plan(f"{web.url}/v{seed}"))
    assert (copy / WEIGHTS).exists() and len(list(copy.parents[1].iterdir())) == 2


def test_no_other_command_can_rewrite_a_download_before_it_is_pinned(
    tmp_path, web, plan, monkeypatch
):
    def try_meanwhile(folder):
        with pytest.raises(BlockingIOError), download._locked(folder, fcntl.LOCK_NB):
            pass
        tried.append(folder)
        return backend_for(folder)

    web.folder, tried = release(tmp_path / "v1"), []
    monkeypatch.setattr("ringserve.weights.pinning.backend_for", try_meanwhile)
    assert [read_plan(plan(web.url))[1].inventory.copy] == list(map(str, tried))


def break_off(web, refusals):
    """The weights break off after 5 MB, and so many requests then get 503."""
    broken, refused = threading.Event(), count()

    def admits(request):
        if broken.is_set():
            return next(refused) >= refusals
        if request.command == "GET" and request.path.endswith(WEIGHTS):
            write = request.wfile.write
            request.wfile.write = lambda data: write(data[:5_000_000])
            request.close_connection = True
            broken.set()
        return True

    web.admits = lambda request: not request.path.endswith(WEIGHTS) or admits(request)
    web.refusal, web.etag = 503, by_content


def test_a_download_outlasts_an_outage(tmp_path, web, plan):
    write_model(tmp_path / "v1", 3, 1, layer_mb=2)
    break_off(web, refusals=8)
    assert pinned_by_command(plan(f"{web.url}/v1")) == read_plan(plan(tmp_path / "v1"))[1].bare
    assert web.sent < 9_000_000


def test_a_download_that_was_given_up_goes_on_where_it_was(tmp_path, web, plan):
    write_model(tmp_path / "v1", 3, 1, layer_mb=2)
    break_off(web, refusals=float("inf"))
    assert "503" in command("check", plan(f"{web.url}/v1", "[reload]\nplace_s = 1")).stderr
    web.admits, web.sent = lambda request: True, 0
    assert pinned_by_command(plan(f"{web.url}/v1")) == read_plan(plan(tmp_path / "v1"))[1].bare
    assert web.sent < 3_000_000


def test_a_405_is_no_missing_file(web, plan):
    web.admits, web.refusal = lambda request: False, 405
    with pytest.raises(PlanError, match="answered 405"):
        read_plan(plan(web.url))


def test_hosts_take_a_hub_token_with_a_final_newline(tmp_path, web, monkeypatch):
    write_model(tmp_path / "v1", 3, 1)
    monkeypatch.setenv("HF_ENDPOINT", web.url)
    monkeypatch.setenv("HF_TOKEN", "token\n")
    web.admits = lambda request: request.headers["Authorization"] == "Bearer token"
    assert streamed("hf://v1", "config.json", 0, 1) == b"{"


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


@pytest.mark.slow
def test_a_bucket_gives_only_the_model_and_vouches_for_a_manifest(tmp_path, plan, monkeypatch):
    write_model(folder := tmp_path / "v1", 3, 1, layer_mb=4)
    made = make_manifest(plan(folder))
    with s3_server(tmp_path / "s3", "models") as environment:
        for each in environment.items():
            monkeypatch.setenv(*each)
        bucket = S3Store("models", prefix="v1", client_options={"allow_http": True})
        for file in folder.iterdir():
            bucket.put(file.name, file, chunk_size=8 << 20)
        assert bucket.head(WEIGHTS)["e_tag"].strip('"') in made.traits[WEIGHTS].etags
        bucket.put(f"checkpoint-500/{WEIGHTS}", b"unused")
        monkeypatch.setenv("AWS_SESSION_TOKEN", "of-other-keys")
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        url = f"s3://{ACCESS_KEY}:{SECRET_KEY}@models/v1"
        assert pinned_by_command(plan(url)) == made.pin.bare
        assert streamed(url, "config.json", 0, 1) == b"{"
    assert not list((tmp_path / "cache").rglob("checkpoint-500"))
