"""The files of `ringserve batch`."""

import json


def request(number, tokens=8, **more):
    body = {"prompt": f"w{number} é", "max_tokens": tokens, "seed": number, "ignore_eos": True}
    line = {"custom_id": f"q{number}", "method": "POST", "url": "/v1/completions", "body": body}
    return json.dumps(line | more, ensure_ascii=False)


def write(folder, lines, encoding="utf-8", end="\n"):
    (path := folder / "in.jsonl").write_bytes(end.join(lines).encode(encoding))
    return path


def results(folder):
    return [json.loads(line) for line in (folder / "out.jsonl").read_bytes().splitlines()]
