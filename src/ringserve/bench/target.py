"""The cluster under test: one that the benchmark starts and throws away, or one that runs."""

import ctypes
import json
import secrets
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ringserve.bench.shape import MODEL_NAME, Shape
from ringserve.bench.verify import Weights
from ringserve.errors import RingserveError

START_LIMIT_S = 600
STOP_LIMIT_S = 60
LOG_TAIL_CHARS = 2000
_PR_SET_PDEATHSIG = 1


@dataclass
class Target:
    command: Sequence[str]
    folder: Path
    """The cluster folder."""
    urls: tuple[str, ...]
    model: str
    keys: tuple[str, ...]
    weights: Weights
    reload_plan: Path | None = None
    start_s: float | None = None

    def ask(self, *arguments: str) -> str:
        return _run([*self.command, *arguments, "--cluster", str(self.folder)])

    def nodes(self) -> list[dict[str, Any]]:
        """The cluster's nodes, if `up` runs it on this machine."""
        path = self.folder / "nodes.json"
        listed = json.loads(path.read_bytes()) if path.exists() else {"gateways": []}
        return list(listed["nodes"]) if self.urls[0] in listed["gateways"] else []

    def serving(self) -> int:
        loads = json.loads(self.ask("status", "--json"))["loads"]
        return max(int(load["generation"]) for load in loads if load["state"] == "serving")


def _run(argv: Sequence[str]) -> str:
    try:
        done = subprocess.run(argv, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    except OSError as error:
        raise RingserveError(f"cannot run {argv[0]}: {error}") from error
    if done.returncode:
        raise RingserveError(f"`{' '.join(argv)}` failed: {done.stderr[-LOG_TAIL_CHARS:].strip()}")
    return done.stdout


def served_model(url: str, keys: Sequence[str]) -> str:
    headers = {"Authorization": f"Bearer {keys[0]}"} if keys else {}
    request = urllib.request.Request(f"{url.rstrip('/')}/v1/models", headers=headers)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))  # As the streams go.
    try:
        with direct.open(request, timeout=10) as response:
            return str(json.load(response)["data"][0]["id"])
    except (OSError, ValueError, LookupError) as error:
        raise RingserveError(f"{url} names no model that it serves: {error}") from error


@contextmanager
def throwaway(
    command: Sequence[str],
    work: Path,
    shape: Shape,
    options: Sequence[str],
    *,
    seed: int,
    tenants: int,
) -> Iterator[Target]:
    """Run `up` with `options` in `work`, and have other weights and a plan ready for a reload."""
    for number, name in enumerate(("first", "second")):
        model = ["--layers", str(shape.layers), "--seed", str(seed + number)]
        _run([*command, "stand-in", str(work / name), *model])
        (work / f"{name}.toml").write_text(shape.plan(work / name))
    folder, log = work / "cluster", work / "up.log"
    argv = [*command, "up", str(work / "first.toml"), "--cluster", str(folder), "--port", "0"]
    argv += options
    keys = tuple(secrets.token_hex(16) for _ in range(tenants if tenants > 1 else 0))
    if keys:
        (work / "keys.toml").write_text("".join(f't{n} = "{k}"\n' for n, k in enumerate(keys)))
        argv += ["--api-keys", str(work / "keys.toml")]
    prctl, began = ctypes.CDLL(None).prctl, time.monotonic()
    with log.open("wb") as output:
        up = subprocess.Popen(
            argv,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            # A benchmark that is killed must not leave a cluster behind.
            preexec_fn=lambda: prctl(_PR_SET_PDEATHSIG, signal.SIGTERM),
        )
    try:
        while not (folder / "nodes.json").exists():
            if up.poll() is not None or time.monotonic() > began + START_LIMIT_S:
                tail = log.read_text(errors="replace")[-LOG_TAIL_CHARS:]
                raise RingserveError(f"the cluster did not start:\n{tail}")
            time.sleep(0.02)
        start_s = time.monotonic() - began
        urls = tuple(json.loads((folder / "nodes.json").read_bytes())["gateways"])
        target = Target(command, folder, urls, MODEL_NAME, keys, {}, work / "second.toml", start_s)
        target.weights = {target.serving(): work / "first", None: work / "second"}
        yield target
    finally:
        up.terminate()
        try:
            up.wait(STOP_LIMIT_S)
        except subprocess.TimeoutExpired:
            up.kill()
            up.wait()
