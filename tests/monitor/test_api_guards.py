"""What the control API refuses before it asks a loader."""

import asyncio
from types import SimpleNamespace

import pytest

from ringserve.loader.monitor import api
from ringserve.loader.monitor.server import MAX_CONNECTIONS
from tests.log.stores import identity

TOKEN = "0123456789abcdef"


def opened(tmp_path, text):
    (tmp_path / api.TOKENS_FILE).write_text(text)
    (control := api.Api(identity(tmp_path))).read_tokens()
    return control


def asking(token):
    headers = {b"authorization": f"Bearer {token}".encode()}
    return SimpleNamespace(
        headers=headers, error=None, target=b"/v1/status", method=b"GET", body=b""
    )


@pytest.mark.parametrize("token", [" " * 16, " " * 15 + "x"])
def test_spaces_are_no_part_of_a_token(tmp_path, token):
    control = opened(tmp_path, f'admin = {{ token = "{token}", may = "all" }}')
    assert control.caller(asking(token.strip())) is None


def test_a_token_in_the_wrong_field_is_not_logged(tmp_path, caplog):
    opened(tmp_path, f'admin = {{ may = "{TOKEN}", token = "all" }}')
    assert "is closed" in caplog.text and TOKEN not in caplog.text


@pytest.mark.parametrize("tokens", [1, 12])
def test_equal_calls_that_wait_leave_the_port_room_for_other_tokens(tmp_path, monkeypatch, tokens):
    def begin(call, operation, fields):
        call.result = asyncio.get_running_loop().create_future()

    async def main():
        asked = [asking(f"{TOKEN}{n}") for n in range(tokens) for _ in range(MAX_CONNECTIONS)]
        calls = [asyncio.create_task(control.answer(each)) for each in asked]
        admin = asyncio.create_task(control.answer(asking(f"{TOKEN}{tokens}")))
        await asyncio.sleep(0)
        assert {call.result()[0] for call in calls if call.done()} == {429}
        assert api.MAX_CALLS <= sum(not call.done() for call in calls) < MAX_CONNECTIONS * 3 // 4
        assert not admin.done()

    monkeypatch.setattr(api.Call, "begin", begin)
    lines = (f't{n} = {{ token = "{TOKEN}{n}", may = "read" }}' for n in range(tokens + 1))
    control = opened(tmp_path, "\n".join(lines))
    asyncio.run(main())
