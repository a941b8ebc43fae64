"""Fetches a model by its Hugging Face name."""

import os
import re
from pathlib import Path

from ringserve.backends.interface import ModelError

NEEDS_EXTRA = 'install the llama or the torch extra: pip install ".[llama]"'
_NAME = re.compile(r"(\w[\w.-]*)/\w[\w.-]*(@\S+)?", re.ASCII)
_FILES = ["*.json", "model*.safetensors", "chat_template.jinja", "additional_chat_templates/*"]
_NESTED = ["*/*.json", "*/*.safetensors"]


def is_name(text: str, base: Path) -> bool:
    """Whether this is OWNER/NAME[@REVISION]. A mistyped `models/v8` must not fetch a stranger's."""
    match = _NAME.fullmatch(text)
    return (
        match is not None and match[1] not in ("model", "models") and not (base / match[1]).exists()
    )


def download(text: str, base: Path) -> Path:
    """Return the snapshot's folder. Its path holds the revision, so its files never change."""
    os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")
    problem = f"there is no folder {base / text}, and {text} cannot be fetched from Hugging Face"
    try:
        from huggingface_hub import snapshot_download
    except ImportError as error:
        raise ModelError(f"{problem} until you {NEEDS_EXTRA}") from error
    name, _, revision = text.partition("@")
    try:
        folder = snapshot_download(
            name, revision=revision or None, allow_patterns=_FILES, ignore_patterns=_NESTED
        )
    except Exception as error:  # The hub's client and its HTTP library share no narrower class.
        cause = str(error).strip().partition("\n")[0]
        raise ModelError(f"{problem}: {cause}") from error
    return Path(folder).absolute()
