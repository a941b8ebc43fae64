"""The one rule for secrets in messages: text that may hold one is never quoted.

A message names its place instead. A file's lines are never quoted, since a typo can give a secret
any form.
"""

import re

HIDDEN = "(hidden)"
PASSWORD_SETTING = re.compile(r"password\s*=", re.IGNORECASE)


def may_hold_secret(text: str) -> bool:
    """Whether it could be a URL with a user or a query, however mistyped, or has a password."""
    after_scheme = text.partition(":")[2]
    return "@" in after_scheme or "?" in after_scheme or bool(PASSWORD_SETTING.search(text))
