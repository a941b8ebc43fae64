"""The command against a gateway that misbehaves on purpose."""

import itertools
import json
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from ringserve.backends.answer import Options
from ringserve.backends.reference import Reference
from ringserve.backends.stand_in import write_model


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def do_GET(self):
        self.send(200, json.dumps({"data": [{"id": "fake"}]}))

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        flaw = self.server.flaw if next(self.server.count) == 2 else None
        if flaw == "refusal":
            return self.send(429, json.dumps({"error": {"code": "overloaded"}}))
        reference = self.server.reference
        prompt = reference.tokenizer.chat([(m["role"], m["content"]) for m in body["messages"]])
        tokens = reference.generate(prompt, Options(body["max_tokens"], ignore_eos=True))
        texts = [text.decode() for _, text, _ in tokens]
        usage = {"prompt_tokens": len(prompt), "completion_tokens": len(texts)}
        if flaw in ("wrong token", "wrong token, then cut"):
            texts[-1] = " wrong!"
        elif flaw == "skipped token":
            texts.pop()
        elif flaw == "repeated token":
            texts.append(texts[-1])
        elif flaw == "wrong usage":
            usage["prompt_tokens"] += 1
        events = [{"choices": [{"delta": {"content": text}}]} for text in texts]
        if flaw not in ("cut", "wrong token, then cut"):
            events += [{"choices": [{"delta": {}, "finish_reason": "length"}]}, {"usage": usage}]
        if flaw == "no usage":
            events.pop()
        if flaw == "mixed generations":
            events[0]["system_fingerprint"] = "generation-2"
        chunks = (json.dumps({"system_fingerprint": "generation-1"} | event) for event in events)
        return self.send(200, "".join(f"data: {chunk}\n\n" for chunk in [*chunks, "[DONE]"]))

    def send(self, status, text):
        self.send_response(status)
        self.send_header("Ringserve-Generation", "1")
        if text.startswith("data:"):
            self.send_header("Content-Type", "text/event-stream")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())


@pytest.fixture
def gateway(tmp_path):
    write_model(tmp_path, layers=2, seed=1)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.reference, server.count, server.flaw = Reference(tmp_path), itertools.count(), None
        server.handle_error = lambda *_: None  # The benchmark hangs up at its end.
        server.options = ["--url", f"http://127.0.0.1:{server.server_port}"]
        server.options += ["--weights", f"1={tmp_path}", "--warm", "0", "--window", "2"]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def start(*arguments):
    argv = [sys.executable, "-m", "ringserve", "bench", *map(str, arguments), "--json"]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(process):
    output, errors = process.communicate()
    return process.returncode, json.loads(output or "{}"), errors


@pytest.mark.parametrize(
    ("flaw", "message"),
    [
        ("wrong token", "where the reference has"),
        ("wrong token, then cut", "where the reference has"),
        ("skipped token", "came ''"),
        ("repeated token", "the reference has ''"),
        ("mixed generations", "generations [1, 2]"),
        ("wrong usage", "its prompt and completion tokens"),
        ("no usage", "no usage"),
    ],
)
def test_one_wrong_answer_fails_the_run(gateway, flaw, message):
    gateway.flaw = flaw
    status, figures, errors = finish(start("single", "--sessions", 4, *gateway.options))
    assert (status, figures["wrong"]) == (1, 1)
    assert message in errors


@pytest.mark.parametrize(("flaw", "code"), [("cut", "cut"), ("refusal", "overloaded")])
def test_a_failure_is_counted_and_is_no_wrong_answer(gateway, flaw, code):
    gateway.flaw = flaw
    status, figures, _ = finish(start("single", "--sessions", 4, *gateway.options))
    assert (status, figures["wrong"], figures["failed_by_code"]) == (0, 0, {code: 1})


def test_shards_together_open_the_conversations_of_one_client(gateway, tmp_path):
    def openings(*records):
        loads = [load for record in records for load in json.loads(record.read_text())["loads"]]
        requests = [request for load in loads for request in load["requests"]]
        return sorted((r[0], r[4], r[5]) for r in requests if r[0] < 2 and not r[2])

    options = ["chat", "--mix", "brief", "--rate", 200, "--seed", 5, *gateway.options]
    options += ["--start-at", time.time() + 15]
    whole, *parts = (tmp_path / f"{name}.json" for name in ("whole", "0", "1"))
    runs = [start(*options, "--save", whole)]
    for shard, part in enumerate(parts):
        runs.append(start(*options, "--shard", f"{shard}/2", "--processes", 2, "--save", part))
    assert [status for status, _, _ in map(finish, runs)] == [0, 0, 0]
    assert openings(*parts) == openings(whole) != []
    _, merged, _ = finish(start("merge", *parts))
    assert (merged["shards"], merged["client"]["processes"]) == ("2/2", 4)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--weights", "no-such-folder"], "no-such-folder"),
        (["--shard", "0/2"], "--seed and --start-at"),
        (["--rings", "2"], "its own plan"),
        (["--rate", "nan"], "not a number"),
    ],
)
def test_bad_options_are_refused_before_any_traffic(gateway, arguments, message):
    status, _, errors = finish(start("chat", *gateway.options, *arguments))
    assert status != 0
    assert message in errors
    assert next(gateway.count) == 0
