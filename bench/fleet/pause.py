"""Stops all processes of one of this machine's nodes for a while, so that nobody is told."""

import argparse
import time
from contextlib import suppress
from pathlib import Path

import psutil


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node", help="such as r7h3")
    parser.add_argument("--state", type=Path, required=True, help="as for machine.py")
    parser.add_argument("--at", type=float, required=True, help="a Unix time")
    parser.add_argument("--seconds", type=float, default=15)
    args = parser.parse_args()
    node = psutil.Process(int((args.state / f"{args.node}.pid").read_text()))
    time.sleep(max(0, args.at - time.time() - 1))
    family = [node, *node.children(recursive=True)]
    for at, act in (
        (args.at, psutil.Process.suspend),
        (args.at + args.seconds, psutil.Process.resume),
    ):
        time.sleep(max(0, at - time.time()))
        for process in family:
            with suppress(psutil.NoSuchProcess):
                act(process)


if __name__ == "__main__":
    main()
