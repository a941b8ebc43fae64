"""Models behind a URL: HTTPS, S3, Google Cloud Storage and the Hugging Face hub, through obstore.

A URL may hold credentials, as a user and password or as a query. Only its `public` form is ever
journaled or shown, and the library's errors are cleared of them.
"""

import base64
import logging
import os
import re
import threading
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import SplitResult, unquote

from msgspec import Struct

from ringserve.backends.interface import ModelError
from ringserve.protocol.plan.url import public, split_url
from ringserve.system import clock

MACHINE_ROLE = "RINGSERVE_MACHINE_ROLE"
SILENT_S = 20
PROBE_S = 8
"""A source that this machine need not reach has this long to show that it can be reached."""
RETRY_S = 1.0
DOWNLOADS = 8
CHUNK_BYTES = 1 << 20
_AWS_CREDENTIALS = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"
_AWS_ENDPOINTS = "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"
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
_NETRC = re.compile(
    r"""(machine|login|password|account) \s+ (?: "((?:\\.|[^"\\])*)" | (\S+) )
      | \#.* | macdef \s (?s:.*?) (?:\n\s*\n|\Z) | (\S+)""",
    re.IGNORECASE | re.VERBOSE,
)
"""A key with its value, a comment, a macro, or a lone word. Python's `netrc` refuses a comment
after an empty line, and drops a password's backslashes."""

K = TypeVar("K")
T = TypeVar("T")
log = logging.getLogger(__name__)


class MissingError(ModelError):
    """The source has answered that it has no such file, or no such part of it."""


class RefusedError(ModelError):
    """Asking again in the same way would fail in the same way."""


class OutageError(ModelError):
    """The source could not be reached, broke off, or cannot answer just now."""


class Version(Struct, frozen=True):
    """What a source says of a file."""

    size: int
    modified: int
    """In seconds since 1970, or 0 if it does not say."""
    etag: str = ""

    @property
    def validator(self) -> str:
        """Empty if the source gives neither an ETag nor a time."""
        return f"{self.etag} {self.modified or ''}".strip()


