"""Shared prefixes, lists, n, keys, twins, cancels, resends and resumes. Checks ids, stated counts and bills.

--faults stops, kills and pauses nodes. --upgrade sends the first half under RINGSERVE_OLD, and resends it afterwards.
"""
import http.client, json, random, signal, sys, threading, time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
import books
from rig import RINGSERVE, healthy, main, wait_for
from upgrading import OLD, stop_all

UPGRADE = "--upgrade" in sys.argv


def scenario(rig):
    rig.boot(hosts=("h1", "h2", "h3"), gateways=("gw1", "gw2"))
    limits = "cache_rows = 16384\ncontext_tokens = 4096" if "--small" in sys.argv else ""
    rig.run("load", books.plan(rig, "a", {"east": ["h1", "h2"], "west": ["h3", "h2"]}, settings="row_us = 10", limits=limits))
    cases = []

    def send(case, r, headers, cancel=None, stop_after=None):
        c = None
        try:
            c = books.send(rig.address(r.choice(["gw1", "gw2"])), case["body"], headers)
            if cancel is not None:
                case["log"].append("cancel")
                return time.sleep(cancel)
            response = c.getresponse()
            if response.status != 200:
                return case["log"].append(json.loads(response.read())["error"]["code"])
            parts = books.events(response) if case["body"].get("stream") else [(None, json.loads(response.read()))]
            for count, (name, part) in enumerate(parts):
                if "error" in part:
                    return case["log"].append(part["error"]["code"])
                case["ids"].add(part["id"])
                if usage := part.get("usage"):
                    case["told"].append((usage["prompt_tokens"], usage["prompt_tokens_details"]["cached_tokens"], usage["completion_tokens"]))
                if count == stop_after:
                    case["log"].append("cut")
                    return name
            case["log"].append("whole")
        except (OSError, ValueError, http.client.HTTPException) as error:
            case["log"].append(type(error).__name__)
            time.sleep(0.2)
        finally:
            c and c.close()

    def client(seed, end):
        r = random.Random(seed)
        while time.time() < end:
            family = int(time.time() / 2) % 50 * 3 + r.randrange(3)
            def prompt():
                return [family, *range(r.choice([20, 200, 1000])), *(r.randrange(9999) for _ in range(r.choice([0, 7, 23, 600])))]
            count = r.choice([1, 1, 3])
            body = {"model": "m", "prompt": prompt() if count == 1 else [prompt() for _ in range(count)],
                    "max_tokens": r.choice([1, 8, 20]), "ignore_eos": True, "n": r.choice([1, 1, 3])}
            if r.random() < 0.6:
                body |= {"stream": True, "stream_options": {"include_usage": True}}
            kind = r.choice(["plain", "key", "twin", "cancel", "resume"])
            key = {"Idempotency-Key": f"k{r.random()}"} if kind in ("key", "twin", "cancel") else {}
            case = {"body": body, "ids": set(), "told": [], "log": [], "kind": kind, "count": count, "key": key}
            cases.append(case)
            if kind == "twin":
                (twin := threading.Thread(target=send, args=(case, r, key))).start()
                send(case, r, key)
                twin.join()
            elif kind == "cancel":
                for _ in range(r.randint(1, 2)):
                    send(case, r, key, cancel=r.random() * 0.15)
                    time.sleep(r.choice([0, 0.3]))
                send(case, r, key)
            elif kind == "resume":
                if name := send(case, r, key, stop_after=0):
                    send(case, r, {"Last-Event-ID": name})
            else:
                send(case, r, key)
            case["done"] = True
            if (old := r.choice(cases)).get("done"):
                resend(old, r)

    def resend(case, r=random):
        if case["ids"]:
            by_key = case["key"] and r.random() < 0.5
            case["log"].append("by-key" if by_key else "by-id")
            send(case, r, case["key"] if by_key else {"Idempotency-Key": min(case["ids"])})

    def faults(end):
        while "--faults" in sys.argv and time.time() < end - 5:
            time.sleep(3)
            host = random.choice(["h1", "h2", "h3", "gw1", "gw2", "loader"])
            if host[0] == "h" and random.random() < 0.5:
                rig.stop(host)  # Its stages end, and lose their cache.
                rig.start(host)
            elif random.random() < 0.7:
                rig.stop(host, signal.SIGKILL)
                rig.start(host)
            else:
                rig.processes[host].send_signal(signal.SIGSTOP)
                time.sleep(3)
                rig.processes[host].send_signal(signal.SIGCONT)

    end = time.time() + (10 if UPGRADE else 80)
    with ThreadPoolExecutor(10) as pool:
        for job in [pool.submit(faults, end), *(pool.submit(client, random.random(), end) for _ in range(8))]:
            job.result()
    def lines():
        return {line["id"].split("x")[0]: line for line in books.report(rig, "--by", "request")["requests"]}
    before = lines()
    if UPGRADE:
        stop_all(rig)
        for name in rig.commands:
            rig.start(name)
        wait_for("gateways", lambda: healthy(rig.address("gw1")) and healthy(rig.address("gw2")))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(resend, random.sample(cases, min(150, len(cases)))))
    after, bad = lines(), Counter()
    for case in cases:
        if not case["told"]:
            continue
        stem = min(case["ids"]).split("x")[0]
        line = after[stem]
        bill = line["prompt_tokens"], line["cached_tokens"], line["completion_tokens"]
        checks = {
            "id": case["ids"] != {line["id"]},
            "told": not UPGRADE and set(case["told"]) != {bill},
            "rows": not UPGRADE and line["rows"] != bill[0] - bill[1] + bill[2] - case["count"] * case["body"]["n"],
            "changed": any(before[stem][name] != line[name] for name in ("cached_tokens", "rows", "prompt_tokens")),
        }
        for name in filter(checks.get, checks):
            bad[name] += 1
            if bad[name] < 7:
                print(name, case["kind"], "list", case["count"], "n", case["body"]["n"], "stream" in case["body"], case["log"], case["told"], books.brief(line), "| was", before[stem]["cached_tokens"], before[stem]["rows"], [i[-6:] for i in case["ids"]], line["id"][-6:])
    return bool(bad), f"{len(cases)} requests, {dict(bad)}, {Counter(each for case in cases for each in case['log'])}"


main(scenario, OLD if UPGRADE else RINGSERVE)
