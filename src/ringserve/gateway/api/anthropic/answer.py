"""Writes the answers and errors of `/v1/messages`."""

from msgspec.json import decode, encode

from ringserve.backends.answer import Finish
from ringserve.gateway.api.blocks import BlockEncoder, Opener, Summary, event
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.events import Arguments, Call, Content, End, Reasoning
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.tool_calls import read_arguments

_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    500: "api_error",
    503: "overloaded_error",
}
_TIERS = {"": b"", "default": b',"service_tier":"standard"', "flex": b',"service_tier":"batch"'}
_SIGNATURE = b'"signature":"unsigned"'
"""Nothing checks a signature, but clients do not send back thinking that has none."""
_DELTA = event(b"content_block_delta", b',"index":%%d,"delta":{%b}')
_DELTAS = {
    Reasoning: _DELTA % b'"type":"thinking_delta","thinking":%%b',
    Content: _DELTA % b'"type":"text_delta","text":%%b',
    Call: _DELTA % b'"type":"input_json_delta","partial_json":%%b',
}
_SIGN = _DELTA % (b'"type":"signature_delta",' + _SIGNATURE)
_EMPTY = {Reasoning: b'"","signature":""', Content: b'""', Call: b"{}"}
_START = event(b"message_start", b',"message":%b],"stop_reason":null,"stop_sequence":null,%b}')
_BLOCK_START = event(b"content_block_start", b',"index":%d,"content_block":%b%b}')
_BLOCK_STOP = event(b"content_block_stop", b',"index":%d')
_FINISH = event(b"message_delta", b',"delta":{%b},%b') + event(b"message_stop")


class MessagesEncoder(BlockEncoder):
    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        self._heading = heading
        self._tier = _TIERS[ask.tier]
        self._max_tokens = ask.max_tokens
        self._arguments: list[bytes] = []
        """They wait for the call's end. Clients parse each part, and raise or lose text if it is no
        JSON."""
        self._opening = b'{%b,"type":"message","role":"assistant","content":[' % heading.names()

    def _start(self) -> bytes:
        return _START % (self._opening, self._usage(0, 0))

    def _open(self, opener: Opener) -> bytes:
        self._delta_event = _DELTAS[type(opener)] % self._index
        return _BLOCK_START % (self._index, _block_opening(opener), _EMPTY[type(opener)])

    def _delta(self, text: bytes) -> bytes:
        if self._filled_by is Arguments:
            self._arguments.append(text[1:-1])
            return b""
        return self._delta_event % text

    def _close(self, is_cut: bool) -> bytes:
        last = _SIGN % self._index if self._filled_by is Reasoning else b""
        if self._filled_by is Arguments:
            written = decode(b'"%b"' % b"".join(self._arguments))
            last = self._delta_event % encode(b"".join(_input(written)).decode())
            self._arguments.clear()
        return last + _BLOCK_STOP % self._index

    def _finish(self, end: End, tokens: int, summary: Summary) -> bytes:
        usage = self._usage(tokens, summary.thinking_tokens)
        return _FINISH % (self._stop(end, tokens, summary), usage)

    def _block(self, opener: Opener, text: str, is_cut: bool) -> tuple[bytes, bytes]:
        opening = _block_opening(opener)
        if isinstance(opener, Reasoning):
            return opening, b"%b,%b}" % (encode(text), _SIGNATURE)
        if isinstance(opener, Content):
            return opening, b"%b}" % encode(text)
        before, rest = _input(text)
        return opening + before, rest + b"}"

    def _around(self, end: End, tokens: int, summary: Summary) -> tuple[bytes, bytes]:
        usage = self._usage(tokens, summary.thinking_tokens)
        return self._opening, b"],%b,%b}" % (self._stop(end, tokens, summary), usage)

    def _stop(self, end: End, tokens: int, summary: Summary) -> bytes:
        reason, stop = b"end_turn", b"null"
        if end.reason == "tool_calls":
            reason = b"tool_use"
        elif summary.finish == Finish.LENGTH and tokens != self._max_tokens:
            reason = b"model_context_window_exceeded"
        elif end.reason == "length":
            reason = b"max_tokens"
        elif summary.stop:
            reason, stop = b"stop_sequence", encode(summary.stop.decode())
        return b'"stop_reason":"%b","stop_sequence":%b' % (reason, stop)

    def _usage(self, tokens: int, thinking_tokens: int) -> bytes:
        """In this API, `input_tokens` leaves out those that were cached."""
        uncached = self._heading.prompt_tokens - (self._heading.cached_tokens or 0)
        cached = self._heading.cached_field(b'"cache_read_input_tokens":%d,')
        return (
            b'"usage":{"input_tokens":%d,%b"cache_creation_input_tokens":0,"output_tokens":%d,'
            b'"output_tokens_details":{"thinking_tokens":%d}%b}'
        ) % (uncached, cached, tokens, thinking_tokens, self._tier)


def _input(arguments: str) -> tuple[bytes, bytes]:
    """A call's `input`, which must be an object, divided where the model's text begins."""
    if read_arguments(arguments) is None:
        return b'{"invalid_json":', b"%b}" % encode(arguments)
    return b"", arguments.encode()


def _block_opening(opener: Opener) -> bytes:
    if isinstance(opener, Call):
        names = encode(opener.id), encode(opener.name)
        return b'{"type":"tool_use","id":%b,"name":%b,"input":' % names
    is_text = isinstance(opener, Content)
    return b'{"type":"text","text":' if is_text else b'{"type":"thinking","thinking":'


def error_body(error: ApiError) -> bytes:
    # Claude Code knows by these words that it must shorten a conversation.
    lead = "prompt is too long: " if error.code == "context_length_exceeded" else ""
    kind = _ERROR_TYPES.get(error.status, "invalid_request_error")
    fields = {"type": kind, "message": f"{lead}{error}", "param": error.param, "code": error.code}
    # Anthropic's tool runner asks for a stored thread by default, and does without after this code.
    details = {"details": {"error_code": "thread_unsupported_request"}}
    return encode({"type": "error", "error": fields | (details if error.param == "thread" else {})})