class Source:
    """The files under one URL. All but `stream` wait out an outage of up to `patience_s`."""

    def __init__(
        self, text: str, patience_s: float = 0, *, probing: bool = False, has_rivals: bool = False
    ) -> None:
        """With `has_rivals`, a request that times out is not repeated, so that peers are asked."""
        self.url = public(text)
        url = split_url(text)
        self.is_bucket = url.scheme in _KEYS
        # A probe outlasts a brief outage, but does not repeat a request that has timed out.
        self._patience_s = 0.75 * PROBE_S if probing else patience_s
        self._abandoned = threading.Event()
        self._secrets = [url.query, url.password or url.username or ""]
        self._netrc_note = ""
        with self._naming(""):
            login = unquote(url.username or ""), unquote(url.password or "")
            if url.scheme in ("http", "https") and not url.username:
                login, self._netrc_note = _netrc_login(url.hostname or "")
            self._store = _open(url, self.url, *login, probing, has_rivals)

    @contextmanager
    def _naming(self, name: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # The library raises built-in classes as well as its own.
            raise self._explained(f"{self.url}/{name}", error) from None
        except BaseException as error:
            if type(error).__name__ != "PanicException":  # Rust's, which no module exports.
                raise
            cause = "this machine's endpoint, region or credentials for it are malformed"
            raise RefusedError(f"cannot read {self.url}/{name}: {cause}") from None

    def _explained(self, file: str, error: Exception) -> ModelError:
        cause = _cause(str(error))
        status = int(found[1]) if (found := re.match(r"the server answered (\d+)", cause)) else 0
        if isinstance(error, FileNotFoundError) and status != 405:  # The library confuses them.
            return MissingError(f"there is no {file}")
        if status == 416:
            return MissingError(f"{file} is cut short")
        is_broken = "HTTP error" in cause and "InvalidCertificate" not in cause
        may_pass = status in (408, 429) or status >= 500 or is_broken
        for secret in filter(None, self._secrets):
            cause = cause.replace(secret, "***").replace(unquote(secret), "***")
        if status in (401, 403):
            cause += self._netrc_note
        return (OutageError if may_pass else RefusedError)(f"cannot read {file}: {cause[:400]}")

    def _patiently(self, name: str, attempt: Callable[[], Iterable[T]]) -> Iterator[T]:
        """Repeat `attempt` until it gets to its end. Each thing that it yields renews the time."""
        progress_at, has_warned = clock.now(), False
        while True:
            try:
                with self._naming(name):
                    for each in attempt():
                        if self._abandoned.is_set():
                            raise ModelError("it is no longer needed")
                        yield each
                        progress_at = clock.now()
                return
            except RefusedError:
                if name and self.lists(name) is False:
                    raise MissingError(f"there is no {self.url}/{name}") from None
                raise
            except OutageError as error:
                if clock.now() - progress_at >= self._patience_s or self._abandoned.wait(RETRY_S):
                    raise
                if not has_warned:
                    log.warning("%s; trying again for up to %g s", error, self._patience_s)
                has_warned = True

    def lists(self, name: str) -> bool | None:
        """None if there is no listing. Only that tells a missing key from one that S3 forbids."""
        if self.is_bucket:
            with suppress(RefusedError, MissingError):
                listed = self._patiently("", lambda: self._store.list().collect())
                return any(each["path"] == name for each in list(listed))
        return None

    def each(self, work: Callable[[K], T], keys: Iterable[K]) -> dict[K, T]:
        """Do several reads at once. The first failure, or Ctrl-C, ends all use of this source."""
        threads = ThreadPoolExecutor(DOWNLOADS)
        try:
            results = {key: threads.submit(work, key) for key in keys}
            for result in as_completed(results.values()):
                result.result()
        except BaseException:
            self._abandoned.set()
            raise
        finally:
            threads.shutdown(cancel_futures=True)
        return {key: result.result() for key, result in results.items()}

    def peek(self, name: str) -> Version:
        """Of a file that is not empty. This asks only as hosts do, for a range."""
        options = {"range": (0, 1)}
        [said] = self._patiently(name, lambda: [self._store.get(name, options=options).meta])
        etag = (said["e_tag"] or "").strip('"')
        return Version(said["size"], int(said["last_modified"].timestamp()), etag)

    def read(self, name: str) -> bytes:
        [data] = self._patiently(name, lambda: [self._store.get(name).bytes()])
        return bytes(data)

    def chunks(self, name: str, offset: int, size: int) -> Iterator[bytes]:
        end = offset + size

        def rest() -> Iterator[bytes]:
            nonlocal offset
            if offset == end:
                return
            found = self._store.get(name, options={"range": (offset, end)})
            for data in found.stream(CHUNK_BYTES):
                offset += len(data)
                yield data

        return self._patiently(name, rest)

    async def stream(self, name: str, offset: int, size: int, chunk: int) -> AsyncIterator[bytes]:
        with self._naming(name):
            found = await self._store.get_async(name, options={"range": (offset, offset + size)})
            async for data in found.stream(chunk):
                yield bytes(data)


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


def _netrc_login(host: str) -> tuple[tuple[str, str], str]:
    """A user and a password, and what to add to a refusal. The first entry counts, as in curl."""
    path = Path(os.environ.get("NETRC") or os.path.expanduser("~/.netrc"))
    try:
        text = path.read_text("utf-8-sig", "replace")
    except OSError as error:
        return ("", ""), f"; {path} was not used: {error.strerror}"
    entries: dict[str | None, dict[str, str]] = {}
    entry: dict[str, str] = {}
    for key, quoted, bare, word in _NETRC.findall(text):
        value = bare or re.sub(r"\\(.)", r"\1", quoted)
        if key.lower() == "machine" or word.lower() == "default":
            entries.setdefault(value.lower() if key else None, entry := {})
        entry.setdefault(key.lower(), value)
    if not (entry := entries.get(host) or entries.get(None, {})):
        return ("", ""), f"; {path} has no entry for {host} in UTF-8"
    return (entry.get("login", ""), entry.get("password", "")), f"; the password came from {path}"


def _open(
    url: SplitResult, plain: str, user: str, password: str, probing: bool, has_rivals: bool
) -> Any:
    from obstore.store import GCSStore, HTTPStore, S3Store

    client: Any = {"timeout": timedelta(days=1), "read_timeout": timedelta(seconds=SILENT_S)}
    how: Any = {"client_options": client, "retry_config": {"max_retries": 3}}
    if probing:
        client["timeout"] = how["retry_config"]["retry_timeout"] = timedelta(seconds=PROBE_S)
    elif has_rivals:
        how["retry_config"]["retry_timeout"] = timedelta(seconds=SILENT_S - 1)
    if url.scheme == "s3":
        _check_aws_settings(has_own_keys=bool(user))
    if url.scheme == "s3" and user:
        # Given as settings, the keys would be mixed with the environment's token.
        own = {
            "access_key_id": user,
            "secret_access_key": password,
            "token": None,
            "expires_at": None,
        }
        how |= {"credential_provider": lambda: own, "skip_signature": False}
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
        # The hub's own client reads the settings, as it does for the command.
        from huggingface_hub import constants
        from huggingface_hub.utils import build_hf_headers  # type: ignore[attr-defined]

        if constants.HF_HUB_OFFLINE:
            raise ModelError("HF_HUB_OFFLINE is set on this machine")
        client |= {"allow_http": True, "default_headers": build_hf_headers()}
        return HTTPStore(constants.ENDPOINT + plain.removeprefix("hf:/"), **how)
    if user:
        basic = base64.b64encode(f"{user}:{password}".encode()).decode()
        client["default_headers"] = {"Authorization": f"Basic {basic}"}
    client["allow_http"] = bool(re.match(r"http://(localhost|127[.\d]+|\[::1\])([:/]|$)", plain))
    if not (client["allow_http"] or plain.startswith("https://")):
        raise ModelError("a model's URL starts with https://, s3:// or gs://")
    return HTTPStore(f"{plain}?{url.query}" if url.query else plain, **how)


def _check_aws_settings(*, has_own_keys: bool) -> None:
    """The library would panic at these, and name no variable."""
    for name, value in list(os.environ.items()):
        if name in _AWS_ENDPOINTS and not value and any(map(os.environ.get, _AWS_ENDPOINTS)):
            del os.environ[name]  # The library reads the environment itself.
        elif name in _AWS_ENDPOINTS and not re.match("(?i)https?://", value):
            raise ModelError(f"{name} must start with https:// or http://")
        if name in _AWS_CREDENTIALS and value != value.strip() and not has_own_keys:
            raise ModelError(f"{name} starts or ends with a space or a newline")


def _is_set(name: str) -> bool:
    return os.environ.get(name, "").lower() not in ("", "0", "false", "no", "off")
