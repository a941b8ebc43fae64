"""A model's digests in a file, so that a machine without the weights can load a plan.

A manifest is trusted no more than a model folder is: every host checks its own bytes against it.
"""

from typing import Any, Literal

import msgspec

from ringserve.backends.interface import Pin
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.freshness import Traits


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    model: str
    """The plan's `model`, as it is written there but for credentials."""
    folder: str
    """The absolute path or the URL that it stood for."""
    link: str = ""
    """That path with no link followed. A manifest from before 0.10.0 has none."""
    settings: dict[str, Any]
    """The back end's table, on which the pin may depend."""
    pin: Pin
    traits: dict[str, Traits | None] = {}
    """By file. A manifest from before 0.9.0 has none, so its files are compared in full."""

    def encode(self) -> str:
        return msgspec.json.format(msgspec.json.encode(self)).decode()


def decode(text: str) -> Manifest:
    try:
        return msgspec.json.decode(text, type=Manifest)
    except msgspec.DecodeError as error:
        raise PlanError(f"not a manifest from `ringserve plan manifest`: {error}") from error
