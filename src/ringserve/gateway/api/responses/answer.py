"""Writes the answers and errors of `/v1/responses`. `streams` adds each `sequence_number`."""

from msgspec.json import decode, encode

from ringserve.gateway.api.blocks import BlockEncoder, Opener, Summary, event
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.events import Call, Content, End, Reasoning
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.tool_calls import read_arguments


class _Kind:
    """The spelling of one kind of item, as templates. A call has no part around its text."""

    def __init__(self, prefix: bytes, item: bytes, events: bytes, part: bytes = b"") -> None:
        self.prefix = prefix
        self.item = item
        self.before, self.after = b'"arguments":', b""
        self.empty = b'"arguments":""'
        self.part_added = self.part_done = b""
        logprobs = b',"logprobs":[]' if events == b"output_text" else b""
        self.delta = event(b"response.%b.delta" % events, b"%b" + logprobs + b',"delta":%%b')
        said = b',"text":%b' if part else b',"arguments":%b'
        self.done = event(b"response.%b.done" % events, b"%b" + logprobs + said)
        if part:
            self.before, self.after, self.empty = b'"content":[' + part, b"}]", b'"content":[]'
            self.part_added = event(b"response.content_part.added", b'%b,"part":' + part + b'""}')
            self.part_done = event(b"response.content_part.done", b'%b,"part":' + part + b"%b}")


_KINDS = {
    Reasoning: _Kind(
        b"rs",
        b'"type":"reasoning","summary":[]',
        b"reasoning_text",
        b'{"type":"reasoning_text","text":',
    ),
    Content: _Kind(
        b"msg",
        b'"type":"message","role":"assistant"',
        b"output_text",
        b'{"type":"output_text","annotations":[],"logprobs":[],"text":',
    ),
    Call: _Kind(b"fc", b'"type":"function_call"', b"function_call_arguments"),
}
_BEGUN = b',"response":%b"status":"in_progress","incomplete_details":null,"usage":null,"output":[]}'
_START = event(b"response.created", _BEGUN) + event(b"response.in_progress", _BEGUN)
_ITEM_ADDED = event(
    b"response.output_item.added", b',"output_index":%d,"item":%b%b,"status":"in_progress"}'
)
_ITEM_DONE = event(b"response.output_item.done", b',"output_index":%d,"item":%b')
_COMPLETED = event(b"response.completed", b',"response":%b%b%b')
_INCOMPLETE = event(b"response.incomplete", b',"response":%b%b%b')
_USAGE = (
    b'],"usage":{"input_tokens":%d,"output_tokens":%d,"total_tokens":%d,'
    b'%b"output_tokens_details":{"reasoning_tokens":%d}}}'
)
_CACHED = b'"input_tokens_details":{"cached_tokens":%d,"cache_write_tokens":0},'


class ResponsesEncoder(BlockEncoder):
    """The events that close an item or a stream repeat all its text, so the encoder keeps that."""

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        assert ask.translation
        self._heading = heading
        self._namespaces = ask.translation.namespaces
        self._opening = (
            b'{%b,"object":"response","created_at":%d,"error":null,"store":false,'
            b'"previous_response_id":null,"truncation":"disabled",%b,'
        ) % (heading.names(), created, ask.translation.repeated)
        if ask.tier:
            self._opening += b'"service_tier":%b,' % encode(ask.tier)
        self._request = heading.id.request.hex().encode()
        self._items: list[bytes] = []
        self._text = bytearray()
        """Of the open item, as JSON with no quotes."""

    def _start(self) -> bytes:
        return _START % (self._opening, self._opening)

    def _open(self, opener: Opener) -> bytes:
        item_id = self._begin_item(opener)
        kind = self._kind
        self._place = b',"item_id":"%b","output_index":%d' % (item_id, self._index)
        data = _ITEM_ADDED % (self._index, self._item, kind.empty)
        if kind.part_added:
            self._place += b',"content_index":0'
            data += kind.part_added % self._place
        self._delta_event = kind.delta % self._place
        return data

    def _delta(self, text: bytes) -> bytes:
        self._text += text[1:-1]
        return self._delta_event % text

    def _close(self, is_cut: bool) -> bytes:
        kind, text = self._kind, b'"' + self._text + b'"'
        self._text.clear()
        self._items.append(self._item + kind.before + self._rest_of_item(text, is_cut))
        data = kind.done % (self._place, text)
        if kind.part_done:
            data += kind.part_done % (self._place, text)
        return data + _ITEM_DONE % (self._index, self._items[-1])

    def _finish(self, end: End, tokens: int, summary: Summary) -> bytes:
        before, after = self._around(end, tokens, summary)
        last = _INCOMPLETE if end.reason == "length" else _COMPLETED
        return last % (before, b",".join(self._items), after)

    def _block(self, opener: Opener, text: str, is_cut: bool) -> tuple[bytes, bytes]:
        self._begin_item(opener)
        return self._item + self._kind.before, self._rest_of_item(encode(text), is_cut)

    def _around(self, end: End, tokens: int, summary: Summary) -> tuple[bytes, bytes]:
        status = b'"completed","incomplete_details":null'
        if end.reason == "length":
            status = b'"incomplete","incomplete_details":{"reason":"max_output_tokens"}'
        prompt, cached = self._heading.prompt_tokens, self._heading.cached_field(_CACHED)
        usage = _USAGE % (prompt, tokens, prompt + tokens, cached, summary.thinking_tokens)
        return b'%b"status":%b,"output":[' % (self._opening, status), usage

    def _begin_item(self, opener: Opener) -> bytes:
        """Return the item's id, which is the same in a resend."""
        kind = self._kind = _KINDS[type(opener)]
        item_id = b"%b_%b%x" % (kind.prefix, self._request, self._index)
        self._item = b'{"id":"%b",%b,' % (item_id, kind.item)
        if isinstance(opener, Call):
            call = {"call_id": opener.id, "name": opener.name}
            if namespace := self._namespaces.get(opener.name):
                call |= {"namespace": namespace, "name": opener.name[len(namespace) + 1 :]}
            self._item += encode(call)[1:-1] + b","
        return item_id

    def _rest_of_item(self, text: bytes, is_cut: bool) -> bytes:
        if self._kind is _KINDS[Call]:
            is_cut = read_arguments(decode(text)) is None
        status = b"incomplete" if is_cut else b"completed"
        return b'%b%b,"status":"%b"}' % (text, self._kind.after, status)


def error_data(error: ApiError) -> bytes:
    """The API has these fields at the top, but OpenAI's clients raise only if there is `error`."""
    fields = {"type": "error", "code": error.code, "message": str(error), "param": error.param}
    return encode(fields | decode(error.body()))
