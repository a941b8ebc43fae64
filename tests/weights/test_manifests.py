"""A URL needs a manifest, and a manifest that its source contradicts is refused."""

import json
import os
import shutil
import subprocess
from dataclasses import replace
from itertools import count

import pytest
from obstore.store import S3Store

from ringserve.backends.folder import CONFIG, INDEX, WEIGHTS
from ringserve.backends.pieces import MANIFEST, lacks
from ringserve.backends.stand_in import write_model
from ringserve.proof.local import RINGSERVE
from ringserve.proof.plans import ring
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.manifest import decode
from ringserve.weights.pinning import make_manifest, read_plan
from tests.backends.models import tiny_model
from tests.cli.losses import halt
from tests.faults.scenario import BRISK
from tests.weights import releases
from tests.weights.couriers import in_a_loop, some_hosts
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
from tests.weights.sources import ACCESS_KEY, SECRET_KEY, by_content, rot, s3_server, streamed

plan, web = releases.plan, releases.web
SHARD, TEMPLATE = "model-1.safetensors", "chat_template.jinja"


def after(pin):
    return lambda source: pin.inventory


def weights_read(web):
    """Collects the requests for more than the first byte of a weight file."""
    read = []

    def note(request):
        if request.path.endswith(".safetensors") and request.headers["Range"] != "bytes=0-0":
            read.append(request.path.rpartition("/")[2])
        return True

    web.admits = note
    return read


@pytest.mark.parametrize("status", [404, 403])
def test_a_url_with_no_manifest_is_refused_with_the_command_to_run(tmp_path, web, plan, status):
    web.folder, web.refusal = release(tmp_path / "v1"), status
    web.admits = lambda request: MANIFEST not in request.path
    for read in read_plan, make_manifest:
        with pytest.raises(PlanError, match=f"ringserve plan manifest PLAN > {MANIFEST}"):
            read(plan(web.url))
    assert web.sent == 0


@pytest.mark.parametrize(
    "etag", [by_content, lambda path: "1-2", lambda path: ""], ids=["hash", "time", "none"]
)
def test_no_remote_weights_are_read_while_the_source_agrees(tmp_path, web, plan, etag):
    web.folder, web.etag, read = release(tmp_path / "v1"), etag, weights_read(web)
    made = publish(web.folder)
    _, first = read_plan(plan(web.url))
    amended = None if etag is by_content else lambda source: first
    assert read_plan(plan(web.url), None, after(first), amended)[1] == first
    assert (first.bare, first.inventory.digest()) == (made.pin.bare, made.inventory.digest())
    assert read == []


@pytest.mark.parametrize("version", ["now", "0.10.0", "0.8.0"])
@pytest.mark.parametrize("how", ["published", "given"])
@pytest.mark.parametrize("whole", [True, False])
def test_a_changed_validator_is_refused_unless_the_bytes_are_the_same(
    tmp_path, web, plan, how, version, whole
):
    made = publish(folder := release(tmp_path / "v1"))
    given = None if how == "published" else tmp_path / "m.json"
    text = made.encode() if version == "now" else as_written_by(version, made)
    (given or folder / MANIFEST).write_text(text)
    web.folder, read, path = folder, weights_read(web), plan(web.url)
    _, first = read_plan(path, given)
    assert first.bare == made.pin.bare and read == []
    os.utime(folder / SHARD, (LONG_AGO + 1,) * 2)
    assert read_plan(path, given, after(first), lambda source: first)[1].bare == first.bare
    assert set(read) == {SHARD}
    tune(folder, made.pin, whole=whole, at=LONG_AGO + 1)
    with pytest.raises(PlanError, match=f"{SHARD} has changed since"):
        read_plan(path, given, after(first))


@pytest.mark.parametrize("whole", [True, False])
def test_a_file_that_changes_under_the_same_size_and_validator_is_noticed(
    tmp_path, web, plan, whole
):
    publish(folder := release(tmp_path / "v1"))
    _, first = read_plan(path := plan(f"{web.url}/v1"))
    assert read_plan(path, None, after(first))[1] == first
    tune(folder, first, whole=whole, at=LONG_AGO)
    with pytest.raises(PlanError, match=f"{SHARD} has changed since"):
        read_plan(path, None, after(first))


