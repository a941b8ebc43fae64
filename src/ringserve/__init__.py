"""Serve one large language model across many hosts."""

__version__ = "0.15.0"
