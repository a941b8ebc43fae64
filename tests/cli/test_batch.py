"""`ringserve batch`: its files, its window, and whole runs through faults."""

import json
import signal
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest

from ringserve.cli.batch import LEAST_REQUESTS, Window
from ringserve.cli.batch_files import MAX_LINE, Files
from ringserve.proof.local import wait_for
from ringserve.proof.oracle import Oracle
from ringserve.system.errors import RingserveError
from tests.faults.scenario import BRISK, EAST, listens


def request(number, tokens=8, **more):
    body = {"prompt": f"w{number} é", "max_tokens": tokens, "seed": number, "ignore_eos": True}
    line = {"custom_id": f"q{number}", "method": "POST", "url": "/v1/completions", "body": body}
    return json.dumps(line | more, ensure_ascii=False)


def write(folder, lines, encoding="utf-8", end="\n"):
    (path := folder / "in.jsonl").write_bytes(end.join(lines).encode(encoding))
    return path


@contextmanager
def opened(source, generation=None):
    with source.with_name("out.jsonl").open("a+b") as output:
        files = Files(source, output, generation)
        files.begin()
        yield files


def results(folder):
    return [json.loads(line) for line in (folder / "out.jsonl").read_bytes().splitlines()]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_file_as_windows_saves_it_is_the_same_run(tmp_path, encoding):
    with opened(write(tmp_path, [request(1), request(2)])) as files:
        clean = [(files.id(line), line) for line in files.left()]
    with opened(write(tmp_path, [request(1), request(2), "", ""], encoding, "\r\n")) as files:
        assert [(files.id(line), line) for line in files.left()] == clean
    assert json.loads(clean[0][1].body) == json.loads(request(1))["body"] | {"service_tier": "flex"}


@pytest.mark.parametrize(
    ("line", "name", "why"),
    [
        (b"{", None, "truncated"),
        (b"[]", None, "object"),
        (b'{"url": "/v1/completions", "body": {}}', None, "custom_id"),
        (request(1).encode(), "q1", "line 1 has the same"),
        (request(2, url="/v1/embeddings").encode(), "q2", "/v1/embeddings"),
        (request(2, method="GET").encode(), "q2", "GET"),
        (request(2).encode("cp1252"), None, "UTF-8"),
        (b"x" * (2 * MAX_LINE + 5), None, "characters"),
        (b'{"body":' + b"[" * 100_000, None, "recursion"),
    ],
    ids=range(9),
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


def test_lines_that_are_left_when_their_generation_retires_become_errors(cluster):
    write(cluster.root, (request(number) for number in range(1000)))
    cluster.up(cluster.plan(EAST, stand_in=BRISK))
    for wrong in (["--generation", 7], ["--url", "127.0.0.1:1"]):
        assert cluster.run(*batch(cluster, *wrong), check=False).returncode == 1
        assert not results(cluster.root)
    process = begin(cluster, 50, "--generation", 1)
    process.kill()
    process.wait()
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    assert cluster.json(*batch(cluster, "--generation", 1))["done"] == 1000
    ends = {
        each["error"]["code"] if each["error"] else each["response"]["body"]["system_fingerprint"]
        for each in results(cluster.root)
    }
    assert ends == {"generation-1", "generation_retired"}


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
    assert (bill["completed"], bill["completion_tokens"]) == (3, 3 * 8)
