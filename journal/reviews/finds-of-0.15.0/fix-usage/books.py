"""What the scripts about bills share: plans, streams and reports."""

import contextlib
import glob
import http.client
import json
import os
import signal

from rig import Broken


def plan(rig, name, rings, seed=1, settings="", limits="", standby=(), model_name="m"):
    """`rings` maps each ring's name to its hosts."""
    model = rig.root / "models" / f"v{seed}"
    if not model.exists():
        rig.run("stand-in", model, "--layers", 8, "--seed", seed, cluster=False)
    text = f'name = "{model_name}"\nmodel = "{model}"\n[stand_in]\nload_s = 0\n{settings}\n'
    text += f"[limits]\n{limits}\n"
    for ring, hosts in rings.items():
        each = 8 // len(hosts)
        stages = ", ".join(
            f'{{ host = "{host}", layers = "{i * each}-{(i + 1) * each - 1}" }}'
            for i, host in enumerate(hosts)
        )
        text += f'[[rings]]\nname = "{ring}"\nstandby = {json.dumps(list(standby))}\n'
        text += f"stages = [{stages}]\n"
    path = rig.root / f"{name}.toml"
    path.write_text(text)
    return path


def send(address, body, headers=None, path="/v1/completions", timeout=60):
    connection = http.client.HTTPConnection(address, timeout=timeout)
    connection.request("POST", path, json.dumps(body), headers or {})
    return connection


def events(response):
    """The id and the JSON of each whole event."""
    name = data = None
    while line := response.readline():
        line = line.strip()
        if line.startswith(b"id:"):
            name = line[3:].strip().decode()
        elif line.startswith(b"data:"):
            data = line[5:].strip()
        elif not line and data:
            if data != b"[DONE]":
                yield name, json.loads(data)
            data = None


def report(rig, *args):
    return rig.json("usage", "--require-complete", *args)


def line_of(rig, completion):
    [line] = report(rig, "--by", "request", "--request", completion)["requests"]
    return line


def rows_by_formula(line):
    return line["prompt_tokens"] - line["cached_tokens"] + line["completion_tokens"] - 1


def brief(line):
    names = "prompt_tokens", "cached_tokens", "completion_tokens", "rows", "repeated_rows"
    return ", ".join(f"{name} {line[name]}" for name in names)


def faked_clock(rig, name, passing=False):
    """Return the variables for a process whose wall clock can be set, and the way to set it.

    With `passing` its monotonic clock moves too, so that to this process the time has passed.
    """
    found = glob.glob(os.environ.get("LIBFAKETIME", "/usr/lib/*/faketime/libfaketimeMT.so.1"))
    if not found:
        raise Broken("libfaketime is not installed")
    path = rig.root / f"{name}.clock"

    def set_ahead(seconds):
        path.with_suffix(".new").write_text(f"{seconds:+d}\n")
        path.with_suffix(".new").rename(path)

    set_ahead(0)
    variables = {
        "LD_PRELOAD": found[0],
        "FAKETIME_TIMESTAMP_FILE": str(path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "0" if passing else "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    return variables, set_ahead


def start_with(rig, name, variables):
    plain, rig.env = rig.env, {**rig.env, **variables}
    try:
        rig.start(name)
    finally:
        rig.env = plain


def family(pid):
    """A process and all that it has started."""
    found = [pid]
    for each in found:
        for path in glob.glob(f"/proc/{each}/task/*/children"):
            with contextlib.suppress(OSError), open(path) as file:
                found += map(int, file.read().split())
    return found


def crash(rig, name):
    """Kill a node and all its processes at once."""
    pids = family(rig.processes[name].pid)
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    rig.processes.pop(name).wait()


def destroy(rig, name):
    """The machine is gone for good."""
    crash(rig, name)
    rig.forget_memory(name)