def test_an_older_manifest_beside_new_weights_is_refused_at_a_used_url(tmp_path, web, plan):
    older, last = (publish(release(tmp_path / f"v{seed}", seed)).pin for seed in (1, 2))
    web.folder = tmp_path / "v1"
    tune(web.folder, older, whole=False, at=LONG_AGO + 1)
    loaded = {web.url: last.inventory, older.inventory.digest(): older.inventory}
    with pytest.raises(PlanError, match=f"{SHARD} has changed since"):
        read_plan(plan(web.url), None, loaded.get)


def test_a_generation_with_no_validators_vouches_for_no_file(tmp_path, web, plan):
    made = publish(folder := release(tmp_path / "v1"))
    (folder / MANIFEST).write_text(old := as_written_by("0.10.0", made))
    saved = decode(old).pin
    web.folder = folder
    assert read_plan(plan(web.url), None, after(saved))[1].bare == made.pin.bare
    tune(folder, made.pin, whole=False, at=LONG_AGO)
    with pytest.raises(PlanError, match=f"{SHARD} has changed since"):
        read_plan(plan(web.url), None, after(saved))


@pytest.mark.parametrize("version", ["now", "0.10.0"])
def test_an_etag_that_is_another_hash_is_refused_on_a_first_load(tmp_path, web, plan, version):
    web.folder, web.etag = release(tmp_path / "v1"), by_content
    made = publish(web.folder)
    if version != "now":
        (web.folder / MANIFEST).write_text(as_written_by(version, made))
    tune(web.folder, made.pin, whole=False, at=LONG_AGO)
    with pytest.raises(PlanError, match=f"{SHARD} has changed since"):
        read_plan(plan(web.url))


def test_an_encrypted_objects_etag_is_not_taken_for_other_bytes(tmp_path, web, plan):
    web.folder, web.etag = release(tmp_path / "v1"), lambda path: by_content(path)[::-1]
    assert publish(web.folder).pin.bare == read_plan(plan(web.url))[1].bare


def test_a_manifest_that_is_uploaded_before_its_files_is_refused(tmp_path, web, plan):
    web.folder, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    publish(web.folder)
    made = publish(new)
    _, first = read_plan(plan(web.url))
    for name in MANIFEST, "model-0.safetensors", SHARD:
        upload(new, web.folder, name)
        with pytest.raises(PlanError, match="only partly uploaded"):
            read_plan(plan(web.url), None, after(first))
    upload(new, web.folder, "model-2.safetensors")
    read = weights_read(web)
    assert read_plan(plan(web.url), None, after(first))[1].bare == made.pin.bare and read == []


