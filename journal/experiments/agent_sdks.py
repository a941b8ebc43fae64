"""Runs agent SDKs with their defaults against a real model, before, during and after a reload.

    python journal/experiments/agent_sdks.py MODEL_DIR SDK_PYTHON LITELLM_PYTHON

The first Python has openai-agents, pydantic-ai and anthropic. The model's template must call tools.
"""

import asyncio
import json
import subprocess
import sys
import tempfile
from pathlib import Path

NO_TELEMETRY = {
    "OPENAI_AGENTS_DISABLE_TRACING": "1",
    "PYDANTIC_AI_NO_VERSION_CHECK": "1",
    "PYDANTIC_AI_NO_BANNER": "1",
    "DO_NOT_TRACK": "1",
    "ANTHROPIC_OPEN_TELEMETRY": "false",
    "AWS_EC2_METADATA_DISABLED": "true",
    "HF_HUB_OFFLINE": "1",
    "LITELLM_MODE": "PRODUCTION",
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    "LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS": "True",
    "LITELLM_LOCAL_AUTOROUTER_PRESETS": "True",
    "LITELLM_LOCAL_BLOG_POSTS": "True",
    "LITELLM_LOCAL_POLICY_TEMPLATES": "True",
}
CAPITAL = "What is the capital of France? Answer in one word."
WEATHER = "What is the weather in Oslo?"
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}, "required": ["city"]}
asked = []


def get_weather(city: str) -> str:
    """Get the weather in a city."""
    asked.append(city)
    return "It is raining."


def place():
    from pydantic import BaseModel

    class Place(BaseModel):
        city: str

    return Place


async def agents():
    from agents import Agent, RunConfig, Runner, function_tool

    first = await Runner.run(Agent("a", model="m"), CAPITAL)
    yield first.final_output
    yield (await Runner.run(Agent("a"), CAPITAL, run_config=RunConfig(model="m"))).final_output
    yield (await Runner.run(Agent("a", model="m", output_type=place()), CAPITAL)).final_output
    agent = Agent("a", model="m", tools=[function_tool(get_weather)])
    run = Runner.run_streamed(agent, WEATHER)
    yield len([_ async for _ in run.stream_events()]), asked[:], run.final_output
    more = [*run.to_input_list(), {"role": "user", "content": "And in Rome?"}]
    yield (await Runner.run(agent, more)).final_output, asked[:]


async def pydantic_ai():
    from pydantic_ai import Agent, NativeOutput

    for model in ("openai:m", "anthropic:m"):
        yield (await Agent(model).run(CAPITAL)).output
        yield (await Agent(model, output_type=place()).run(CAPITAL)).output
        agent = Agent(model, tools=[get_weather])
        async with agent.run_stream(WEATHER) as run:
            yield await run.get_output(), asked[:]
        yield (await agent.run("And in Rome?", message_history=run.all_messages())).output, asked[:]
    yield (await Agent("openai:m", output_type=NativeOutput(place())).run(CAPITAL)).output


async def anthropic():
    from anthropic import Anthropic, beta_tool

    client = Anthropic()
    ask = {"model": "m", "max_tokens": 1024, "messages": [{"role": "user", "content": CAPITAL}]}
    answer = client.messages.create(**ask)
    yield answer.system_fingerprint, answer.content[0].text
    with client.messages.stream(**ask) as stream:
        yield "".join(stream.text_stream)
    yield client.messages.count_tokens(model="m", messages=ask["messages"]).input_tokens
    yield client.messages.parse(**ask, output_format=place()).parsed_output
    ask |= {"messages": [{"role": "user", "content": WEATHER}], "tools": [beta_tool(get_weather)]}
    for stream in (False, True):
        runner = client.beta.messages.tool_runner(**ask, stream=stream, max_iterations=5)
        yield [block.to_dict().get("text") for block in runner.until_done().content], asked[:]


async def litellm():
    import litellm

    litellm.telemetry = False
    yield litellm.responses(model="openai/m", input=CAPITAL).output_text
    events = litellm.responses(model="openai/m", input=CAPITAL, stream=True)
    yield "".join(each.delta for each in events if each.type == "response.output_text.delta")
    tools = [{"type": "function", "name": "get_weather", "parameters": SCHEMA}]
    turns = [{"role": "user", "content": WEATHER}]
    said = litellm.responses(
        model="openai/m", input=turns, tools=tools, tool_choice="required"
    ).output
    result = {"type": "function_call_output", "call_id": said[-1].call_id, "output": "Rain."}
    answer = litellm.responses(model="openai/m", input=[*turns, *said, result], tools=tools)
    yield said[-1].arguments, answer.output_text
    chunks = litellm.completion("anthropic/m", [{"role": "user", "content": CAPITAL}], stream=True)
    yield "".join(chunk.choices[0].delta.content or "" for chunk in chunks)


async def client(name, reloaded):
    """Go round until one whole round has begun after the reload."""
    is_last = False
    while not is_last:
        is_last = reloaded.exists()
        try:
            async for result in globals()[name]():
                print(name, "ok", repr(result)[:150], flush=True)
                asked.clear()
        except Exception as error:
            print(name, "FAILED", repr(error)[:400], flush=True)
        (reloaded.parent / name).touch()


def main(model, sdks, with_litellm):
    from ringserve.proof.local import LocalCluster, wait_for
    from ringserve.proof.plans import ring

    layers = json.loads((model / "config.json").read_text())["num_hidden_layers"]
    pythons = dict.fromkeys(("agents", "pydantic_ai", "anthropic"), sdks) | {
        "litellm": with_litellm
    }
    with tempfile.TemporaryDirectory() as folder:
        cluster, runs = LocalCluster(Path(folder)), []
        try:
            cluster.up(cluster.plan(ring("r", "h1", layers), model=model))
            url, reloaded = cluster.gateways[0], cluster.root / "reloaded"
            env = (
                {"HOME": folder} | NO_TELEMETRY | {"OPENAI_API_KEY": "k", "ANTHROPIC_API_KEY": "k"}
            )
            env |= {"OPENAI_BASE_URL": f"{url}/v1", "OPENAI_API_BASE": f"{url}/v1"}
            env |= {"ANTHROPIC_BASE_URL": url, "ANTHROPIC_API_BASE": url}
            runs = [
                subprocess.Popen([p, __file__, n, reloaded], env=env) for n, p in pythons.items()
            ]
            wait_for(lambda: all((cluster.root / n).exists() for n in pythons), "a round", 1200)
            print("reloading", flush=True)
            cluster.load(cluster.plan(ring("r", "h1 h1", layers), model=model), within_s=600)
            print("reloaded", flush=True)
            reloaded.touch()
            for run in runs:
                run.wait()
        finally:
            for run in runs:
                run.kill()
            cluster.down()


if len(sys.argv) == 3:
    asyncio.run(client(sys.argv[1], Path(sys.argv[2])))
else:
    main(Path(sys.argv[1]), *sys.argv[2:])
