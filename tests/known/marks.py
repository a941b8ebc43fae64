"""Each test in this folder shows a known issue. Once that is fixed, it joins its subject's tests.

Only the promise is checked by `assert`, so a scene that goes wrong cannot pass for the issue.
"""

import pytest


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def given(holds):
    """A condition of the scene. If it does not hold, the test really fails."""
    __tracebackhide__ = True
    if not holds:
        pytest.fail("the scene is not as the test needs it")
