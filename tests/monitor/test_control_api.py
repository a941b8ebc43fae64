"""The control API and its client, against real loaders."""

import json
import select
import shutil
import socket
import tempfile
import threading
from contextlib import suppress
from types import SimpleNamespace

import httpx
import jsonschema
import pytest

from ringserve.cli.client import Client
from ringserve.client import pinning
from ringserve.client.control import Control
from ringserve.client.https import AGE_HEADER, HOLD_S, OPERATIONS, ControlError
from ringserve.client.link import LoaderLink, NoLoaderError
from ringserve.loader.monitor.api import MAX_BODY_BYTES, MAX_CALLS, TOKENS_FILE
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.protocol.plan.expand import ring_toml
from ringserve.system.errors import OptionError
from tests.certificates import certificate
from tests.cli.clients import answered_by, unharmed_traffic

EAST = ring("east", "h1 h2", 12)
ALL, READ, RELEASE = (f"{name}-0123456789abcdef" for name in ("all", "read", "release"))
TOKENS = f"""\ufeff# As Notepad saves it.\r
admin = {{ token = "{ALL}", may = "all" }}\r
billing = {{ token = "{READ}", may = "read" }}\r
trainer = {{ token = "{RELEASE}", may = "release", model = "m" }}\r
"""


def urls_of(cluster):
    nodes = json.loads((cluster.folder / "nodes.json").read_text())["nodes"]
    return [node["monitor"] for node in nodes if node["role"] == "loader"]


def send(url, verb, path, token=ALL, key=None, **options):
    headers = {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    return httpx.request(
        verb, f"{url}/v1/{path}", headers=headers, timeout=60, trust_env=False, **options
    )


def start(cluster, *options):
    cluster.up(cluster.plan(EAST), "--spare-hosts", "h3", *options)
    urls = urls_of(cluster)
    assert send(urls[0], "GET", "status").status_code == 401
    (cluster.folder / TOKENS_FILE).write_text(TOKENS, newline="")
    for url in urls:
        wait_for(lambda url=url: send(url, "GET", "status").is_success, "the tokens")
    return urls


@pytest.fixture(scope="module")
def two_models(module_cluster):
    """No test changes this cluster. Model m is generation 1, and a canary of `other` is 3."""
    cluster = module_cluster
    [url] = start(cluster)
    other = cluster.plan(ring("west", "h3", 12), name="other")
    cluster.load(other)
    cluster.load(cluster.plan(*other.rings, name="other", model=cluster.model(2)), "--hold")
    events = Control(url, READ).history().events
    yield SimpleNamespace(cluster=cluster, url=url, other=other)
    assert Control(url, READ).history().events == events


def test_a_forsaken_call_stops_reading_and_leaves_no_password_on_disk(
    two_models, tmp_path, monkeypatch
):
    class Forsaken(LoaderLink):
        def report(self, text, load=None):
            if select.select([silent], [], [], 0)[0]:  # The reader has dialled the source.
                assert not [path for path in scratch.glob("*/*") if not path.is_symlink()]
                raise NoLoaderError("nobody waits")

    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(scratch))
    link = Forsaken(Identity(Cluster(two_models.cluster.folder), "loader", "l"))
    text = f'name = "m"\nmodel = "x"\n{ring_toml(EAST)}'
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://user:secret@127.0.0.1:{silent.getsockname()[1]}/v2"
        with pytest.raises(NoLoaderError, match="nobody waits"):
            pinning.pin(link, text, url, "", "m")
        with silent.accept()[0] as caller, suppress(ConnectionResetError):
            while caller.recv(4096):  # Until the reader has been killed.
                pass


