"""Asks a scripted model for its calls through all three APIs."""
import tiny


def ask(pieces, name, properties):
    """Return, for each API, whether it tells the client to run the calls, and what it returned."""
    url = tiny.up(tiny.plan(tiny.scripted("m", pieces, tiny.HERMES)))
    schema, said = {"type": "object", "properties": {each: {"type": "string"} for each in properties}}, [{"role": "user", "content": "go"}]
    def post(path, **body):
        status, answer = tiny.post(url, body | {"temperature": 0}, path)
        assert status == 200, answer
        return answer
    chat = post("/v1/chat/completions", messages=said, tools=[{"type": "function", "function": {"name": name, "parameters": schema}}])["choices"][0]
    response = post("/v1/responses", input=said, tools=[{"type": "function", "name": name, "parameters": schema}])
    message = post("/v1/messages", messages=said, max_tokens=99, tools=[{"name": name, "input_schema": schema}])
    return {"chat": (chat["finish_reason"] == "tool_calls", chat["message"]),
            "responses": (response["status"] == "completed" and "call_id" in str(response["output"]), response["output"]),
            "messages": (message["stop_reason"] == "tool_use", message["content"])}
