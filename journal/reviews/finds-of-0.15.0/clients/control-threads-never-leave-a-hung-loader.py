#!/usr/bin/env python3
"""Two threads share a `Control`, whose first URL is a paused standby. Both raise NoLoaderError, though the leader is well.

With --control each thread has a `Control` of its own.
"""
import signal, time
from concurrent.futures import ThreadPoolExecutor
import extras, loaders
from rig import CONTROL, main
from ringserve.client.control import Control


def scenario(rig):
    authority, leader, standby = loaders.boot(rig)
    new = lambda: Control([standby, leader], loaders.TOKEN, ca=authority.path)
    shared = new()
    Control(standby, loaders.TOKEN, ca=authority.path).status()
    rig.processes["standby"].send_signal(signal.SIGSTOP)

    def call(name):
        began = time.monotonic()
        try:
            getattr(new() if CONTROL else shared, name)()
            result = "ok"
        except Exception as error:
            result = type(error).__name__
        return result, round(time.monotonic() - began)

    with ThreadPoolExecutor(2) as threads:
        results = list(threads.map(call, ["status", "history"]))
    Control(leader, loaders.TOKEN, ca=authority.path, patience_s=1).status()
    return any(result != "ok" for result, _ in results), f"the calls, and their seconds: {results}"


main(scenario)
