"""Fetches a model by its Hugging Face name.

The hub's client falls back on its cache whenever the hub fails. So the hub is first asked what the
name means now, and only that commit, with all its files, is accepted. Nor does the client check
what it has cached, so each file is compared with the hub's hash of it.

A commit's list of files is its manifest. It is saved in the cache, and offline mode needs it.
"""

import glob
import hashlib
import logging
import os
import re
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from itertools import compress, filterfalse
from pathlib import Path
from urllib.parse import quote

import msgspec

from ringserve.backends.folder import (
    CONFIG,
    INDEX,
    WEIGHTS,
    is_present,
    lack_of_weights,
    read_config,
    read_index,
)
from ringserve.backends.interface import ModelError
from ringserve.backends.pieces import (
    HASHING_THREADS,
    USUAL_SPARE,
    loose_parts,
    names_read,
    walk,
    weight_files,
)
from ringserve.backends.registry import NEEDS_EXTRA, is_built_in
from ringserve.weights.remote import PROBE_S

_NAME = re.compile(r"(\w[\w.-]*)/\w[\w.-]*(@\S+)?", re.ASCII)
_SMALL_FILES = ["*.json", "chat_template.jinja", "additional_chat_templates/*"]
_NESTED = ["*/*.json"]
log = logging.getLogger(__name__)


class _Commit(msgspec.Struct, frozen=True):
    sha: str
    hashes: dict[str, str | None]
    """Every file of the commit, with the hub's hash of it."""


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
        return _snapshot(name, revision or "main", config_only).absolute()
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
        from huggingface_hub import constants, model_info

        if constants.HF_HUB_OFFLINE:  # The name means the revision that was last fetched here.
            return commit_url(text, _recorded(name, revision or "main").sha) != url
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


def _snapshot(name: str, revision: str, config_only: bool) -> Path:
    from huggingface_hub import constants, model_info, snapshot_download

    def fetch(files: Collection[str], *, anew: bool = False) -> None:
        patterns = list(map(glob.escape, files))
        snapshot_download(name, revision=commit.sha, allow_patterns=patterns, force_download=anew)

    def ensure(files: Collection[str]) -> None:
        """Have these files of the commit in the snapshot, with their right bytes."""
        if not offline:
            fetch(files)
        if missing := [each for each in files if not (folder / each).exists()]:
            cure = "unset HF_HUB_OFFLINE" if offline else "try again"
            raise ModelError(f"the cache lacks {min(missing)} of the commit {commit.sha}; {cure}")
        if damaged := _damaged(folder, {each: commit.hashes[each] for each in files}):
            if offline:
                raise ModelError(
                    f"{folder / damaged[0]} is damaged; unset HF_HUB_OFFLINE to mend it"
                )
            log.warning("%s differs from the commit's file, which replaces it", folder / damaged[0])
            fetch(damaged, anew=True)
            if damaged := _damaged(folder, {each: commit.hashes[each] for each in damaged}):
                raise ModelError(f"{folder / damaged[0]} does not have the hash that the hub gives")

    if offline := constants.HF_HUB_OFFLINE:
        commit, sizes = _recorded(name, revision), {}
    else:
        found = model_info(name, revision=revision, files_metadata=True)
        hashes = {e.rfilename: e.lfs.sha256 if e.lfs else e.blob_id for e in found.siblings or ()}
        sizes = {each.rfilename: each.size or 0 for each in found.siblings or ()}
        commit = _Commit(str(found.sha), hashes)
    folder, listed = _cache(name) / "snapshots" / commit.sha, set(commit.hashes)
    if config_only:
        ensure(listed & {CONFIG})
        return folder
    if not listed & {WEIGHTS, INDEX}:
        raise ModelError(lack_of_weights(listed))
    ensure([f for f in listed if _matches(f, _SMALL_FILES) and not _matches(f, _NESTED)])
    is_known = is_built_in(read_config(folder).get("model_type"))  # A plug-in may read any file.
    for stray in sorted({*(names_read(folder) if is_known else walk(folder))} - listed):
        if is_present(folder / stray):
            raise ModelError(f"{folder / stray} is not a file of that commit; move it away")
    odd = loose_parts(sizes, names_read(folder))  # The back end judges these.
    odd.update(filterfalse(USUAL_SPARE.fullmatch, weight_files(listed)))
    ensure(listed & {WEIGHTS, *read_index(folder).values(), *(odd if is_known else ())})
    if not offline:
        _record(name, revision, commit)
    return folder


def _cache(name: str) -> Path:
    from huggingface_hub import constants
    from huggingface_hub.file_download import repo_folder_name

    return Path(constants.HF_HUB_CACHE, repo_folder_name(repo_id=name, repo_type="model"))


def _record_path(name: str, revision: str) -> Path:
    return _cache(name) / "ringserve" / f"{quote(revision, safe='')}.json"


def _recorded(name: str, revision: str) -> _Commit:
    """What a revision means offline: the commit that a command last fetched whole."""
    try:
        return msgspec.json.decode(_record_path(name, revision).read_bytes(), type=_Commit)
    except (OSError, msgspec.DecodeError) as error:
        raise ModelError(
            "the cache has no list of that revision's files; run `ringserve check` once "
            "without HF_HUB_OFFLINE, or name a folder in the plan"
        ) from error


def _record(name: str, revision: str, commit: _Commit) -> None:
    data = msgspec.json.encode(commit)
    files = {_record_path(name, each): data for each in (commit.sha, revision)}
    if revision != commit.sha:  # The hub's tools prune a commit that no reference names.
        files[_cache(name) / "refs" / revision] = commit.sha.encode()
    for path, content in files.items():
        try:
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
        except OSError:
            if path.exists():  # Otherwise none is out of date, and a whole cache may be read-only.
                raise
