"""Only pages of the origins that the operator names can read an answer."""

import pytest

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.origins import Origins
from ringserve.system.errors import RingserveError

ALLOWED = b"Access-Control-Allow-Origin"


@pytest.mark.parametrize(
    "typed", ["https://a.example", " HTTPS://A.example/", "https://a.example:443"]
)
def test_an_origin_as_people_type_it(typed):
    headers = Origins([typed], keys=False).headers(b"https://a.example", preflight=True)
    assert ALLOWED + b": https://a.example\r\n" in headers


@pytest.mark.parametrize(
    "typed", ["a.example", "https://a.example/app", "https://*.example", "null", "*"]
)
def test_what_is_no_safe_origin_is_refused_by_name(typed):
    with pytest.raises(RingserveError, match="--allow-origin"):
        Origins([typed], keys=False)


@pytest.mark.parametrize("origin", [b"http://a.example", b"https://a.example.org", b"null"])
def test_another_origin_can_send_nothing(origin):
    with_keys = Origins(["https://a.example"], keys=True)
    with pytest.raises(ApiError):
        with_keys.headers(origin, preflight=False)
    with pytest.raises(ApiError):
        with_keys.headers(origin, preflight=True)
    with pytest.raises(ApiError):
        Origins(["https://a.example"], keys=False).headers(origin, preflight=False)


def test_any_origin_may_be_allowed_with_keys():
    assert ALLOWED + b": *" in Origins(["*"], keys=True).headers(
        b"https://b.example", preflight=True
    )


@pytest.mark.parametrize("preflight", [True, False])
def test_a_page_on_localhost_may_use_a_gateway_with_no_keys(preflight):
    headers = Origins(keys=False).headers(b"http://localhost:3000", preflight=preflight)
    assert ALLOWED + b": http://localhost:3000\r\n" in headers
    with pytest.raises(ApiError):
        Origins(keys=True).headers(b"http://localhost:3000", preflight=False)
