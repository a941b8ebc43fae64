"""How long an ordinary process is kept from a busy core by a niced one of its own session.

taskset -c 0-2 python journal/experiments/nice_stalls.py
"""

import os
import time

SECONDS = 15


def child(work, *arguments):
    if not os.fork():
        work(*arguments)
        os._exit(0)


def spin(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end and time.monotonic() < until:
        sum(range(1000))


def other_host():
    os.setsid()
    spin(SECONDS)


def mirror(nice):
    os.nice(nice)
    spin(SECONDS)


def host(nice):
    os.setsid()
    child(mirror, nice)
    waits = []
    while (began := time.monotonic()) < until:
        time.sleep(0.01)
        waits.append(time.monotonic() - began - 0.01)
        spin(0.002)
    print(
        f"nice {nice}: longest waits, ms", [round(s * 1e3) for s in sorted(waits)[-4:]], flush=True
    )
    os.wait()


for nice in 0, 19, 5, 0, 19, 5:
    until = time.monotonic() + SECONDS
    for _ in range(12):
        child(other_host)
    child(host, nice)
    for _ in range(13):
        os.wait()