def test_a_trainer_releases_holds_promotes_and_rolls_back_under_traffic(cluster):
    trainer = Control(start(cluster), RELEASE)
    with unharmed_traffic(cluster):
        saved = trainer.load(str(cluster.model(2)), reason="step 2", if_generation=1)
        assert trainer.wait(saved.generation).generation == answered_by(cluster) == 2
        assert trainer.load(str(cluster.model(2))).joined
        held = trainer.load(str(cluster.model(3)), hold=0).generation
        assert trainer.wait(held).held
        assert answered_by(cluster) == 2
        trainer.wait(trainer.promote(held).generation)
        assert answered_by(cluster) == 3
        back = trainer.rollback()
        trainer.wait(back.generation)
        assert (back.rolls_back, answered_by(cluster)) == (2, 4)
    event = next(each for each in trainer.history().events if each.generation == 2)
    assert (event.by, event.reason) == ("token trainer", "step 2")
    late = {"Authorization": f"Bearer {RELEASE}", AGE_HEADER: "3600000"}
    body = {"weights": str(cluster.model(5))}
    repeat = httpx.post(
        f"{urls_of(cluster)[0]}/v1/load", json=body, headers=late, timeout=60, trust_env=False
    )
    assert (repeat.status_code, "a later call" in repeat.text) == (409, True)
    with pytest.raises(ControlError) as refusal:
        trainer.load(str(cluster.model(5)), if_generation=1)
    assert (refusal.value.status, refusal.value.code) == (409, "refused")


def test_an_operator_maintains_the_cluster_and_reads_its_bills(cluster):
    admin = Control(start(cluster), ALL)
    assert answered_by(cluster) == 1
    admin.replace("h2", "h3")
    assert [stage.host for stage in admin.status().stages] == ["h1", "h3"]
    shown = cluster.root / "shown.toml"
    shown.write_text(cluster.run("plan", "show").stdout)
    assert shown.read_text() == admin.plan()
    assert "nothing has changed" in cluster.run("load", shown).stderr
    admin.drain(rings=["east"], force=True)
    assert admin.status().rings[0].drained
    admin.undrain(rings=["east"])
    admin.slow("east", 0, 1)
    admin.keep_details(5000)
    report = admin.usage("tenant")
    assert report.complete
    assert report.lines == cluster.json("usage", "--by", "tenant")["tenants"]
    assert report.lines[0]["completion_tokens"] == 4
    assert admin.unload(1).generation == 1


def test_a_repeat_with_the_same_key_makes_no_second_change_even_after_a_restart(cluster):
    [url] = start(cluster)
    body = {"weights": str(cluster.model(2)), "force": True, "if_generation": 1}
    assert send(url, "POST", "load", key="a", json=body).json()["generation"] == 2
    drain = {"rings": ["east"], "force": True}
    admin = Control(url, ALL)
    admin.wait(2)
    assert send(url, "POST", "drain", key="b", json=drain).is_success
    admin.undrain(rings=["east"])
    cluster.restart("loader")
    admin.status()
    assert send(url, "POST", "load", key="a", json=body).json()["generation"] == 2
    assert "undrained it meanwhile" in send(url, "POST", "drain", key="b", json=drain).text
    assert not admin.status().rings[0].drained
    assert send(url, "POST", "load", key="c", json=body).status_code == 409
    shutil.rmtree(body["weights"])
    assert send(url, "POST", "load", key="a", json=body).json()["generation"] == 2
    assert send(url, "POST", "load", key="d", json=body).status_code == 400


def test_a_call_outlasts_the_hold_and_the_loader_that_took_it(cluster):
    urls = start(cluster, "--replicated")
    trainer = Control(urls, RELEASE)
    slow = cluster.plan(EAST, model=cluster.model(2), stand_in={"load_s": 2 * HOLD_S})
    generation = trainer.load(plan=slow.path.read_text()).generation
    waiting = send(urls[0], "GET", f"wait?generation={generation}")
    assert (waiting.status_code, waiting.json()["error"]["code"]) == (504, "still_running")
    for name in {"loader", trainer.status().loader}:
        threading.Timer(1, cluster.restart, [name]).start()
    assert trainer.wait(generation).generation == answered_by(cluster) == generation


