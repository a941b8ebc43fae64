"""Fetches a model by its Hugging Face name.

The hub's client falls back on its cache whenever the hub fails. So the hub is first asked what the
name means now, and only that commit, with all its files, is accepted.
"""

import glob
import os
import re
from collections.abc import Collection
from fnmatch import fnmatchcase
from pathlib import Path

from ringserve.backends.folder import CONFIG, INDEX, WEIGHTS, lack_of_weights, read_index
from ringserve.backends.interface import ModelError

NEEDS_EXTRA = 'install the llama or the torch extra: pip install ".[llama]"'
_NAME = re.compile(r"(\w[\w.-]*)/\w[\w.-]*(@\S+)?", re.ASCII)
_SMALL_FILES = ["*.json", "chat_template.jinja", "additional_chat_templates/*"]
_NESTED = ["*/*.json"]


def is_name(text: str, base: Path) -> bool:
    """Whether this is OWNER/NAME[@REVISION]. A mistyped `models/v8` must not fetch a stranger's."""
    match = _NAME.fullmatch(text)
    return (
        match is not None and match[1] not in ("model", "models") and not (base / match[1]).exists()
    )


def download(text: str, base: Path, *, config_only: bool = False) -> Path:
    """Return the snapshot's folder. Its path holds the commit, so its files never change."""
    os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")
    problem = f"there is no folder {base / text}, and {text} cannot be fetched from Hugging Face"
    name, _, revision = text.partition("@")
    try:
        return _snapshot(name, revision or None, config_only).absolute()
    except ImportError as error:
        raise ModelError(f"{problem} until you {NEEDS_EXTRA}") from error
    except ModelError as error:
        raise ModelError(f"{problem}: {error}") from error
    except Exception as error:  # The hub's client and its HTTP library share no narrower class.
        cause = str(error).strip().partition("\n")[0]
        advice = "to load the revision that was last fetched here, set HF_HUB_OFFLINE=1"
        raise ModelError(f"{problem}: {cause}; {advice}") from error


def commit_url(text: str, snapshot: Path) -> str:
    """Where hosts can get the files that `download` has put in that folder."""
    return f"hf://{text.partition('@')[0]}/resolve/{snapshot.name}"


def _matches(file: str, patterns: list[str]) -> bool:
    return any(fnmatchcase(file, pattern) for pattern in patterns)


def _snapshot(name: str, revision: str | None, config_only: bool) -> Path:
    from huggingface_hub import constants, model_info, snapshot_download

    if constants.HF_HUB_OFFLINE:
        return Path(
            snapshot_download(
                name, revision=revision, allow_patterns=_SMALL_FILES, ignore_patterns=_NESTED
            )
        )
    found = model_info(name, revision=revision)
    listed = {each.rfilename for each in found.siblings or ()}

    def fetch(files: Collection[str]) -> Path:
        patterns = list(map(glob.escape, files))
        # Safeguard: only the commit that the hub names
        folder = Path(snapshot_download(name, revision=found.sha, allow_patterns=patterns))
        if not all((folder / each).exists() for each in files):
            raise ModelError(
                f"the hub named the commit {found.sha}, but did not give it; try again"
            )
        return folder

    if config_only:
        return fetch([CONFIG])
    if not listed & {WEIGHTS, INDEX}:
        raise ModelError(lack_of_weights(listed))
    small = [f for f in listed if _matches(f, _SMALL_FILES) and not _matches(f, _NESTED)]
    folder = fetch(listed & {WEIGHTS, *read_index(fetch(small)).values()})
    _record(folder, revision or constants.DEFAULT_REVISION)
    return folder


def _record(snapshot: Path, revision: str) -> None:
    """Tell offline mode what the revision means. The hub's client would, before the download."""
    reference = snapshot.parents[1] / "refs" / revision
    recorded = reference.read_text() if reference.exists() else revision
    if recorded != snapshot.name:  # A cache that has it all may be read-only.
        reference.parent.mkdir(parents=True, exist_ok=True)
        reference.write_text(snapshot.name)
