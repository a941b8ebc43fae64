"""A plan's `model` as a URL. It may hold credentials, as a user and password or as a query."""

import re
from contextlib import suppress
from urllib.parse import SplitResult, urlsplit

from ringserve.backends.interface import ModelError


def is_url(text: str) -> bool:
    """One with a password or a query counts however mistyped, or an error would quote it."""
    scheme = r"[A-Za-z][A-Za-z0-9+.-]*://"
    password = r"(\w+(:/|//))?[^/:]+:[^/]*@|\w+:/.*@"
    query = r"(?![.~]*/[^/])[^?]*\?[^/=]+="  # Unless it starts as only a path does.
    return bool(re.match(rf"[\s'\"`<(“‘]*({scheme}|{password}|{query})", text))  # noqa: RUF001


def public(model: str) -> str:
    """A plan's `model` with no credentials."""
    if not is_url(model):
        return model
    url = split_url(model)
    return f"{url.scheme}://{url.netloc.rpartition('@')[2]}{url.path.rstrip('/')}"


def has_credentials(url: str) -> bool:
    return bool(re.search(r"@|\?.", url))


def split_url(text: str) -> SplitResult:
    with suppress(ValueError):
        url = urlsplit(text)
        # A bare / or ? in a password would put the rest of it where nothing hides it.
        if url.hostname and url.port != 0 and "@" not in url.path + url.query + url.fragment:
            return url
    raise ModelError(
        "the model's URL is malformed; start it with https://, s3:// or gs://, "
        "and write /, ?, # and @ within a part as %XX"
    )
