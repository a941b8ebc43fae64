"""All that differs between the APIs: how a body is read, and how answers and errors are spelled.

Each parser gives an `Ask`, and each encoder takes `events`. So routing, resends, resuming and bills
never know which API a request came by.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from ringserve.gateway.api import completions, request
from ringserve.gateway.api.anthropic import answer as anthropic
from ringserve.gateway.api.anthropic import request as anthropic_request
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import Labels
from ringserve.gateway.api.ids import Endpoint
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Encoder
from ringserve.gateway.api.responses import answer as responses
from ringserve.gateway.api.responses import request as responses_request


class Parser(Protocol):
    def __call__(self, data: bytes | bytearray, labels: Labels = ...) -> Ask: ...


@dataclass(frozen=True)
class Api:
    path: bytes
    parse: Parser
    encoder: type[Encoder]
    error_body: Callable[[ApiError], bytes] = ApiError.body
    error_data: Callable[[ApiError], bytes] = ApiError.body
    """The error as the data of a stream's last event."""
    numbered: bool = False
    """Each event of a stream has a `sequence_number`."""
    id_headers: bytes = b"X-Request-Id: %(id)b\r\n"

    def naming(self, request: str) -> bytes:
        """The headers that give a request's id."""
        return self.id_headers % {b"id": request.encode()}

    def error_event(self, error: ApiError) -> bytes:
        return b"event: error\ndata: %b\n\n" % self.error_data(error)


APIS: dict[Endpoint, Api] = {
    "chat": Api(
        b"/v1/chat/completions", partial(request.parse, chat=True), completions.ChatEncoder
    ),
    "completions": Api(
        b"/v1/completions", partial(request.parse, chat=False), completions.CompletionEncoder
    ),
    "responses": Api(
        b"/v1/responses",
        responses_request.parse,
        responses.ResponsesEncoder,
        error_data=responses.error_data,
        numbered=True,
    ),
    "messages": Api(
        b"/v1/messages",
        anthropic_request.parse,
        anthropic.MessagesEncoder,
        anthropic.error_body,
        anthropic.error_body,
        id_headers=b"X-Request-Id: %(id)b\r\nRequest-Id: %(id)b\r\n",
    ),
}


def api_at(path: bytes) -> Api:
    """The API that a path is at or under. Any other path has OpenAI's errors."""
    return next((api for api in APIS.values() if path.startswith(api.path)), APIS["chat"])
