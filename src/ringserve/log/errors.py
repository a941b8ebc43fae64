"""Why a store did not do what was asked."""

from ringserve.system.errors import DamagedError, StoreError

__all__ = ["DamagedError", "DeposedError", "FullError", "StoreError"]


class DeposedError(StoreError):
    """This loader's term has ended. An append that was under way may still be confirmed."""


class FullError(StoreError):
    """A bound is reached. The record was not written, and the term goes on."""