def test_beyond_loopback_it_is_served_and_called_only_over_https(cluster, tmp_path):
    [url] = start(cluster)
    made, pem = certificate(), tmp_path / "monitor.pem"
    pem.write_text(made.key + made.chain)
    cluster.node("loader").argv += ["--monitor-certificate", str(pem)]
    cluster.restart("loader")
    secure = url.replace("http:", "https:")
    assert Control(secure, READ, ca=pem).status().highest_generation == 1
    with pytest.raises(OSError, match="certificate verify failed"):
        Control(secure, READ).status()
    with pytest.raises(OptionError, match="needs https"):
        Control("http://loader.invalid:7402", READ)
    cluster.kill("loader")
    with pytest.raises(NoLoaderError):
        Control(secure, READ, ca=pem, patience_s=0.5).status()


def test_a_revoked_token_and_a_broken_file_open_nothing(cluster):
    [url] = start(cluster)
    path = cluster.folder / TOKENS_FILE
    path.write_text(TOKENS.replace(READ, READ[::-1]))
    wait_for(lambda: send(url, "GET", "status", READ).status_code == 401, "the revocation")
    path.write_text(TOKENS.replace(', model = "m"', ""))
    wait_for(lambda: "log says is wrong" in send(url, "GET", "status").text, "the API to close")
    assert "which needs one" in cluster.logs()
    assert RELEASE not in cluster.logs()


def test_a_repeated_keep_details_does_not_undo_a_later_one(cluster, monkeypatch):
    def keep(requests, change_id):
        link = LoaderLink(Client(cluster.folder).identity, change_id=change_id)
        monkeypatch.setattr(link, "call_ledger", lambda told: kept.append(told.requests))
        Control(link).keep_details(requests)

    cluster.up(cluster.plan(EAST))
    kept = []
    for requests, change_id in (5000, 1), (9000, 2), (5000, 1):
        keep(requests, change_id)
    assert kept == [5000, 9000]


def test_a_token_has_a_bounded_number_of_calls(cluster):
    [url] = start(cluster)
    cluster.load(cluster.plan(EAST, stand_in={"load_s": 600}), "--no-wait")
    for key in range(MAX_CALLS):
        headers = {"Authorization": f"Bearer {ALL}", "Idempotency-Key": str(key)}
        with pytest.raises(httpx.ReadTimeout):
            httpx.get(f"{url}/v1/wait?generation=2", headers=headers, timeout=0.3, trust_env=False)
    wait_for(lambda: send(url, "GET", "status").status_code == 429, "the limit")
    assert send(url, "GET", "status", READ).is_success
    assert send(url, "POST", "unload", json={"generation": 2}).is_success


