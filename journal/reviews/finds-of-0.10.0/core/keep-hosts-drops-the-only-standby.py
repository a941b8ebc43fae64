"""After two takeovers and a load of the written plan, `load --keep-hosts` drops the standby.

`--control` leaves out `--keep-hosts`, which here changes no stage's host.
"""

import http.client
import json

from rig import CONTROL, Broken, main, wait_for


def hosts(rig):
    stages = rig.status()["stages"]
    return [each["host"] for each in stages if each["state"] == "ready"]


def has_standby(rig):
    return not any(each["kind"] == "no_standby" for each in rig.status()["problems"])


def load(rig, seed, *options):
    limits = "[limits]\nspare_after_s = 1\nstall_s = 20"
    settings = "load_s = 0\nbatch_ms = 2"
    plan = rig.plan("plan", seed, ("h1", "h2", "h3"), ["h4"], settings, limits, layers=9)
    print(rig.json("load", plan, *options))


def lose(rig, host, then):
    rig.stop(host)
    wait_for(f"the takeover from {host}", lambda: hosts(rig) == then)


def bring_back(rig, host):
    rig.start(host)
    wait_for(f"{host} to be the standby", lambda: has_standby(rig))


def scenario(rig):
    rig.boot(hosts=["h1", "h2", "h3", "h4"])
    load(rig, 1)
    lose(rig, "h3", ["h1", "h2", "h4"])
    bring_back(rig, "h3")
    lose(rig, "h1", ["h3", "h2", "h4"])
    load(rig, 2)
    wait_for("the new ring", lambda: hosts(rig) == ["h4", "h2", "h3"])
    bring_back(rig, "h1")
    load(rig, 3, *([] if CONTROL else ["--keep-hosts"]))
    try:
        kept = wait_for("a standby", lambda: has_standby(rig), 15, 1)
    except Broken:
        kept = False
    body = {"model": "m", "prompt": "x", "max_tokens": 300, "ignore_eos": True, "stream": True}
    connection = http.client.HTTPConnection(rig.address("gw1"), timeout=120)
    connection.request("POST", "/v1/completions", json.dumps(body))
    response = connection.getresponse()
    rig.stop("h2")
    errors = [line for line in response if b'"error"' in line]
    return bool(errors), f"h1 is still the standby: {kept}; the stream's errors: {errors}"


main(scenario)
