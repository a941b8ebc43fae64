import socket
from contextlib import ExitStack
from types import SimpleNamespace

import httpx
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from ringserve.loader.monitor import metrics, server, tokens
from ringserve.proof.local import wait_for
from ringserve.protocol.handshake import split_address
from ringserve.system.errors import RingserveError
from tests.monitor.statuses import fleet


def get(served, path, token):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    return httpx.get(served.url + path, headers=headers, timeout=60, trust_env=False)


def samples(page, name):
    families = text_string_to_metric_families(page.decode())
    return [s for family in families for s in family.samples if s.name == f"ringserve_{name}"]


@pytest.mark.parametrize("path", ["/", "/status.json", "/metrics", "/other", "/metrics?token=%ff"])
def test_nothing_is_told_without_a_token(served, path):
    served.status = fleet(1, 2)
    for token in None, served.token[:-1], served.token + "x":
        reply = get(served, path, token)
        assert reply.status_code == 401 and "tessaly" not in reply.text


def test_tokens_rotate_with_no_restart_however_the_file_is_saved(served):
    new, path = tokens.new(), served.folder / tokens.FILE
    assert path.stat().st_mode & 0o077 == 0
    path.write_text(
        f"{new} \r\n\r\n# a comment, long enough\r\nshort\r\n{served.token}", "utf-8-sig"
    )
    offers = new, served.token, "short", "# a comment, long enough"
    wait_for(lambda: get(served, "/metrics", new).status_code == 200, "the new token")
    assert [get(served, "/metrics", t).status_code for t in offers] == [200, 200, 401, 401]
    path.unlink()
    wait_for(lambda: get(served, "/metrics", new).status_code == 401, "the token to lapse")


def test_bad_requests_and_idle_connections_do_not_keep_a_scrape_out(served):
    def connect():
        return stack.enter_context(socket.create_connection(split_address(served.address), 60))

    with ExitStack() as stack:
        for request, status in (
            (b"nonsense\r\n\r\n", b"400"),
            (b"POST /metrics HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\nx", b"405"),
            (b"GET /metrics HTTP/1.1\r\nHost: x\r\nX: " + b"x" * 40_000 + b"\r\n\r\n", b"431"),
            (b"GET / HTTP/1.1\r\nHost: x\r\nContent-Length: 99999\r\n\r\n" + b"x" * 70_000, b"413"),
        ):
            client = connect()
            client.sendall(request)
            assert client.recv(100).split()[1] == status
        for _ in range(server.MAX_CONNECTIONS + 10):
            connect()
        assert get(served, "/metrics", served.token).status_code == 200


def test_plain_http_is_refused_beyond_loopback():
    everywhere = SimpleNamespace(getsockname=lambda: ("0.0.0.0", 7401))
    with pytest.raises(RingserveError, match="--monitor-"):
        server.Monitor(everywhere, list, None)


def test_metrics_name_the_stage_and_host_at_fault():
    page = metrics.render(fleet(83, 12, reloading=2, trouble=True))
    assert len(samples(page, "stage_busy_ratio")) == 85 * 12
    assert [s.labels for s in samples(page, "stage_slow") if s.value] == [
        {"generation": "7", "ring": "r0", "stage": "7", "host": "h4"}
    ]
    assert [s.labels["node"] for s in samples(page, "node_connected") if not s.value] == ["h497"]
    assert {s.labels["kind"] for s in samples(page, "problems")} == {"host_silent", "stage_slow"}


def test_a_standby_reports_only_on_itself_and_names_stay_text():
    assert [s.value for s in samples(metrics.render(None), "loader_leading")] == [0]
    status, name = fleet(1, 2), 'a"} 1\nringserve_x{b="\\'
    page = metrics.render(replace(status, loads=(replace(status.loads[0], name=name),)))
    assert samples(page, "load_serving")[0].labels["model_name"] == name
