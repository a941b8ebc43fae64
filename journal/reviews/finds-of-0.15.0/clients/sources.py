"""Tiny Llama folders, and one loopback server that is both a web server and a mock of the hub."""

import array
import hashlib
import http.server
import json
import random
import re
import threading
from urllib.parse import unquote


def llama(rig, name, seed, layers=4, shards=1, hidden=32, vocab=259, change=None):
    """Random weights. `change(tensors)` may alter them before they are written."""
    rng, folder = random.Random(seed), rig.root / "models" / name
    folder.mkdir(parents=True, exist_ok=True)
    shapes = {"model.embed_tokens.weight": (vocab, hidden)}
    for layer in range(layers):
        for part in "input_layernorm", "post_attention_layernorm":
            shapes[f"model.layers.{layer}.{part}.weight"] = (hidden,)
        for part in [f"self_attn.{each}" for each in "qkvo"] + ["mlp.gate", "mlp.up", "mlp.down"]:
            shapes[f"model.layers.{layer}.{part}_proj.weight"] = hidden, hidden
    shapes |= {"model.norm.weight": (hidden,), "lm_head.weight": (vocab, hidden)}
    tensors = {
        key: [rng.gauss(0, 0.3) for _ in range(shape[0] * shape[1])]
        if shape[1:]
        else [rng.gauss(1, 0.01) for _ in range(shape[0])]
        for key, shape in shapes.items()
    }
    if change:
        change(tensors)
    files = {
        key: f"model-{at * shards // len(shapes) + 1:05}-of-{shards:05}.safetensors"
        if shards > 1
        else "model.safetensors"
        for at, key in enumerate(shapes)
    }
    for file in set(files.values()):
        head, data = {"__metadata__": {"format": "pt"}}, bytearray()
        for key in (key for key in shapes if files[key] == file):
            raw = array.array("f", tensors[key]).tobytes()
            span = [len(data), len(data) + len(raw)]
            head[key] = {"dtype": "F32", "shape": shapes[key], "data_offsets": span}
            data += raw
        text = json.dumps(head).encode()
        text += b" " * (-len(text) % 8)
        (folder / file).write_bytes(len(text).to_bytes(8, "little") + text + data)
    odd = [*range(33), *range(127, 161), 173]
    special = ["<|im_start|>", "<|im_end|>", "<|sep|>"]
    pieces = [chr(256 + odd.index(b) if b in odd else b) for b in range(256)] + special
    level = {
        "type": "ByteLevel",
        "add_prefix_space": False,
        "trim_offsets": False,
        "use_regex": False,
    }
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    flags["special"] = True
    small = {
        "config.json": {
            "model_type": "llama",
            "num_hidden_layers": layers,
            "hidden_size": hidden,
            "vocab_size": vocab,
            "intermediate_size": hidden,
            "num_attention_heads": 2,
            "max_position_embeddings": 2048,
            "eos_token_id": 257,
        },
        "tokenizer_config.json": {"eos_token": "<|im_end|>"},
        "tokenizer.json": {
            "added_tokens": [dict(id=256 + i, content=n, **flags) for i, n in enumerate(special)],
            "pre_tokenizer": level,
            "decoder": level,
            "model": {"type": "BPE", "merges": [], "vocab": {p: i for i, p in enumerate(pieces)}},
        },
    }
    if shards > 1:
        small["model.safetensors.index.json"] = {"metadata": {}, "weight_map": files}
    for file, content in small.items():
        (folder / file).write_text(json.dumps(content))
    return folder


def server(rig):
    """Serves the rig's models with strong ETags and ranges. The folder NAME is also the hub's
    repository acme/NAME. `hook(request)` may wait, or give a status."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, *_):
            pass

        def reply(self, status, body=b"", headers=None):
            if headers is None:
                headers = {}
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, str(value))
            self.end_headers()
            web.log.append((self.command, self.path, self.headers.get("Range"), status))
            if self.command == "GET":
                web.sent += len(body)
                self.wfile.write(body)

        def do_GET(self):
            if refusal := web.hook(self):
                return self.reply(refusal) if refusal > 0 else None
            name, more = unquote(self.path.partition("?")[0]).lstrip("/"), {}
            if api := re.match(r"api/models/acme/([^/]+)(/tree)?", name):
                return self.reply(200, json.dumps(listing(*api.groups())).encode())
            if hub := re.match(r"acme/([^/]+)/resolve/[^/]+/(.*)", name):
                name, more = f"{hub[1]}/{hub[2]}", {"X-Repo-Commit": commit(hub[1])}
            if not (path := rig.root / "models" / name).is_file():
                return self.reply(404)
            data = path.read_bytes()
            more["ETag"] = f'"{oid(path.name, data)}"'
            if not (asked := re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))):
                return self.reply(200, data, more)
            first, last = int(asked[1]), min(int(asked[2] or len(data)), len(data) - 1)
            if first > last:
                return self.reply(416)
            more["Content-Range"] = f"bytes {first}-{last}/{len(data)}"
            return self.reply(206, data[first : last + 1], more)

        do_HEAD = do_GET

    def oid(name, data):
        if name.endswith(".safetensors"):
            return hashlib.sha256(data).hexdigest()
        return hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest()

    def entries(repo):
        for path in sorted((rig.root / "models" / repo).iterdir()):
            found, size = oid(path.name, path.read_bytes()), path.stat().st_size
            lfs = {"lfs": {"oid": found, "sha256": found, "size": size, "pointerSize": 134}}
            entry = {"type": "file", "path": path.name, "rfilename": path.name, "size": size}
            yield entry | {"oid": found[:40], "blobId": found[:40]} | (lfs if found[40:] else {})

    def commit(repo):
        return hashlib.sha1(json.dumps(list(entries(repo))).encode()).hexdigest()

    def listing(repo, tree):
        files = list(entries(repo))
        return files if tree else {"id": f"acme/{repo}", "sha": commit(repo), "siblings": files}

    host, port = rig.address("web").split(":")
    http.server.ThreadingHTTPServer.request_queue_size = 128
    web = http.server.ThreadingHTTPServer((host, int(port)), Handler)
    web.handle_error = lambda *_: None
    web.hook, web.sent, web.log, web.url = lambda request: 0, 0, [], f"http://{host}:{port}"
    threading.Thread(target=web.serve_forever, daemon=True).start()
    rig.cleanups.append(web.shutdown)
    rig.env |= {"HF_ENDPOINT": web.url, "HF_HOME": str(rig.root / "hf"), "HF_HUB_DISABLE_XET": "1"}
    rig.env["HF_HUB_DISABLE_PROGRESS_BARS"] = "1"
    return web
