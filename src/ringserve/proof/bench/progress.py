"""Progress goes to standard error, which leaves standard output to the figures."""

import sys

EVERY_S = 5


def say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)
