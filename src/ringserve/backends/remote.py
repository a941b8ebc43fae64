"""Models behind a URL: HTTPS, S3, Google Cloud Storage and the Hugging Face hub, through obstore.

A URL may hold credentials, as a user and password or as a query. Only its `public` form is ever
journaled or shown, and the library's errors are cleared of them.
"""

import base64
import fcntl
import hashlib
import netrc
import os
import re
import shutil
from collections.abc import AsyncIterator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Any
from urllib.parse import SplitResult, unquote, urlsplit

from ringserve.backends.folder import CONFIG, INDEX, WEIGHTS, read_index
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory

MACHINE_ROLE = "RINGSERVE_MACHINE_ROLE"
SILENT_S = 20
DOWNLOADS = 8
CHUNK_BYTES = 1 << 20
_USUAL_FILES = (
    *(CONFIG, INDEX, WEIGHTS, "adapter_config.json", "generation_config.json", "tokenizer.json"),
    *("tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("chat_template.jinja", "additional_chat_templates/tool_use.jinja"),
)
"""What to ask a web server for, since it lists no folder."""
_OTHER_FORMATS = ".bin", ".gguf", ".pt", ".pth", ".onnx"
_KEYS = {
    "s3": (
        *("AWS_ACCESS_KEY_ID", "AWS_SKIP_SIGNATURE", "AWS_WEB_IDENTITY_TOKEN_FILE"),
        *("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
    ),
    "gs": (
        *("GOOGLE_APPLICATION_CREDENTIALS", "GOOGLE_SKIP_SIGNATURE", "GOOGLE_BEARER_TOKEN"),
        *("GOOGLE_SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT_KEY"),
    ),
}


class MissingError(ModelError):
    """The source has answered that it has no such file, or no such part of it."""


def is_url(text: str) -> bool:
    """One with a password counts even if its scheme is mistyped, or an error would quote it."""
    return bool(re.match(r"\s*([A-Za-z][A-Za-z0-9+.-]*://|(\w+(:/|//))?[^/:]+:[^/]*@)", text))


def public(model: str) -> str:
    """A plan's `model` with no credentials."""
    if not is_url(model):
        return model
    url = _split(model)
    return f"{url.scheme}://{url.netloc.rpartition('@')[2]}{url.path.rstrip('/')}"


def _split(text: str) -> SplitResult:
    with suppress(ValueError):
        url = urlsplit(text)
        # A bare / or ? in a password would put the rest of it where nothing hides it.
        if url.hostname and url.port != 0 and "@" not in url.path + url.query + url.fragment:
            return url
    raise ModelError(
        "the model's URL is malformed; start it with https://, s3:// or gs://, "
        "and write /, ?, # and @ within a part as %XX"
    )


class Source:
    """The files under one URL."""

    def __init__(self, text: str) -> None:
        self.url = public(text)
        url = _split(text)
        self._secrets = [url.query, url.password or url.username or ""]
        with self._naming(""):
            self._store = _open(url, self.url)

    @contextmanager
    def _naming(self, name: str) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            raise MissingError(f"there is no {self.url}/{name}") from None
        except Exception as error:  # The library raises built-in classes as well as its own.
            cause = _cause(str(error))
            if cause.startswith("the server answered 416"):
                raise MissingError(f"{self.url}/{name} is cut short") from None
            for secret in filter(None, self._secrets):
                cause = cause.replace(secret, "***").replace(unquote(secret), "***")
            raise ModelError(f"cannot read {self.url}/{name}: {cause[:400]}") from None

    def read(self, name: str, offset: int = 0, size: int = 0) -> bytes:
        """With no size, the whole file."""
        with self._naming(name):
            options = {"range": (offset, offset + size)} if size else {}
            return bytes(self._store.get(name, options=options).bytes())

    async def stream(self, name: str, offset: int, size: int, chunk: int) -> AsyncIterator[bytes]:
        with self._naming(name):
            found = await self._store.get_async(name, options={"range": (offset, offset + size)})
            async for data in found.stream(chunk):
                yield bytes(data)

    def download(self) -> Path:
        """Copy the model into this user's cache, which holds only the one that was last read."""
        home = Path(os.environ.get("RINGSERVE_CACHE") or "~/.cache/ringserve").expanduser()
        cache = home.absolute() / "pinned"
        folder = cache / hashlib.sha256(self.url.encode()).hexdigest()[:32]
        try:
            cache.mkdir(parents=True, exist_ok=True)
            with (home / "pinned.lock").open("w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                for other in set(cache.iterdir()) - {folder}:
                    shutil.rmtree(other)
                self._download_to(folder)
        except OSError as error:
            raise ModelError(
                f"cannot copy {self.url} to {cache} in order to pin it: {error.strerror}; "
                "set RINGSERVE_CACHE to a folder with room, or publish a manifest beside the model"
            ) from error
        return folder / "files"

    def _download_to(self, folder: Path) -> None:
        names = set(_USUAL_FILES)
        if self.url.startswith(("s3:", "gs:")):
            with self._naming(""):
                names = {each["path"] for each in self._store.list().collect() if each["size"]}
            if names & {WEIGHTS, INDEX}:
                names = {name for name in names if not name.endswith(_OTHER_FORMATS)}
        files = folder / "files"
        if not self._copy(CONFIG, folder):
            raise ModelError(f"there is no {self.url}/{CONFIG}")
        if self._copy(INDEX, folder):
            names |= set(read_index(files).values())
        with ThreadPoolExecutor(DOWNLOADS) as threads:
            list(threads.map(lambda name: self._copy(name, folder), names - {CONFIG, INDEX}))
        for path in files.rglob("*"):
            if path.is_file() and str(path.relative_to(files)) not in names:
                path.unlink()

    def _copy(self, name: str, folder: Path) -> bool:
        """Return whether the source has the file. One whose ETag is as it was is not read again."""
        try:
            Inventory(((name, 0),), (), ())
        except ValueError as error:
            raise ModelError(f"{self.url}: {error}") from error
        path = folder / "files" / name
        mark = folder / hashlib.sha256(name.encode()).hexdigest()
        try:
            with self._naming(name):
                found = self._store.head(name)
        except MissingError:
            path.unlink(missing_ok=True)
            return False
        version = f"{found['e_tag']} {found['size']} {found['last_modified']}"
        if not (found["e_tag"] and path.exists() and mark.exists() and mark.read_text() == version):
            mark.unlink(missing_ok=True)
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("wb") as file:
                file.writelines(self._whole(name))
                file.flush()
                os.fsync(file)  # Or a power loss could leave the mark on a file with holes.
            mark.write_text(version)
        return True

    def _whole(self, name: str) -> Iterator[bytes]:
        with self._naming(name):
            yield from self._store.get(name).stream(CHUNK_BYTES)


def _cause(error: str) -> str:
    """Leave out the request and the server's page, either of which may quote a credential."""
    summary, _, details = error.partition("Debug source:")
    if refusal := re.search(r"status code: (\d+[\w ]*)", summary):
        code = re.search(r"<Code>(\w+)", summary)
        return f"the server answered {refusal[1]}" + (f" ({code[1]})" if code else "")
    summary = re.sub(r"Error performing .*? - |\?\S+", "", " ".join(summary.split()))
    # The library names the fault of a connection, such as a bad certificate, only in its details.
    innermost = re.findall(r"(?:message|error): (.*?)\s*}", details, re.DOTALL)[-1:]
    return ": ".join([summary, *(" ".join(re.findall(r"\w+", each)) for each in innermost)])


def _open(url: SplitResult, plain: str) -> Any:
    from obstore.store import GCSStore, HTTPStore, S3Store

    client: Any = {"timeout": timedelta(days=1), "read_timeout": timedelta(seconds=SILENT_S)}
    how: Any = {"client_options": client, "retry_config": {"max_retries": 3}}
    user, password = unquote(url.username or ""), unquote(url.password or "")
    if url.scheme == "s3" and user:
        how |= {"access_key_id": user, "secret_access_key": password}
    # With no keys the library would ask the cloud's metadata address, which few machines have.
    elif (keys := _KEYS.get(url.scheme)) and not any(map(_is_set, (*keys, MACHINE_ROLE))):
        raise ModelError(
            f"this machine has no credentials for it; set {keys[0]}, or {keys[1]}=true for a "
            f"public bucket, or {MACHINE_ROLE}=1 to use a cloud machine's own role"
        )
    if url.scheme in _KEYS:
        client["allow_http"] = True  # Only an endpoint that the operator has named can be plain.
        return (S3Store if url.scheme == "s3" else GCSStore).from_url(plain, **how)
    if url.scheme == "hf":
        plain = os.environ.get("HF_ENDPOINT", "https://huggingface.co") + plain.removeprefix("hf:/")
        if token := os.environ.get("HF_TOKEN"):
            client["default_headers"] = {"Authorization": f"Bearer {token}"}
    elif not user:
        with suppress(OSError, netrc.NetrcParseError):
            found = netrc.netrc(os.environ.get("NETRC")).authenticators(url.hostname or "")
            user, _, password = found or ("", "", "")
    if user:
        basic = base64.b64encode(f"{user}:{password}".encode()).decode()
        client["default_headers"] = {"Authorization": f"Basic {basic}"}
    client["allow_http"] = bool(re.match(r"http://(localhost|127[.\d]+|\[::1\])([:/]|$)", plain))
    if not (client["allow_http"] or plain.startswith("https://")):
        raise ModelError("a model's URL starts with https://, s3:// or gs://")
    return HTTPStore(f"{plain}?{url.query}" if url.query else plain, **how)


def _is_set(name: str) -> bool:
    return os.environ.get(name, "").lower() not in ("", "0", "false", "no", "off")