@pytest.mark.parametrize(
    ("token", "verb", "path", "body", "status"),
    [
        ("", "GET", "status", None, 401),
        (ALL[:-1], "POST", "unload", {"generation": 1}, 401),
        (READ, "POST", "rollback", {}, 403),
        (RELEASE, "POST", "unload", {"generation": 1}, 403),
        (RELEASE, "POST", "drain", {"rings": ["east"]}, 403),
        (RELEASE, "GET", "usage", None, 403),
        (RELEASE, "GET", "plan?model=other", None, 403),
        (RELEASE, "POST", "load", {"weights": "/m", "model": "other"}, 403),
        (RELEASE, "POST", "load", {"weights": "/m", "beside": True}, 403),
        (RELEASE, "POST", "load", {"weights": "/m", "replace": True}, 403),
        (RELEASE, "POST", "promote", {"generation": 3}, 409),
        (RELEASE, "POST", "abort", {"generation": 3}, 409),
        (RELEASE, "POST", "abort", {"generation": 4}, 409),
        (RELEASE, "POST", "rollback", {"generation": 2}, 409),
        (ALL, "GET", "unload?generation=1", None, 405),
        (ALL, "POST", "recover", {}, 404),
        (ALL, "POST", "unload?generation=1", {}, 400),
        (ALL, "POST", "unload", {}, 400),
        (ALL, "POST", "unload", [1], 400),
        (ALL, "POST", "unload", {"generation": -1}, 400),
        (ALL, "POST", "unload", {"generation": 2**64}, 400),
        (ALL, "POST", "unload", {"generation": 1, "if_generaton": 7}, 400),
        (ALL, "POST", "unload", {"generation": 1, "reason": "x" * 501}, 400),
        (ALL, "POST", "unload", {"generation": 1, "if_generation": 7}, 409),
        (ALL, "POST", "promote", {"generation": 3, "share": 5}, 400),
        (ALL, "POST", "drain", {}, 400),
        (ALL, "POST", "drain", {"hosts": "h1"}, 400),
        (ALL, "POST", "forget", {"role": "agent", "name": "h1\n"}, 400),
        (ALL, "POST", "accept_gaps", {"gaps": ["none"]}, 409),
        (ALL, "POST", "load", {}, 400),
        (ALL, "POST", "load", {"plan": "name = "}, 400),
        (ALL, "POST", "load", {"weights": "/no/such/folder", "model": "m"}, 400),
        (ALL, "POST", "load", {"weights": "/m", "model": "m", "manifest": "{"}, 400),
        (ALL, "POST", "load", {"weights": "/m"}, 409),
        (ALL, "GET", "usage?by=colour", None, 400),
        (ALL, "GET", "usage?since=soon", None, 400),
        (ALL, "GET", "usage?tenant=%ff", None, 400),
        (ALL, "GET", "wait?generation=1&generation=2", None, 400),
    ],
)
def test_a_bad_call_is_refused_and_changes_nothing(two_models, token, verb, path, body, status):
    reply = send(two_models.url, verb, path, token or "none", json=body)
    assert reply.status_code == status, reply.text
    assert reply.json()["error"]["message"]
    assert "/tmp/tmp" not in reply.text


def test_a_release_token_cannot_load_another_model_s_plan(two_models):
    with pytest.raises(ControlError, match="the plan is of model 'other'"):
        Control(two_models.url, RELEASE).load(plan=two_models.other.path.read_text(), force=True)


def test_a_body_has_a_limit(two_models):
    reply = send(two_models.url, "POST", "load", content=b" " * (MAX_BODY_BYTES + 1))
    assert (reply.status_code, reply.json()["error"]["code"]) == (413, "body_too_large")


def test_the_monitor_s_token_does_not_open_it(two_models):
    loader = two_models.cluster.node("loader")
    token = (loader.state_dir / "monitor.tokens").read_text().strip()
    assert send(two_models.url, "GET", "status", token).status_code == 401


@pytest.mark.parametrize(
    "path", ["status", "history", "usage", "plan?model=m", "wait?generation=1"]
)
def test_answers_match_the_description(two_models, path):
    described = send(two_models.url, "GET", "openapi.json").json()
    assert set(described["paths"]) == {operation.path for operation in OPERATIONS.values()}
    route = described["paths"][f"/v1/{path.partition('?')[0]}"]["get"]
    schema = route["responses"]["200"]["content"]["application/json"]["schema"]
    answer = send(two_models.url, "GET", path).raise_for_status().json()
    jsonschema.validate(answer, {**schema, "components": described["components"]})


def test_a_release_token_cannot_roll_its_model_back_to_one_that_it_replaced(cluster):
    cluster.up(cluster.plan(EAST, name="legacy"))
    (cluster.folder / TOKENS_FILE).write_text(TOKENS, newline="")
    cluster.load(cluster.plan(EAST, model=cluster.model(2)), "--replace")
    [url] = urls_of(cluster)
    wait_for(lambda: send(url, "GET", "status").is_success, "the tokens")
    for generation in None, 1:
        with pytest.raises(ControlError, match="may only release 'm'"):
            Control(url, RELEASE).rollback(generation)
    assert Control(url, ALL).rollback(model="m").rolls_back == 1
