#!/usr/bin/env python3
"""The standby loader's certificate has expired. After one restart of the leader, a `Control` never works again."""
import time
import extras, loaders
from rig import CONTROL, main
from ringserve.client.control import Control


def scenario(rig):
    authority, leader, standby = loaders.boot(rig)
    authority.issue("standby", 86400 if CONTROL else -60)
    time.sleep(3)
    control = Control([leader, standby], loaders.TOKEN, ca=authority.path)
    control.status()
    seen = []

    def call():
        try:
            control.status()
            seen.append("ok")
        except Exception as error:
            seen.append(type(error).__name__)

    rig.stop("leader")
    rig.start("leader")
    call()
    Control(leader, loaders.TOKEN, ca=authority.path).status()  # The first loader answers again.
    for _ in range(5):
        time.sleep(1)
        call()
    return seen[-1] != "ok", f"one call during the restart, and five after it: {seen}"


main(scenario)
