"""Llama 2 and 3, and models of their shape such as SmolLM2."""

from ringserve.backends.llama.families import Family

FAMILY = Family()
