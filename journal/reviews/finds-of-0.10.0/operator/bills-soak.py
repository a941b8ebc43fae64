"""Long, abandoned and resent streams beside kills, moves, exports and restores: SEED SECONDS EVERY.

Every node always returns before an export, and no gap is accepted but that of each restore.
"""

import contextlib
import http.client
import json
import os
import random
import signal
import sys
import threading
import time
from collections import Counter

from desk import accept_all
from restoring import restore
from rig import RINGSERVE, main
from stores import send
from upgrading import OLD, stop_all

SEED, SECONDS, EVERY = map(int, sys.argv[1:4])
R = random.Random(SEED)
UPGRADE_S, CHOICES = (
    int(os.environ.get("UPGRADE_S", "0")),
    int(os.environ.get("CHOICES", "2")),
)
COUNTS = "rows", "repeated_rows", "prompt_tokens", "cached_tokens", "completion_tokens"


def scenario(rig):
    rig.boot(("h1", "h2", "h3"), ("gw1", "gw2"))
    plans = [
        rig.plan(f"p{n}", n, standby=("h3",), settings="load_s = 0\nbatch_ms = 10")
        for n in (1, 2)
    ]
    rig.run("load", plans[0])
    rig.run("usage", "--keep", 1000)
    rig.run("backup", "b0")
    over, got, exports, wrong, since, backups = (
        threading.Event(),
        {},
        [],
        [],
        "0",
        ["b0"],
    )

    def flag(text):
        wrong.append(text)
        print("!!!", text[:1800])

    def client(number):
        own = random.Random(number)
        while not over.wait(0.3):
            key = f"{own.getrandbits(48):x}"
            body = {
                "model": "m",
                "prompt": own.choice(("", "Shared words. " * 30)) + key,
                "stream": True,
                "max_tokens": own.choice((100, 400)) if number < 5 else 4,
                "temperature": 0,
                "ignore_eos": True,
                "n": own.choice((1, 1, CHOICES)),
                "stream_options": {"include_usage": True},
            }
            for _ in range(30):
                link = http.client.HTTPConnection(
                    rig.addresses[own.choice(("gw1", "gw2"))], timeout=70
                )
                leave = own.choice((2, 60, 9999, 9999))
                with contextlib.suppress(Exception), contextlib.closing(link):
                    link.request(
                        "POST",
                        "/v1/completions",
                        json.dumps(body),
                        {"Idempotency-Key": key},
                    )
                    with link.getresponse() as response:
                        if response.status == 410:
                            break
                        for count, line in enumerate(response):
                            if line.startswith(b"data: {") and (
                                event := json.loads(line[6:])
                            ).get("usage"):
                                got[key] = event
                            if count > leave:
                                break
                if key in got or over.wait(1):
                    break

    def export():
        nonlocal since
        until = f"{max(time.time() - R.choice((0.3, 0.3, 20)) * (not over.is_set()), float(since) + 0.01):.3f}"
        if float(since) < (hour := float(until) // 3600 * 3600):
            until = f"{hour:.3f}"
        for by in "request", "tenant", "stage":
            words = "usage", "--by", by, "--since", since, "--until", until
            if not (report := rig.json(*words, check=False)).get("complete"):
                print("no export", by, report.get("gaps", report))
                if by == "request":
                    return
            else:
                exports.append((words, report[f"{by}s"]))
        since = until

    def compare(some):
        for words, lines in some:
            report = rig.json(*words)
            if any("expired" in gap for gap in report["gaps"]):
                continue
            if (now := report[f"{words[2]}s"]) != lines or not report["complete"]:
                flag(
                    f"{words} complete={report['complete']} {[x for x in lines if x not in now][:2]} to {[x for x in now if x not in lines][:2]}"
                )

    threads = [
        threading.Thread(target=client, args=(n,), daemon=True) for n in range(8)
    ]
    for thread in threads:
        thread.start()
    end, due, checked = time.time() + SECONDS, time.time() + EVERY, 0
    while time.time() < end:
        time.sleep(R.uniform(2, 6 if EVERY < 600 else 30))
        op = R.choice(
            [
                "export",
                "export",
                "export",
                "kill",
                "kill",
                "term",
                "stage",
                "replace",
                "load",
                "backup",
            ]
        )
        stages = rig.status()["stages"]
        name = R.choice(list(rig.commands))
        print(f"{time.time():.1f}", op, name, [s["host"] for s in stages])
        if op in ("kill", "term"):
            rig.stop(
                name,
                signal.SIGKILL if op == "kill" or name[0] == "g" else signal.SIGTERM,
            )
            rig.start(name)
            time.sleep(2)
            rig.joined(5)
        elif op == "stage" and (pids := [s["pid"] for s in stages if s["pid"]]):
            send([R.choice(pids)], signal.SIGKILL)
        elif op == "replace" and (
            free := {"h1", "h2", "h3"} - {s["host"] for s in stages}
        ):
            rig.run(
                op,
                R.choice(stages)["host"],
                "--with",
                min(free),
                "--no-wait",
                check=False,
            )
        elif op == "load":
            rig.run(op, R.choice(plans), "--keep-hosts", "--no-wait", check=False)
        elif op == "backup":
            rig.run(op, f"b{len(backups)}")
            backups.append(f"b{len(backups)}")
        else:
            export()
        if rig.exe != RINGSERVE and time.time() > end - SECONDS + UPGRADE_S:
            export()
            rig.run("backup", "before")
            backups[:] = ["before"] * len(backups)
            for name in "gw1", "gw2":
                rig.stop(name, signal.SIGKILL if SEED % 2 else signal.SIGTERM, 120)
            stop_all(rig)
            for name in rig.commands:
                rig.start(name)
            rig.joined(5)
            time.sleep(5)
            print("upgraded; accepted", accept_all(rig))
            compare(exports)
        if time.time() > due:
            restore(rig, backups[R.choice((0, len(backups) // 2))], 5)
            rig.run("recover", "--yes")
            time.sleep(5)
            print("restored; accepted", accept_all(rig))
            compare(exports[checked:])
            due, checked = time.time() + EVERY, len(exports)
    over.set()
    for thread in threads:
        thread.join()
    time.sleep(35)
    export()
    bills, total = {}, Counter()
    for words, lines in exports:
        for line in lines if words[2] == "request" else ():
            counts = {k: line[k] for k in COUNTS}
            bills.setdefault(line["id"].partition("x")[0], Counter()).update(counts)
            total.update(counts)
    for event in got.values():
        usage, bill = (
            event["usage"],
            bills.get(event["id"].partition("x")[0], Counter()),
        )
        if [
            usage["prompt_tokens"],
            usage["prompt_tokens_details"]["cached_tokens"],
            usage["completion_tokens"],
        ] != [bill[k] for k in COUNTS[2:]]:
            flag(f"{event} is billed {bill}")
    report = rig.json("usage", "--by", "tenant")
    if any(report["tenants"][0][k] != total[k] for k in COUNTS):
        flag(f"the exports add up to {total}, and the ledger has {report}")
    return bool(
        wrong
    ), f"{len(got)} answers, {len(exports)} exports, {len(wrong)} wrong"


main(scenario, OLD if UPGRADE_S else RINGSERVE)
