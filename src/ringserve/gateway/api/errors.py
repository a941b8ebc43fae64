"""Refusals and failures, in OpenAI's shape. Clients may rely on every code here."""

import math

import msgspec

from ringserve.backends.answer import NO_TOKEN
from ringserve.system.errors import RingserveError

STATUS = {
    "malformed_request": 400,
    "invalid_json": 400,
    "invalid_value": 400,
    "unsupported_parameter": 400,
    "context_length_exceeded": 400,
    "invalid_api_key": 401,
    "origin_not_allowed": 403,
    "permission_denied": 403,
    "not_found": 404,
    "model_not_found": 404,
    "generation_not_found": 404,
    "method_not_allowed": 405,
    "request_timeout": 408,
    "stream_resumed": 409,
    "generation_retired": 410,
    "resend_expired": 410,
    "body_too_large": 413,
    "unsupported_media_type": 415,
    "idempotency_key_reused": 422,
    "overloaded": 429,
    "rate_limit_exceeded": 429,
    "headers_too_large": 431,
    "internal_error": 500,
    "model_error": 500,
    "not_implemented": 501,
    "no_ring": 503,
    "stalled": 503,
    "store_unavailable": 503,
    "gateway_full": 503,
    "gateway_stopping": 503,
    "too_many_connections": 503,
}


class ApiError(RingserveError):
    def __init__(
        self, code: str, message: str, *, param: str | None = None, retry_after_s: float = 1
    ) -> None:
        super().__init__(message)
        self.code = code
        self.param = param
        self.status = STATUS[code]
        self.retry_after_s = (
            max(1, math.ceil(min(retry_after_s, 60))) if self.status in (429, 503) else None
        )

    def body(self) -> bytes:
        if self.status >= 500:
            kind = "server_error"
        else:
            kind = "rate_limit_error" if self.status == 429 else "invalid_request_error"
        error = {"message": str(self), "type": kind, "param": self.param, "code": self.code}
        return msgspec.json.encode({"error": error})


def failed_answer(cause: str) -> ApiError:
    if cause == NO_TOKEN:
        return ApiError("invalid_value", cause, param="stop_token_ids")
    return ApiError("model_error", cause)
