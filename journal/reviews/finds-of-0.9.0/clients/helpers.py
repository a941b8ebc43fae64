"""One chat through OpenAI's clients: unstreamed, and as gathered by their own `stream()` helpers."""
import json, os, shutil, subprocess
from pathlib import Path

import sdk

_NODE = """
const { OpenAI } = require("openai"), body = JSON.parse(process.argv[2]);
const chat = new OpenAI({ baseURL: process.argv[1] + "/v1", apiKey: "none" }).chat.completions;
(async () => console.log(JSON.stringify([await chat.create(body), await chat.stream(body).finalChatCompletion()])))();
"""


def by_node(url, body):
    modules = os.environ.get("NODE_MODULES") or Path(shutil.which(os.environ["RINGSERVE"])).parent.parent / "node_modules"
    return json.loads(subprocess.check_output(["node", "-e", _NODE, url, json.dumps(body)], env=os.environ | {"NODE_PATH": str(modules)}))


def by_python(url, body):
    chat = sdk.stock(url.removeprefix("http://")).chat.completions
    with chat.stream(**body) as stream:
        return chat.create(**body).to_dict(), stream.get_final_completion().to_dict()
