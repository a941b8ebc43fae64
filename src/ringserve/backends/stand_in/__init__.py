"""The stand-in: a model that is fixed to the bit, and takes a GPU's time without needing one."""

from ringserve.backends.stand_in.weights import write_model

__all__ = ["write_model"]
