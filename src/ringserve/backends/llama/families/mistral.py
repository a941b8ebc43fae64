"""Mistral's dense models."""

from ringserve.backends.llama.families import Family

FAMILY = Family(defaults={"sliding_window": 4096}, ignores_declared_class=True)
