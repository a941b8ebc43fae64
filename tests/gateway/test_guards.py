"""What a real gateway with API keys keeps from strangers, and how commands use its keys."""

import asyncio
import shutil
import sys
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import httpx
import pytest

from ringserve.gateway.origins import Origins
from ringserve.gateway.site import STRANGERS_BYTES, Access, Site
from ringserve.gateway.tenants import MAX_NAME_BYTES, ApiKeys
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.output import Flusher
from ringserve.proof import history
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.gateway.rig import Rig
from tests.gateway.wire import connect, receive

KEYS = 'ann = "sk-ann"\nbatch = { key = "sk-batch", weight = 0.25, sessions = 200 }\n'


@pytest.fixture(scope="module")
def keyed(module_cluster):
    plan = module_cluster.plan(ring("east", "h1", 12))
    module_cluster.up(plan, "--api-keys", save(module_cluster, KEYS))
    return module_cluster


def save(cluster, text):
    (draft := cluster.root / "draft").write_text(text)
    return draft.replace(cluster.root / "keys.toml")


def ask(cluster, key, **headers):
    body = {"model": "m", "prompt": "hello", "max_tokens": 2}
    headers["Authorization"] = f"Bearer {key}"
    url = f"{cluster.gateways[0]}/v1/completions"
    return httpx.post(url, json=body, headers=headers, timeout=HANG_S).status_code


def test_keys_come_and_go_while_the_file_keeps_changing(keyed):
    def enrol_and_ask(key):
        save(keyed, KEYS + "".join(f'new{n} = "sk-new{n}"\n' for n in range(next(sizes))))
        with connect(keyed.gateways[0]) as sock:
            sock.sendall(b"GET /v1/models HTTP/1.1\r\nHost: x\r\nx-api-key: %b\r\n\r\n" % key)
            return receive(sock).status

    sizes = count(1)
    save(keyed, KEYS + 'leaked = "sk-leaked"')
    wait_for(lambda: ask(keyed, "sk-leaked") == 200, "the key")
    wait_for(lambda: enrol_and_ask(b"sk-leaked") == 401, "its revocation", 30)
    wait_for(lambda: enrol_and_ask(b"sk-new0") == 200, "the first new key", 30)


def test_a_name_that_no_bill_has_room_for_is_refused_with_its_file(keyed):
    save(keyed, f'{KEYS}{"t" * MAX_NAME_BYTES} = "sk-long"')
    wait_for(lambda: ask(keyed, "sk-long") == 200, "the longest name")
    save(keyed, f'{KEYS}{"t" * 66_000} = "sk-longer"')
    wait_for(
        lambda: ask(keyed, "sk-longer") != 401 or "api_keys_rejected" in keyed.problems(), "it"
    )
    assert (ask(keyed, "sk-longer"), ask(keyed, "sk-ann")) == (401, 200)


@pytest.mark.parametrize("framing", [b"Content-Length: 4000000", b"Transfer-Encoding: chunked"])
@pytest.mark.parametrize("line", [b"POST /health", b"GET /live", b"GET /metrics"])
def test_no_body_is_read_without_a_key(keyed, line, framing):
    with connect(keyed.gateways[0]) as sock:
        sock.sendall(b"%b HTTP/1.1\r\nHost: x\r\n%b\r\n\r\n" % (line, framing))
        assert receive(sock).status == 401


def test_strangers_unfinished_heads_hold_little_and_get_no_tenant_refused(tmp_path):
    def send(site, flusher, *parts):
        connection = Connection(site, flusher)
        connection.connection_made(transport)
        for part in parts:
            connection.data_received(part)
        return connection

    async def main():
        rig, access = Rig(), Access(ApiKeys(path), Origins(keys=True), False)
        site = Site(rig.core, rig.drain, access, 10_000, Mock(), Mock())
        flusher = Flusher()
        head = b"GET /v1/models HTTP/1.1\r\nHost: x\r\nCookie: "
        sizes = [32_000] * 1100 + [1000] * 40
        held = sum(size for size in sizes if send(site, flusher, head + b"c" * size).is_reading)
        assert STRANGERS_BYTES / 2 < held < STRANGERS_BYTES
        await asyncio.sleep(0)
        transport.write.reset_mock()
        send(site, flusher, head + b"c" * 4000, b"\r\nx-api-key: sk-ann\r\n\r\n")
        assert transport.write.call_args.args[0].startswith(b"HTTP/1.1 200")

    (path := tmp_path / "keys.toml").write_text(KEYS)
    transport = Mock(**{"is_closing.return_value": False})
    asyncio.run(main())