def test_a_manifest_covers_a_shard_that_no_node_needs(tmp_path, web, plan):
    web.folder, new = (tied_release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    assert HEAD_SHARD not in dict(publish(web.folder).inventory.files)
    _, first = read_plan(plan(web.url))
    upload(new, web.folder, HEAD_SHARD)
    for model in web.url, web.folder:
        with pytest.raises(PlanError, match=f"{HEAD_SHARD} has changed since"):
            read_plan(plan(model), None, after(first))


def test_a_manifest_notices_shards_that_an_old_index_names(tmp_path, web, plan):
    web.folder, sharded = tiny_model(tmp_path / "v1"), release(tmp_path / "v2", 2)
    upload(sharded, web.folder, INDEX)
    publish(web.folder)
    read_plan(plan(web.url))
    upload(sharded, web.folder, SHARD)
    with pytest.raises(PlanError, match=f"{SHARD} has appeared since"):
        read_plan(plan(web.url))


def test_a_file_left_from_an_earlier_release_is_named_with_its_cure(tmp_path, web, plan):
    publish(folder := tiny_model(tmp_path / "v1"))
    upload(release(tmp_path / "v0"), folder, INDEX)
    with pytest.raises(PlanError, match=f"{INDEX} has appeared.*delete it if an earlier release"):
        read_plan(plan(f"{web.url}/v1"))


def test_a_manifest_that_powershell_saved_is_refused_for_its_encoding(tmp_path, web, plan):
    made = publish(folder := release(tmp_path / "v1"))
    (folder / MANIFEST).write_text(made.encode(), "utf-16")
    for model in folder, f"{web.url}/v1":
        with pytest.raises(PlanError, match=f"{MANIFEST}: not UTF-8.*save the file as UTF-8"):
            read_plan(plan(model))


CHANGES = {
    f"{TEMPLATE} has appeared": lambda path: path.write_text("{{ messages }}"),
    "tokenizer_config.json has gone": lambda path: path.unlink(),
    f"{SHARD} has gone": lambda path: path.unlink(),
    f"{SHARD} has changed": lambda path: os.truncate(path, 100),
    f"{CONFIG} has changed": lambda path: path.write_text(path.read_text().replace("500", "600")),
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("version", ["now", "0.10.0", "0.8.0"])
@pytest.mark.parametrize("where", ["published", "url", "folder"])
def test_a_listing_a_size_or_a_small_file_contradicts_a_manifest(
    tmp_path, web, plan, where, version, change
):
    folder = web.folder = release(tmp_path / "v1")
    made = make_manifest(plan(folder))
    given = None if where == "published" else tmp_path / "m.json"
    text = made.encode() if version == "now" else as_written_by(version, made)
    (given or folder / MANIFEST).write_text(text)
    path = plan(folder if where == "folder" else web.url)
    assert read_plan(path, given)[1].bare == made.pin.bare
    CHANGES[change](folder / change.split()[0])
    with pytest.raises(PlanError, match=f"{change} since"):
        read_plan(path, given)


def test_a_file_that_the_source_does_not_show_is_no_part_of_the_release(tmp_path, web, plan):
    made = publish(folder := release(tmp_path / "v1"))
    readable = {f"/{each.name}" for each in folder.iterdir()}
    web.folder, web.refusal, web.admits = folder, 403, lambda request: request.path in readable
    (folder / TEMPLATE).write_text("{{ messages }}")
    _, pin = read_plan(plan(web.url))
    assert pin.bare == made.pin.bare and TEMPLATE not in pin.inventory.names()


@pytest.mark.parametrize(
    ("forbidden", "refusal"),
    [("", ""), (CONFIG, f"cannot read .*{CONFIG}.*403"), (TEMPLATE, f"{TEMPLATE} has appeared")],
)
def test_a_buckets_403_means_missing_only_for_an_unlisted_file(
    tmp_path, web, plan, monkeypatch, forbidden, refusal
):
    (tmp_path / "models").mkdir()
    made = publish(folder := release(tmp_path / "models" / "v1"))
    if forbidden == TEMPLATE:
        (folder / TEMPLATE).write_text("{{ messages }}")
    entries = "".join(
        f"<Contents><Key>v1/{each.name}</Key><Size>{each.stat().st_size}</Size>"
        "<LastModified>2001-01-01T00:00:00Z</LastModified></Contents>"
        for each in folder.iterdir()
    )
    (tmp_path / "list").write_text(f"<ListBucketResult>{entries}</ListBucketResult>")

    def admits(request):
        if "list-type" in request.path:
            return True
        return (file := tmp_path / request.path[1:]).is_file() and file.name != forbidden

    web.admits, web.refusal, web.etag = admits, 403, by_content
    monkeypatch.setenv("AWS_ENDPOINT_URL", web.url)
    path = plan(f"s3://{ACCESS_KEY}:{SECRET_KEY}@models/v1")
    if refusal:
        with pytest.raises(PlanError, match=refusal):
            read_plan(path)
    else:
        assert read_plan(path)[1].bare == made.pin.bare


@pytest.mark.parametrize("fault", ["half upload", "damage", "mirrors by path", "mirrors in turn"])
@in_a_loop
async def test_a_fault_that_no_validator_shows_gives_no_mixed_model(tmp_path, web, plan, fault):
    subprocess.check_call(
        [*RINGSERVE, "init", "--cluster", tmp_path / "cluster", "--loaders", "127.0.0.1:1"]
    )
    old, new = (release(tmp_path / f"v{seed}", seed) for seed in (1, 2))
    made, turns = publish(old), count()
    sound = shutil.copytree(old, tmp_path / "sound")

    class Mirrors:
        def __truediv__(self, name):
            lags = name == SHARD and (fault == "mirrors by path" or next(turns) % 2)
            return (new if lags else old) / name

    web.folder, web.etag = Mirrors() if "mirrors" in fault else old, lambda path: "1-2"
    if fault == "half upload":
        shutil.copy2(new / SHARD, old)
    elif fault == "damage":
        rot(old / SHARD)
    _, pin = read_plan(plan(web.url))
    assert pin.bare == made.pin.bare
    async with some_hosts(tmp_path) as hosts:
        hosts.tell("a", web.url, pin, range(3), absent=None)
        assert f"of {SHARD}: {web.url} has other bytes" in await hosts.error("a")
        web.folder = sound
        assert not lacks(await hosts.whole("a"), pin, range(3))


@pytest.mark.parametrize("name", [CONFIG, INDEX, MANIFEST])
def test_a_small_file_that_arrived_damaged_fails_only_that_command(tmp_path, web, plan, name):
    made = publish(folder := release(tmp_path / "v1"))
    web.folder, sound = folder, (folder / name).read_bytes()
    web.etag = lambda path: "1-2"
    (folder / name).write_bytes(b"?" + sound[1:])
    with pytest.raises(PlanError, match=name):
        read_plan(plan(web.url))
    (folder / name).write_bytes(sound)
    assert read_plan(plan(web.url))[1].bare == made.pin.bare


def test_a_server_that_ignores_ranges_is_refused_for_that(tmp_path, web, plan):
    def drop_range(request):
        del request.headers["Range"]
        return True

    web.folder, web.admits = release(tmp_path / "v1"), drop_range
    publish(web.folder)
    with pytest.raises(PlanError, match="Range request not supported"):
        read_plan(plan(web.url))


def test_an_index_names_no_file_outside_its_folder(tmp_path, plan):
    folder = release(tmp_path / "v1")
    (folder / SHARD).rename(tmp_path / "escaped.safetensors")
    index = (folder / INDEX).read_text()
    (folder / INDEX).write_text(index.replace(SHARD, "../escaped.safetensors"))
    for read in read_plan, make_manifest:
        with pytest.raises(PlanError, match="not within the model's folder"):
            read(plan(folder))


def test_load_remembers_validators_and_says_when_nothing_changes(cluster, tmp_path, web):
    east = ring("east", "h1", 3)
    for seed in 1, 2:
        write_model(tmp_path / f"v{seed}", 3, seed)
        publish(tmp_path / f"v{seed}", stand_in=BRISK)
    web.folder, read = shutil.copytree(tmp_path / "v1", tmp_path / "www"), weights_read(web)
    cluster.up(
        written := replace(cluster.plan(east, model=web.url, stand_in=BRISK), model=tmp_path / "v1")
    )
    read.clear()
    assert cluster.run("load", written, "--amend").returncode == 0 and read == []
    assert "nothing has changed" in cluster.run("load", written).stderr
    upload(tmp_path / "v2", web.folder, WEIGHTS)
    for words in ("load",), ("check",), ("load", "--force"):
        done = cluster.run(*words, written, check=False)
        assert done.returncode == 1 and f"{WEIGHTS} has changed since" in done.stderr
    upload(tmp_path / "v2", web.folder, MANIFEST)
    assert f"differ from generation 1's: {WEIGHTS}\n" in cluster.run("load", written).stderr


def test_new_weights_beside_a_copied_manifest_are_refused_at_a_new_url(cluster, tmp_path, web):
    write_model(folder := tmp_path / "v1", 3, 1)
    publish(folder, stand_in=BRISK)
    rot(shutil.copytree(folder, tmp_path / "v2") / WEIGHTS)
    east = ring("east", "h1", 3)
    old, new = (cluster.plan(east, model=f"{web.url}/v{n}", stand_in=BRISK) for n in (1, 2))
    cluster.up(replace(old, model=folder))
    assert f"{WEIGHTS} has changed since" in cluster.run("load", new, check=False).stderr


def test_a_manifest_is_the_release_where_the_command_cannot_see_the_folder(cluster, tmp_path):
    write_model(folder := tmp_path / "v1", 3, 1)
    written = cluster.plan(ring("east", "h1", 3), model=folder, stand_in=BRISK)
    (given := tmp_path / "m.json").write_text(make_manifest(written.path).encode())
    cluster.up(written)
    shutil.rmtree(folder)
    said = cluster.run("load", written, "--manifest", given).stderr
    assert "was not compared with the model" in said and "nothing has changed" in said


def test_reference_runs_the_release_that_a_url_publishes(tmp_path, web):
    def answer(model):
        body = b'{"model": "m", "prompt": "a", "max_tokens": 4, "temperature": 0}'
        done = subprocess.run(
            [*RINGSERVE, "reference", model], input=body, capture_output=True, check=False
        )
        return json.loads(done.stdout)["choices"] if done.stdout else done.stderr.decode()

    publish(folder := release(tmp_path / "v1"))
    assert answer(f"{web.url}/v1") == answer(folder)
    rot(folder / SHARD)
    assert f"{SHARD} has changed since" in answer(f"{web.url}/v1")
    assert list((tmp_path / "cache").iterdir()) == []


@pytest.mark.slow
def test_a_drill_loads_its_plan_s_url(tmp_path, web, plan):
    write_model(tmp_path / "v1", 3, 1)
    publish(tmp_path / "v1")
    options = "--seconds", "3", "--faults", "reload", "--out", tmp_path / "out"
    done = command("drill", plan(f"{web.url}/v1"), *options)
    assert done.returncode == 0, done.stdout + done.stderr
    assert any(web.url in each.read_text() for each in (tmp_path / "out").rglob("*.toml"))


@pytest.mark.slow
def test_a_real_buckets_etags_vouch_for_a_manifest(tmp_path, plan, monkeypatch):
    write_model(folder := tmp_path / "v1", 3, 1, layer_mb=4)
    made = publish(folder)
    with s3_server(tmp_path / "s3", "models") as environment:
        for each in environment.items():
            monkeypatch.setenv(*each)
        bucket = S3Store("models", prefix="v1", client_options={"allow_http": True})
        for file in folder.iterdir():
            bucket.put(file.name, file, chunk_size=8 << 20)
        assert bucket.head(WEIGHTS)["e_tag"].strip('"') in made.etags(WEIGHTS)
        monkeypatch.setenv("AWS_SESSION_TOKEN", "of-other-keys")
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        url = f"s3://{ACCESS_KEY}:{SECRET_KEY}@models/v1"
        assert read_plan(plan(url))[1].bare == made.pin.bare
        assert streamed(url, CONFIG, 0, 1) == b"{"
        rot(folder / WEIGHTS)
        bucket.put(WEIGHTS, folder / WEIGHTS, chunk_size=8 << 20)
        with pytest.raises(PlanError, match=f"{WEIGHTS} has changed since"):
            read_plan(plan(url))


def test_a_manifest_fits_a_plan_that_names_its_folder_in_full(tmp_path, plan):
    folder = release(tmp_path / "v1")
    (manifest := tmp_path / "v1.json").write_text(make_manifest(plan("v1")).encode())
    shutil.rmtree(folder)
    assert read_plan(plan(folder), manifest)[0].model == str(folder)


@pytest.mark.parametrize("source", ["folder", "url"])
def test_a_plan_whose_source_has_gone_can_be_amended_with_no_manifest(tmp_path, web, plan, source):
    publish(folder := release(tmp_path / "v1"))
    path = plan(folder if source == "folder" else f"{web.url}/v1")
    loaded, pin = read_plan(path)
    shutil.rmtree(folder)
    assert read_plan(path, amended={loaded.model: pin}.get) == (loaded, pin)
    with pytest.raises(PlanError):
        read_plan(path, amended={}.get)


@pytest.mark.parametrize("by", ["up", "recover"])
def test_up_and_recover_refuse_new_weights_under_the_last_load_s_manifest(
    cluster, tmp_path, web, by
):
    write_model(folder := tmp_path / "v1", 3, 1)
    publish(folder, stand_in=BRISK)
    rot(shutil.copytree(folder, tmp_path / "v2") / WEIGHTS)
    east = ring("east", "h1", 3)
    old, new = (cluster.plan(east, model=f"{web.url}/v{n}", stand_in=BRISK) for n in (1, 2))
    cluster.up(replace(old, model=folder))
    if by == "up":
        cluster.down()
        done = cluster.run("up", new, check=False)
    else:
        halt(cluster)
        done = cluster.run("recover", "--plan", new, check=False)
    assert done.returncode == 1 and f"{WEIGHTS} has changed since" in done.stderr
