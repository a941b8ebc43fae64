"""Waiting for a descriptor of any number: `select.select` takes none above 1,023."""

import select


def is_readable(descriptor, within_s):
    poll = select.poll()
    poll.register(descriptor, select.POLLIN)
    return bool(poll.poll(1000 * within_s))
