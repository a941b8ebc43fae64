"""`ringserve batch`: its files, its window, and whole runs through faults."""

import json
import signal
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

from ringserve.cli.batch import LEAST_REQUESTS, Outage, Window
from ringserve.cli.batch_files import Files
from ringserve.cli.batch_input import MAX_LINE
from ringserve.proof.local import wait_for
from ringserve.proof.oracle import Oracle
from ringserve.system.errors import RingserveError
from tests.certificates import certificate
from tests.cli.batches import request, results, write
from tests.faults.scenario import BRISK, EAST, listens


@contextmanager
def opened(source, generation=None):
    with source.open("rb") as file, source.with_name("out.jsonl").open("a+b") as output:
        files = Files(file, output, generation)
        files.begin("m")
        yield files


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_file_as_windows_saves_it_is_the_same_run(tmp_path, encoding):
    with opened(write(tmp_path, [request(1), request(2)])) as files:
        clean = [(files.id(line), line) for line in files.left()]
    with opened(write(tmp_path, [request(1), request(2), "", ""], encoding, "\r\n")) as files:
        assert [(files.id(line), line) for line in files.left()] == clean
    added = {"service_tier": "flex", "model": "m"}
    assert json.loads(clean[0][1].body("m")) == json.loads(request(1))["body"] | added


@pytest.mark.parametrize(
    ("line", "name", "why"),
    [
        (b"{", None, "truncated"),
        (b"[]", None, "object"),
        (b'{"url": "/v1/completions", "body": {}}', None, "custom_id"),
        (request(1).encode(), "q1", "line 1 has the same"),
        (request(2, url="/v1/embeddings").encode(), "q2", "/v1/embeddings"),
        (request(2, method="GET").encode(), "q2", "GET"),
        (request(2).encode("cp1252"), "q2", "UTF-8"),
        (request(2, body={"prompt": float("nan")}).encode(), "q2", "malformed"),
        (request(2).encode().replace(b"w2", rb"\ud83d"), "q2", "malformed"),
        (request(2).encode()[:-9], "q2", "truncated"),
        (request(2, custom_id=2).encode(), 2, "Expected `str`"),
        (b'{"body": {"custom_id": "x", "top_p": NaN}, "custom_id": "q2"}', "q2", "malformed"),
        (b'{"body": {"custom_id": "x", "top_p": NaN}}', None, "malformed"),
        (b'{"body": {"prompt": "%b"}, "custom_id": "q2"}' % (b"x" * MAX_LINE), "q2", "characters"),
        (b"x" * (2 * MAX_LINE + 5), None, "characters"),
        (b'{"body":' + b"[" * 100_000, None, "recursion"),
    ],
    ids=range(16),
)
def test_a_bad_line_is_named_and_spoils_no_other(tmp_path, line, name, why):
    (source := tmp_path / "in").write_bytes(
        b"\n".join([request(1).encode(), line, request(3).encode()])
    )
    with opened(source) as files:
        first, bad, last = files.left()
    assert (bad.number, bad.custom_id) == (2, name) and why in bad.problem
    assert (first.problem, last.problem, last.number) == ("", "", 3)


def test_a_run_that_is_cut_at_any_byte_continues_under_the_same_keys(tmp_path):
    source, output = write(tmp_path, map(request, range(3))), tmp_path / "out.jsonl"

    def finish():
        with opened(source) as files:
            for line in reversed(list(files.left())):
                files.write(line, None, {"code": "x"})
        assert files.done == files.failed == 3
        return output.read_bytes()

    with opened(source):
        opening = output.stat().st_size
    whole = finish()
    for length in range(opening, len(whole) + 1):
        output.write_bytes(whole[:length])
        assert finish() == whole
    assert [each["custom_id"] for each in results(tmp_path)] == ["q2", "q1", "q0"]
    output.unlink()
    assert finish() != whole, "a new run must not get an old one's answers"


def test_an_output_is_never_mixed_with_another_run_s_or_overwritten(tmp_path):
    source, output = write(tmp_path, [request(1)]), tmp_path / "out.jsonl"

    def refusal(generation=None):
        before = output.read_bytes()
        with pytest.raises(RingserveError) as raised, opened(source, generation):
            pass
        assert output.read_bytes() == before
        return str(raised.value)

    with opened(source) as files:
        assert "another command" in refusal()
        files.write(next(files.left()), None, None)
    assert "--generation" in refusal(generation=2)
    output.write_bytes(2 * output.read_bytes())
    assert "line 2 of" in refusal()
    write(tmp_path, [request(1, tokens=9)])
    assert "another input" in refusal()
    output.write_text(request(1))
    assert "something else" in refusal()