def test_a_key_does_not_let_a_forbidden_site_in(keyed):
    assert ask(keyed, "sk-ann", Origin="https://other.example") == 403


def test_a_proxy_on_loopback_shows_no_tenant_to_strangers(keyed):
    url = f"{keyed.gateways[0]}/metrics"
    assert httpx.post(url, headers={"x-api-key": "sk-ann"}).status_code == 405
    assert '"ann"' in httpx.get(url, headers={"x-api-key": "sk-ann"}).text
    assert '"ann"' not in httpx.get(url).raise_for_status().text
    assert httpx.get(url, headers={"X-Real-IP": "192.0.2.1"}).status_code == 401


def test_a_benchmark_runs_no_python_file_of_the_folder_that_it_is_typed_in(keyed, tmp_path):
    model = shutil.copytree(keyed.model(), tmp_path / "model")
    (model / "signal.py").write_text("open('ran', 'w').close()")
    argv = ["env", "-C", model, "-u", "PYTHONSAFEPATH", Path(sys.executable).with_name("ringserve")]
    argv += ["bench", "single", "--url", keyed.gateways[0], "--api-key", "sk-ann", "--weights", "."]
    process = keyed.spawn([*argv, "--warm", 1, "--window", 3, "--cluster", keyed.folder])
    out, errors = process.communicate(timeout=HANG_S)
    assert not (model / "ran").exists()
    assert "tokens" in out, errors


def drill(cluster, folder, keys):
    (path := folder / "keys.toml").write_text(keys)
    options = "--name", "m", "--api-keys", path, "--seconds", 2, "--out", folder / "out"
    return cluster.run("drill", "--traffic", cluster.gateways[0], *options, check=False)


def test_a_drill_sends_the_key_of_a_tenant_that_is_a_table(keyed, tmp_path):
    assert not drill(keyed, tmp_path, KEYS.partition("\n")[2]).returncode
    events = history.read([tmp_path / "out/history.jsonl"])
    assert {each.tenant for each in events if each.status == 200} == {"batch"}


def test_a_drill_whose_key_is_refused_fails(keyed, tmp_path):
    done = drill(keyed, tmp_path, 'ann = "sk-wrong"')
    assert done.returncode and "got 401" in done.stderr


def test_a_drill_does_not_quote_a_broken_keys_file(keyed, tmp_path):
    done = drill(keyed, tmp_path, "ann = sk-zebra\n")
    assert "line 1" in done.stderr and "zebra" not in done.stdout + done.stderr


def test_a_state_folder_that_is_open_to_all_gets_no_file_that_is(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)))
    cluster.wipe(agent := cluster.node("h1"))
    agent.state_dir.chmod(0o755)
    agent.argv[:0] = ["sh", "-c", 'umask 022 && exec "$@"', "sh"]
    cluster.restart(agent)
    wait_for(lambda: ask(cluster, "none") == 200, "an answer")
    with cluster.paused(agent):
        modes = {path: path.stat().st_mode for path in agent.state_dir.rglob("*") if path.is_file()}
    assert modes and not [path for path, mode in modes.items() if mode & 0o007]


def test_bodies_in_tiny_chunks_are_read_in_turns_and_arrive_whole():
    async def main():
        site, flusher = Mock(), Flusher()
        for _ in range(3):
            connection = Connection(site, flusher)
            connection.connection_made(transport)
            connection.data_received(head + b"1\r\nx\r\n" * 40_000 + b"0\r\n\r\n")
        assert transport.pause_reading.call_count == 3
        for turn in range(1, 20):
            await asyncio.sleep(0)
            assert transport.resume_reading.call_count == turn
        for _ in range(10):
            await asyncio.sleep(0)
        assert transport.resume_reading.call_count == transport.pause_reading.call_count
        assert [call.args[1].body for call in site.handle.call_args_list] == [b"x" * 40_000] * 3
        assert sum(call.args[1] for call in site.charge.call_args_list) > 3 * 280_000

    head = b"POST /v1/completions HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"
    transport = Mock(**{"is_closing.return_value": False})
    asyncio.run(main())
