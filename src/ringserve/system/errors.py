"""The error that reaches a person as a message instead of a traceback."""


class RingserveError(Exception):
    """Something outside the program is wrong. The message names the cause."""


class StoreError(RingserveError):
    """The store cannot be reached, or did not do what was asked."""


class DamagedError(StoreError):
    """A copy of the log, or a cache of it, fails its checks. Its owner then rebuilds it."""


class OptionError(RingserveError):
    """A command's options are wrong in themselves, whatever state the cluster is in."""