@pytest.mark.parametrize(
    "save",
    ["\n".join, "\r\n\r\n".join, lambda lines: "\ufeff" + "\n".join(lines) + "\n\n"],
    ids=["no last line break", "blank lines", "a byte order mark"],
)
def test_an_output_that_a_user_has_filtered_keeps_every_answer(tmp_path, save):
    source, output = write(tmp_path, map(request, range(3))), tmp_path / "out.jsonl"
    with opened(source) as files:
        for line in files.left():
            files.write(line, {"body": {"text": "a\u2028b\x85"}}, None)
    first, _, last = output.read_text().splitlines()
    output.write_bytes(kept := save([json.dumps(json.loads(first)), last]).encode())
    with opened(source) as files:
        [line] = files.left()
        files.write(line, None, None)
    assert output.read_bytes().startswith(kept)
    saved = [json.loads(each) for each in output.read_text("utf-8-sig").splitlines() if each]
    assert [each["custom_id"] for each in saved] == ["q0", "q2", "q1"]


@pytest.mark.parametrize("numbers", [[0, 7, 2], [0], [0, 1, 2, 3]])
def test_no_line_is_sent_that_the_input_lacked_at_the_start(tmp_path, numbers):
    with opened(write(tmp_path, map(request, range(3)))) as files:
        write(tmp_path, map(request, numbers))
        sent = [line.custom_id for line in files.left()]
    assert sent == ["q0", "q1", "q2"][: len(sent)] and files.input_has_changed


@pytest.mark.parametrize("change", ["rename", "rewrite"])
def test_an_output_that_is_replaced_during_the_run_stops_it(tmp_path, change):
    output = tmp_path / "out.jsonl"
    with opened(write(tmp_path, map(request, range(2)))) as files:
        first, second = files.left()
        files.write(first, None, None)
        if change == "rename":
            output.write_bytes(output.rename(tmp_path / "old").read_bytes())
        else:
            output.write_bytes(b"")
        with pytest.raises(RingserveError, match="moved or changed"):
            files.write(second, None, None)


def test_a_run_that_is_continued_keeps_its_default_model(tmp_path):
    with opened(source := write(tmp_path, [request(1)])):
        pass
    with opened(source) as files:
        assert (files.default_model(["new", "m"]), files.default_model(["new"])) == ("m", None)


def test_an_outage_is_counted_from_its_start_and_load_is_none():
    outage = Outage()
    for now in range(0, 3000, 100):
        outage.note_load(now, "busy")
    outage.note(3000, "a restart")
    for now in range(5000, 5601, 5):
        outage.note(now, "no ring")
    with pytest.raises(RingserveError, match="no ring"):
        outage.note(5605, "no ring")


@pytest.mark.parametrize("places", [1, 700, 10**6])
def test_the_window_fills_the_rings_and_queues_little_more(places):
    window = Window(4096)
    for _ in range(40_000):
        window.note(max(1, window.size / places), 10)
    assert min(places, 4096) <= window.size <= 3.1 * max(places, LEAST_REQUESTS)


def batch(cluster, *options):
    return ["batch", cluster.root / "in.jsonl", cluster.root / "out.jsonl", *options]


def begin(cluster, lines, *options):
    """Start the command, and return once its output has so many lines."""
    process, output = (
        cluster.spawn(cluster.argv(*batch(cluster, *options))),
        cluster.root / "out.jsonl",
    )
    wait_for(lambda: output.exists() and output.read_bytes().count(b"\n") >= lines, "results")
    return process


