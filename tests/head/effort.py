"""Measures work in lines of Python, which a busy machine does not change."""

import sys


def lines_run(action, within="head"):
    """How many lines of one of the product's packages `action` runs."""
    count = 0

    def line(frame, event, argument):
        nonlocal count
        count += 1
        return line

    def call(frame, event, argument):
        return line if f"ringserve/{within}/" in frame.f_code.co_filename else None

    before = sys.gettrace()
    sys.settrace(call)
    try:
        action()
    finally:
        sys.settrace(before)
    return count
