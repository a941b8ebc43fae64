"""A killed host that returns at once under a new name loses its last rows.

No word of the kill reaches the loader, as when a container's network goes first. The folder is
intact. In the control, the new agent starts only once the loader has given the old one up.
"""

import contextlib
import http.client
import json
import os
import signal
import time
from pathlib import Path

import desk
from desk import behind_relay, moment
from rig import CONTROL, main, wait_for


def pump(_relay, source, sink):
    """Pass bytes on, but not the connection's end."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)


def family(pid):
    lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    return [pid, *(each for child in " ".join(lists).split() for each in family(int(child)))]


def is_connected(rig, name):
    return any(node["name"] == name and node["connected"] for node in rig.status()["nodes"])


def scenario(rig):
    desk.Relay._pump = pump
    rig.boot(hosts=())
    _, folder = behind_relay(rig)
    rig.node("agent", "h1", folder=folder)
    rig.joined(2)
    rig.run("load", rig.plan("a", 1, hosts=("h1",), settings="batch_ms = 3"))
    rig.run("usage")
    client = http.client.HTTPConnection(rig.address("gw1"))
    body = {"model": "m", "prompt": "a", "max_tokens": 4000, "ignore_eos": True, "stream": True}
    client.request("POST", "/v1/completions", json.dumps(body))
    stream = client.getresponse()
    time.sleep(3)
    for pid in family(rig.processes["h1"].pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    rig.stop("h1", signal.SIGKILL)
    stream.close()
    client.close()
    killed = time.monotonic()
    if CONTROL:
        wait_for("h1's silence", lambda: not is_connected(rig, "h1"))
        print(f"h1 was given up after {time.monotonic() - killed:.0f} s")
    new = {"h1": "h3", rig.address("h1"): rig.address("h3")}
    rig.commands["h3"] = [new.get(word, word) for word in rig.commands["h1"]]
    rig.start("h3")
    wait_for("h3", lambda: is_connected(rig, "h3") and not is_connected(rig, "h1"))
    rig.run("replace", "h1", "--with", "h3", "--no-wait")  # So that the placement has ended too.
    time.sleep(10)
    report = rig.json("usage", "--by", "tenant", "--until", moment())
    [line] = report["tenants"]
    ran = line["prompt_tokens"] - line["cached_tokens"] + line["completion_tokens"] - 1
    gaps = [gap["cause"] for gap in report["gap_details"]]
    return line["rows"] < ran or bool(gaps), f"{line['rows']} of {ran} rows are booked: {gaps}"


main(scenario)