def test_a_file_runs_through_a_killed_command_and_gateway_and_a_reload(cluster):
    lines = [request(number, tokens=5 + number % 20) for number in range(1200)]
    write(cluster.root, [*lines, "oops", request(-1, body={"prompt": "x", "max_tokens": "x"})])
    cluster.up(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    first = begin(cluster, 100)
    first.kill()
    first.wait()
    second = begin(cluster, 250)
    cluster.kill("gw1")
    wait_for(lambda: (cluster.root / "out.jsonl").read_bytes().count(b"\n") >= 500, "results")
    cluster.restart("gw1")
    second.send_signal(signal.SIGINT)
    assert "the same command continues" in second.communicate()[1] and second.returncode == 130
    third = begin(cluster, 700)
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    assert third.wait() == 0
    assert cluster.json(*batch(cluster)) == {"lines": 1202, "done": 1202, "failed": 2}

    by_name = {each["custom_id"]: each for each in results(cluster.root)}
    assert len(by_name) == 1202 and by_name[None]["error"]["message"].startswith("line 1201: ")
    assert by_name["q-1"]["response"]["status_code"] == 400
    oracle, tokens = Oracle(), 0
    for line in map(json.loads, lines):
        answer = by_name[line["custom_id"]]["response"]["body"]
        model = cluster.model(int(answer["system_fingerprint"].removeprefix("generation-")))
        assert answer["choices"][0]["text"] == oracle.answer(str(model), line["body"], 999).text
        tokens += answer["usage"]["completion_tokens"]
    [bill] = cluster.json("usage", "--by", "tenant", "--tenant", "default")["tenants"]
    assert (bill["completed"], bill["completion_tokens"]) == (1200, tokens)


def test_a_file_with_no_good_line_fails(cluster):
    write(cluster.root, [f"[{request(1)}]"])
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    assert cluster.run(*batch(cluster), check=False).returncode == 1
    assert "got `array`" in results(cluster.root)[0]["error"]["message"]


def test_lines_that_are_left_when_their_generation_retires_stay_open(cluster):
    write(cluster.root, (request(number) for number in range(1000)))
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    for wrong in (["--generation", 7], ["--url", "127.0.0.1:1"]):
        assert cluster.run(*batch(cluster, *wrong), check=False).returncode == 1
        assert not results(cluster.root)
    process = begin(cluster, 50, "--generation", 1)
    process.kill()
    process.wait()
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    done = cluster.run(*batch(cluster, "--generation", 1), check=False)
    assert done.returncode == 1 and "generation 1 is no longer served" in done.stderr
    ends = {
        each["error"]["code"] if each["error"] else each["response"]["body"]["system_fingerprint"]
        for each in results(cluster.root)
    }
    assert ends == {"generation-1"}


FAILS_LATE = """
import sys
from ringserve.cli import main
from ringserve.gateway.answers import Answers, ApiError
release = Answers._release
codes = {"1": ["model_error"] * 6, "2": ["no_ring"] * 3, "3": ["stalled"]}
codes["4"] = ["invalid_value"] * 6
def fail_late(self, now, request, draft):
    if left := codes.get(request.arrival.key.rpartition("_")[2]):
        self._announce(request)
        self._roster.fail(request, ApiError(left.pop(), "it failed"))
    else:
        release(self, now, request, draft)
Answers._release = fail_late
sys.exit(main())
"""
"""A gateway whose first answers to some lines fail after a keep-alive."""


def test_a_line_that_keeps_failing_late_is_an_error_unless_the_cluster_is_at_fault(cluster):
    write(cluster.root, map(request, range(1, 6)))
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    [gateway] = cluster.role("gateway")
    cluster.kill(gateway.name)
    gateway.argv[1 : gateway.argv.index("gateway")] = ["-c", FAILS_LATE]
    cluster.restart(gateway)
    wait_for(lambda: listens(urlsplit(cluster.gateways[0]).port), "the gateway")
    assert cluster.json(*batch(cluster)) == {"lines": 5, "done": 5, "failed": 2}
    errors = {each["custom_id"]: each["error"] for each in results(cluster.root)}
    assert errors == dict.fromkeys(("q2", "q3", "q5")) | {
        "q1": {"code": "model_error", "message": "line 1: it failed"},
        "q4": {"code": "invalid_value", "message": "line 4: it failed"},
    }
    [bill] = cluster.json("usage", "--by", "tenant", "--tenant", "default")["tenants"]
    # One more token showed that the model works, before the first line was blamed.
    assert (bill["completed"], bill["completion_tokens"]) == (3 + 1, 3 * 8 + 1)


def test_a_file_runs_over_https_through_a_killed_gateway(cluster, monkeypatch):
    write(cluster.root, map(request, range(400)))
    issued, pem = certificate(), cluster.root / "site.pem"
    pem.write_text(issued.chain + issued.key)
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    [gateway], port = cluster.role("gateway"), urlsplit(cluster.gateways[0]).port
    cluster.kill(gateway.name)
    gateway.argv += ["--tls-cert", str(pem)]
    cluster.restart(gateway)
    wait_for(lambda: listens(port), "the gateway")
    url = "--url", f"https://127.0.0.1:{port}"
    assert "CERTIFICATE_VERIFY_FAILED" in cluster.run(*batch(cluster, *url), check=False).stderr
    monkeypatch.setenv("SSL_CERT_FILE", str(pem))
    process = begin(cluster, 50, *url)
    cluster.kill(gateway.name)
    cluster.restart(gateway)
    assert process.wait() == 0
    assert [each["error"] for each in results(cluster.root)] == [None] * 400
