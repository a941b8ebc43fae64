"""Steps that several scripts share."""

import http.client
import json

from rig import Broken, wait_for

SWAP = '[reload]\nstrategy = "swap"\n'
LIMITS = "[limits]\nspare_after_s = 1\nstall_s = 20\n"
SETTINGS = "load_s = 0\nbatch_ms = 5"


def hosts(rig):
    return [each["host"] for each in rig.status()["stages"] if each["state"] == "ready"]


def states(rig):
    return {each["generation"]: each["state"] for each in rig.status()["loads"]}


def has_standby(rig):
    return not any(each["kind"] == "no_standby" for each in rig.status()["problems"])


def lose(rig, host, then):
    rig.stop(host)
    wait_for(f"the takeover from {host}", lambda: hosts(rig) == then)


def bring_back(rig, host):
    rig.start(host)
    said = f"host {host} has recovered"
    wait_for(f"{host} to be a standby", lambda: said in rig.run("history").stdout)


def stream(rig, tokens, model="m", gateway="gw1"):
    body = {"model": model, "prompt": "x", "max_tokens": tokens, "ignore_eos": True, "stream": True}
    connection = http.client.HTTPConnection(rig.address(gateway), timeout=150)
    connection.request("POST", "/v1/completions", json.dumps(body))
    rig.cleanups.append(connection.close)
    response = connection.getresponse()
    if response.status != 200:
        raise Broken(f"a stream got {response.status}")
    return response


def errors(response):
    return [line for line in response if b'"error"' in line]
