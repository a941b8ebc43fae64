#!/usr/bin/env python3
"""A cluster is recovered from Monday's backup. Then Tuesday's turns up, and is restored as the manual says.

The three holders run and have the whole recovered log, so the loader should only catch up from them.
With --control, Monday's backup is restored the second time too. With --hang, Monday's backup ends with a
record of usage and not of a key, and the loader then never starts.
"""

import json
import shutil
import socket
import sqlite3
import sys
import time

import msgspec
from rig import CONTROL, Broken, main, wait_for

NODES = ["gw1", "h1", "h2"]


def usage_floor(backup):
    """Only to know when the ledger has begun to release old records, as any used ledger does."""
    with sqlite3.connect(f"file:{backup}/log.sqlite?immutable=1", uri=True) as db:
        return msgspec.msgpack.decode(db.execute("SELECT extent FROM log_extent").fetchone()[0])[2][3]


def restore(rig, backup):
    for file in rig.state("loader").glob("*.sqlite*"):
        file.unlink()
    shutil.copytree(backup, rig.state("loader"), dirs_exist_ok=True)


def export(rig, until):
    done = rig.run("usage", "--by", "tenant", "--until", until, "--csv", "--require-complete", check=False)
    return (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1][:300]


def scenario(rig):
    rig.boot()
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 100", extra="[limits]\ntoken_gap_ms = 5000"))
    for number in range(6):
        rig.answer(prompt=f"question {number}", max_tokens=2)
    print("Monday:", export(rig, int(time.time())))
    if "--hang" not in sys.argv:
        rig.ask(headers={"Idempotency-Key": "monday"}, max_tokens=2)
    rig.run("backup", monday := rig.root / "monday")

    clients = []
    for number in range(400):  # Long answers and a few dozen reports make the ledger's stream pass 1 MiB.
        body = json.dumps({"model": "m", "prompt": f"q{number}", "max_tokens": 900, "ignore_eos": True, "stream": True})
        host, port = rig.addresses["gw1"].split(":")
        clients.append(client := socket.create_connection((host, int(port))))
        client.sendall(f"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    for number in range(30):
        for _ in range(5):
            rig.run("usage", "--by", "tenant")
        rig.run("backup", tuesday := rig.root / f"tuesday{number}")
        if usage_floor(tuesday):
            break
    else:
        raise Broken("the ledger released nothing")
    for client in clients:
        client.close()

    rig.stop_all([*NODES, "loader"])
    for name in NODES:
        shutil.rmtree(rig.state(name))
    restore(rig, monday)
    for name in "loader", *NODES:
        rig.start(name)
    rig.joined(len(NODES))
    rig.run("recover", "--yes")
    for number in range(4):
        rig.answer(prompt=f"after the recovery {number}", max_tokens=2)
    for _ in range(2):
        for gap in rig.usage()["gap_details"]:
            rig.run("usage", "--accept", gap["id"])
    time.sleep(1)
    invoice = export(rig, until := int(time.time()))
    if not invoice.endswith(",true"):
        raise Broken(invoice)
    wait_for("three holders", lambda: "the loader" not in rig.status()["holders"])

    seen = []
    for backup in (monday if CONTROL else tuesday), None:
        rig.stop("loader")
        restore(rig, backup) if backup else shutil.rmtree(rig.state("loader"))
        rig.start("loader")
        try:
            rig.joined(len(NODES))
        except Broken:
            return True, f"the loader has not started in 60 s; its last line: {rig.log('loader').splitlines()[-1]}"
        time.sleep(12)
        seen.append(export(rig, until))
        print(seen[-1], rig.problems())
    return seen != [invoice] * 2, (
        f"the final export was {invoice!r}; after the restore it is {seen[0]!r}, "
        f"and from the holders' copies alone {seen[1]!r}"
    )


main(scenario)
