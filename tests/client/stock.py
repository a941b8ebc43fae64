"""OpenAI's clients, set up as the manual says for a list of gateways."""

import json
import re
import sys
from pathlib import Path

import openai
import pytest

from ringserve.client.transport import Transport

ASK = {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "stream": True}
MANUAL = (Path(__file__).parents[2] / "docs/reference/http.md").read_text()
_RESUMING = Path(__file__).parents[2] / "examples/resuming.mjs"
_NODE_CLIENT = Path(sys.prefix, "node_modules/openai/index.mjs")
NODE = pytest.mark.skipif(not _NODE_CLIENT.exists(), reason=".ci/run installs the Node client")


def stock_client(urls, api_key="k"):
    http = openai.DefaultHttpxClient(transport=Transport(urls))
    return openai.OpenAI(base_url="http://any/v1", api_key=api_key, max_retries=0, http_client=http)


def example(language):
    return re.search(rf"(?s)```{language}\n(.*?)```", MANUAL)[1]


def node_argv(urls, body, silent_s=10):
    """A program that prints a chat's content as it comes."""
    program = f"""
        import OpenAI from "{_NODE_CLIENT.as_uri()}";
        import {{ resuming }} from "{_RESUMING.as_uri()}";
        const options = {{ baseURL: "http://any/v1", apiKey: "k", maxRetries: 0 }};
        const client = new OpenAI({{ ...options, fetch: resuming({urls}, {silent_s * 1000}) }});
        for await (const chunk of await client.chat.completions.create({json.dumps(body)}))
          process.stdout.write(chunk.choices[0].delta.content);
    """
    return ["node", "--input-type=module", "--eval", program]
