"""Which refusals `ringserve batch` saves as a line's error, against a scripted gateway."""

import argparse
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ringserve.cli import batch
from ringserve.gateway.api.errors import STATUS
from ringserve.system.errors import RingserveError
from tests.cli.batches import request, results, write


class Handler(BaseHTTPRequestHandler):
    """The server's `refuse` gives a body's error code, a proxy's status, or None for an answer."""

    def do_GET(self):
        if self.path == "/v1/models":
            self.reply(200, {"data": [{"id": name} for name in self.server.models]})
        else:
            self.answer(self.server.health, {})

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.bodies.append(body)
        model = body.get("model") or self.server.models[0]
        refusal = self.server.refuse(body) if model in self.server.models else "model_not_found"
        self.answer(refusal, {"model": model, "usage": {}})

    def answer(self, refusal, answer):
        if isinstance(refusal, str):
            self.reply(STATUS[refusal], {"error": {"code": refusal, "message": refusal}})
        else:
            self.reply(refusal or 200, "a proxy's page" if refusal else answer)

    def reply(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def gateway(tmp_path, monkeypatch):
    monkeypatch.setattr(batch.random, "uniform", lambda *_: 0.01)
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.models, server.bodies, server.health = ["big", "small"], [], None
    server.refuse = lambda _: None
    server.handle_error = lambda *_: None  # A run that stops hangs up on its requests.
    threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
    paths = [str(tmp_path / name) for name in ("in.jsonl", "out.jsonl")]
    batch.add_arguments(parser := argparse.ArgumentParser())

    def run():
        """Return why the command failed, if it did."""
        args = parser.parse_args([*paths, "--url", f"127.0.0.1:{server.server_port}"])
        args.known_so_far = {}
        try:
            return batch.run(args)
        except RingserveError as error:
            return str(error)

    server.batch = run
    write(tmp_path, map(request, range(3)))
    yield server
    server.shutdown()
    server.server_close()


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(batch, "GIVE_UP_S", 0.3)


def ends(folder):
    """Each saved line's error, or else the model that answered it."""
    saved = (folder / "out.jsonl").read_bytes().splitlines(keepends=True)
    return {
        each["custom_id"]: (each["error"] or {}).get("code") or each["response"]["body"]["model"]
        for each in map(json.loads, (line for line in saved if line.endswith(b"\n")))
    }


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize(
    "refusal",
    [
        *("model_not_found", "generation_not_found", "permission_denied", "invalid_api_key"),
        *("model_error", "internal_error", "stalled", "malformed_request"),
        *(200, 400, 404, 413, 500),
    ],
)
def test_a_refusal_that_may_not_be_the_line_s_fault_leaves_it_open(gateway, tmp_path, refusal):
    gateway.refuse = lambda _: refusal
    assert gateway.batch() and not ends(tmp_path)
    gateway.refuse = lambda _: None
    assert (gateway.batch(), ends(tmp_path)) == (None, dict.fromkeys(("q0", "q1", "q2"), "big"))


@pytest.mark.parametrize("code", ["invalid_value", "body_too_large", "model_error"])
def test_a_line_that_is_at_fault_gets_its_error(gateway, tmp_path, code):
    gateway.refuse = lambda body: code if body.get("seed") == 1 else None
    assert (gateway.batch(), ends(tmp_path)) == (None, {"q0": "big", "q1": code, "q2": "big"})


def test_no_other_model_answers_while_the_run_s_is_away(gateway, tmp_path):
    class Away(list):
        def __contains__(self, model):
            if len(gateway.bodies) > 10:
                gateway.models = ["small", "big"]
            return model == "small"

    def unload(_):
        gateway.models, gateway.refuse = Away(["small"]), lambda _: None
        return "no_ring"

    gateway.refuse = unload
    assert (gateway.batch(), set(ends(tmp_path).values())) == (None, {"big"})


@pytest.mark.parametrize("refusal", ["model_not_found", "no_ring", "model_error", 413])
def test_lines_that_are_turned_away_keep_no_others_from_their_answers(
    gateway, tmp_path, monkeypatch, refusal
):
    monkeypatch.setattr(batch, "LEAST_REQUESTS", 2)
    models = ["small"] * 8 + ["big"] * 2
    write(tmp_path, (request(n, body={"model": model}) for n, model in enumerate(models)))

    def refuse(body):
        return refusal if body["model"] == "small" and len(ends(tmp_path)) < 2 else None

    gateway.refuse = refuse
    assert (gateway.batch(), sorted(ends(tmp_path).values())) == (None, sorted(models))


def test_a_new_run_is_refused_if_a_line_s_model_is_not_served(gateway, tmp_path):
    write(tmp_path, [request(1), request(2, body={"model": "bgi"})])
    assert "line 2: the model 'bgi'" in gateway.batch()
    assert not (gateway.bodies or results(tmp_path))


@pytest.mark.usefixtures("impatient")
def test_a_dead_ring_stops_the_run_though_the_gateway_holds_its_lines(gateway, monkeypatch):
    monkeypatch.setattr(batch, "PROGRESS_S", 0.05)
    stopped = threading.Event()
    gateway.health, gateway.refuse = "no_ring", lambda _: stopped.wait(60) and "no_ring"
    assert "no ring can answer" in gateway.batch()
    stopped.set()


def test_a_run_whose_name_has_no_model_goes_on_with_its_answers_model(gateway, tmp_path):
    """Release 0.14.0 began it, and bound its second line's key to a body with no model."""
    assert gateway.batch() is None
    output = tmp_path / "out.jsonl"
    [first] = (line for line in output.read_bytes().splitlines(True) if b'"q0"' in line)
    output.write_bytes(re.sub(rb"(?<=batch_req_.{16}).{32}", b"5a" * 16, first))

    def refuse(body):
        if body["seed"] == 1 and "model" in body:
            gateway.models = ["big", "small"]
            return "idempotency_key_reused"
        return None

    gateway.models, gateway.refuse = ["small", "big"], refuse
    assert (gateway.batch(), ends(tmp_path)) == (None, dict.fromkeys(("q0", "q1", "q2"), "big"))


def suits_0_14_0(output):
    """Its command refuses an output that begins in any other way."""
    return bool(re.match(rb'{"id":"batch_req_[0-9a-f]{48}_', output.read_bytes()))


def test_an_earlier_command_cannot_continue_a_run_whose_bodies_it_would_change(gateway, tmp_path):
    output = tmp_path / "out.jsonl"
    assert gateway.batch() is None and not suits_0_14_0(output)
    first = output.read_bytes().splitlines(True)[0]
    output.write_bytes(re.sub(rb"(?<=batch_req_.{16}).{33}", b"5a" * 16 + b"_", first))
    assert suits_0_14_0(output)  # As if it had begun the run.
    assert gateway.batch() is None and not suits_0_14_0(output)
    sent = len(gateway.bodies)
    assert gateway.batch() is None and len(gateway.bodies) == sent
    assert ends(tmp_path) == dict.fromkeys(("q0", "q1", "q2"), "big")


def test_an_earlier_command_can_continue_a_run_whose_lines_name_their_models(gateway, tmp_path):
    write(tmp_path, [request(0, body={"model": "small", "prompt": "a"})])
    assert gateway.batch() is None and suits_0_14_0(tmp_path / "out.jsonl")
