"""R1 and requests.md: a stream that a gateway of 0.14.0 began, and a new one resumes, has "exactly the rest of the answer".

OpenAI's Python client with the shipped transport asks for `logprobs`, `return_token_ids` and a stop string. The old gateway is lost
while it holds back what may become the stop string. --node: Node's stream helper with examples/resuming.mjs, cut at any token.
--back: Python's stream helper, cut after its first event, from the new gateway to the old.
--control: both gateways have the new release.
"""
import extras, json, subprocess, sys, time
import openai, outside, tiny
from rig import CONTROL, OLD, RINGSERVE, Broken, healthy, main, wait_for
from ringserve.client.transport import Transport

NODE = """
const { default: OpenAI } = await import(process.argv[1]), { resuming } = await import(process.argv[2]);
const client = new OpenAI({ baseURL: "http://any/v1", apiKey: "none", fetch: resuming(process.argv.slice(3)) });
const ask = { model: "m", messages: [{ role: "user", content: "Hi" }], seed: 1, max_tokens: 40, ignore_eos: true, return_token_ids: true };
const ids = [];
for await (const chunk of client.chat.completions.stream(ask)) ids.push(...(chunk.choices[0].token_ids ?? []));
console.log(JSON.stringify([ids, (await client.chat.completions.create(ask)).choices[0].token_ids]));
"""


class Cutter(extras.Relay):
    """Passes on so many whole events of the first stream, and then goes away, as a lost gateway does."""

    events = 0

    async def _pump(self, reader, writer, is_back):
        while data := await (reader.readline() if is_back else reader.read(65536)):
            writer.write(data)
            self.events -= is_back and data == b"\n"
            if self.events == 0 and is_back:
                self.refuses = True
                await writer.drain()
                raise OSError


def scenario(rig):
    rig.boot(gateways=("second",))
    rig.exe = RINGSERVE if CONTROL else OLD
    rig.node("gateway", "first")
    rig.exe = RINGSERVE
    rig.joined(4)
    words = ["The", " answer", " is", ":\n", "forty", "-two", " and", " no", " more", "."]
    rig.run("load", tiny.plan(tiny.scripted(rig.root / "models" / "a", words)))
    wait_for("both", lambda: healthy(rig.address("first")) and healthy(rig.address("second")))
    is_back = "--back" in sys.argv
    first, second = ("second", "first") if is_back else ("first", "second")
    cutter = Cutter(rig, "cutter", rig.address(first))
    urls = [f"http://{cutter.address}", f"http://{rig.address(second)}"]
    cutter.events = 1 if is_back else 5
    if "--node" in sys.argv:
        done = subprocess.run(["node", "--input-type=module", "-e", NODE, outside.openai_for_node(), outside.node_example(), *urls], capture_output=True, text=True)
        if done.returncode or not cutter.refuses:
            raise Broken(done.stderr)
        joined, whole = json.loads(done.stdout)
        return joined != whole, f"the chunks have {len(joined)} ids {joined[:9]}, and the answer has {len(whole)} {whole[:9]}"
    ask = dict(model="m", messages=[{"role": "user", "content": "Hi"}], temperature=0, logprobs=True, stop="\nUser:", extra_body={"return_token_ids": True})
    for _ in range(30):  # The transport picks its first gateway at random.
        client = openai.OpenAI(base_url="http://any/v1", api_key="none", http_client=openai.DefaultHttpxClient(transport=Transport(urls)))
        if is_back:
            with client.chat.completions.stream(**ask | {"logprobs": False}) as stream:
                text = stream.get_final_completion().choices[0].message.content
            if cutter.refuses:
                return text != "".join(words), repr(text)
            continue
        choices = [chunk.choices[0] for chunk in client.chat.completions.create(stream=True, **ask)]
        if cutter.refuses:
            ids = [each for choice in choices for each in choice.token_ids]
            scored = [each.token for choice in choices if choice.logprobs for each in choice.logprobs.content]
            return len(ids) != len(scored), f"{len(ids)} token ids, and {len(scored)} log probabilities: {scored}"
    raise Broken("the first gateway was never asked")


main(scenario)
