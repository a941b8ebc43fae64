"""Mistral's dense models."""

from ringserve.backends.llama.families import Family

FAMILY = Family(defaults={"sliding_window": 4096})
