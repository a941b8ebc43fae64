"""Fetches a model by its Hugging Face name.

The hub's client falls back on its cache whenever the hub fails. So the hub is first asked what the
name means now, and only that commit, with all its files, is accepted. Nor does the client check
what it has cached, so each file is compared with the hub's hash of it.
"""

import glob
import hashlib
import logging
import os
import re
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from functools import partial
from itertools import compress
from pathlib import Path

from ringserve.backends.folder import CONFIG, INDEX, WEIGHTS, lack_of_weights, read_index
from ringserve.backends.interface import ModelError
from ringserve.backends.pieces import HASHING_THREADS
from ringserve.backends.registry import NEEDS_EXTRA
from ringserve.weights.remote import PROBE_S

_NAME = re.compile(r"(\w[\w.-]*)/\w[\w.-]*(@\S+)?", re.ASCII)
_SMALL_FILES = ["*.json", "chat_template.jinja", "additional_chat_templates/*"]
_NESTED = ["*/*.json"]
_OWN = "ringserve/"
"""Starts the references that only a whole fetch moves. Any tool's fetch moves the others."""
log = logging.getLogger(__name__)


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


def commit_url(text: str, commit: str) -> str:
    """Where hosts can get the files of that commit."""
    return f"hf://{text.partition('@')[0]}/resolve/{commit}"


def has_moved(text: str, url: str) -> bool:
    """Whether the name now means another commit."""
    os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")
    name, _, revision = text.partition("@")
    if re.fullmatch("[0-9a-f]{40}", revision):
        return commit_url(text, revision) != url
    try:
        from huggingface_hub import constants, hf_hub_download, model_info

        if constants.HF_HUB_OFFLINE:  # The name means the revision that was last fetched here.
            config = Path(hf_hub_download(name, CONFIG, revision=_last_fetched(name, revision)))
            return commit_url(text, config.parent.name) != url
        found = model_info(name, revision=revision or None, timeout=PROBE_S)
        return commit_url(text, str(found.sha)) != url
    except Exception as error:
        cause = str(error).strip().partition("\n")[0]
        raise ModelError(f"cannot ask Hugging Face about {text}: {cause}") from error


def _is_damaged(path: Path, published: str | None) -> bool:
    """The hub knows a large file by its SHA-256, and a small one as Git does. So does its cache."""
    known = published or (path.readlink().name if path.is_symlink() else "")
    if not re.fullmatch("[0-9a-f]{40}|[0-9a-f]{64}", known):
        return False
    state = hashlib.sha256() if known[40:] else hashlib.sha1(b"blob %d\0" % path.stat().st_size)
    with path.open("rb") as file:
        return hashlib.file_digest(file, lambda: state).hexdigest() != known


def _damaged(folder: Path, hashes: dict[str, str | None]) -> list[str]:
    with ThreadPoolExecutor(HASHING_THREADS) as threads:
        verdicts = threads.map(_is_damaged, map(folder.joinpath, hashes), hashes.values())
        return list(compress(hashes, verdicts))


def _matches(file: str, patterns: list[str]) -> bool:
    return any(fnmatchcase(file, pattern) for pattern in patterns)


def _snapshot(name: str, revision: str | None, config_only: bool) -> Path:
    from huggingface_hub import constants, model_info, snapshot_download

    if constants.HF_HUB_OFFLINE:
        folder = Path(
            snapshot_download(
                name,
                revision=_last_fetched(name, revision),
                allow_patterns=_SMALL_FILES,
                ignore_patterns=_NESTED,
            )
        )
        kept = (str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file())
        if damaged := _damaged(folder, dict.fromkeys(kept)):
            raise ModelError(f"{folder / damaged[0]} is damaged; unset HF_HUB_OFFLINE to mend it")
        return folder
    found = model_info(name, revision=revision, files_metadata=True)
    hashes = {e.rfilename: e.lfs.sha256 if e.lfs else e.blob_id for e in found.siblings or ()}
    listed = set(hashes)

    def fetch(files: Collection[str], *, anew: bool = False) -> Path:
        patterns = list(map(glob.escape, files))
        get = partial(snapshot_download, name, allow_patterns=patterns, force_download=anew)
        folder = Path(get(revision=found.sha))
        if not all((folder / each).exists() for each in files):
            raise ModelError(
                f"the hub named the commit {found.sha}, but did not give it; try again"
            )
        if damaged := _damaged(folder, {each: hashes.get(each) for each in files}):
            if anew:
                raise ModelError(f"{folder / damaged[0]} does not have the hash that the hub gives")
            fetch(damaged, anew=True)
        return folder

    if config_only:
        return fetch([CONFIG])
    if not listed & {WEIGHTS, INDEX}:
        raise ModelError(lack_of_weights(listed))
    small = [f for f in listed if _matches(f, _SMALL_FILES) and not _matches(f, _NESTED)]
    folder = fetch(listed & {WEIGHTS, *read_index(fetch(small)).values()})
    if (revision := revision or constants.DEFAULT_REVISION) != folder.name:
        _record(folder, revision)
    return folder


def _last_fetched(name: str, revision: str | None) -> str:
    """What a revision means offline. If only other tools have fetched it, their word stands."""
    from huggingface_hub import constants, try_to_load_from_cache

    revision = revision or constants.DEFAULT_REVISION
    own, common = (
        try_to_load_from_cache(name, CONFIG, revision=by + revision) for by in (_OWN, "")
    )
    if not isinstance(own, str):
        return revision
    commit = Path(own).parent.name
    if own != common:
        log.warning("%s means %s; to load what another tool fetched, name its commit", name, commit)
    return commit


def _record(snapshot: Path, revision: str) -> None:
    """Tell offline mode what the revision means. The hub's client would, before the download."""
    common, own = (snapshot.parents[1] / "refs" / (by + revision) for by in ("", _OWN))

    def point(reference: Path) -> None:
        if not reference.exists() or reference.read_text() != snapshot.name:
            reference.parent.mkdir(parents=True, exist_ok=True)
            reference.write_text(snapshot.name)

    point(common)
    try:
        point(own)
    except OSError:
        if own.exists():  # Otherwise none is out of date, and a whole cache may be read-only.
            raise
