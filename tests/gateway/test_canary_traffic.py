"""A stock client's conversations beside a canary, on real processes."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import openai

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring

EAST = ring("east", "h1", 12)


def test_conversations_with_one_opening_keep_their_sides_from_gateway_to_gateway(cluster):
    def converse(number):
        messages, sides = [{"role": "user", "content": "Hello"}], set()
        for turn in range(4):
            client, stream = clients[(number + turn) % 2], bool(number % 3)
            reply = client.chat.completions.with_raw_response.create(
                model="m", messages=messages, max_tokens=3 + number % 50, seed=number, stream=stream
            )
            if stream:
                text = "".join(each.choices[0].delta.content or "" for each in reply.parse())
            else:
                text = reply.parse().choices[0].message.content
            sides.add(int(reply.headers["Ringserve-Generation"]))
            messages += {"role": "assistant", "content": text.strip()}, messages[0]
        return sides

    cluster.up(cluster.plan(EAST), "--gateways", 2)
    cluster.run("load", cluster.plan(EAST, model=cluster.model(seed=2)), "--hold", "50%")
    clients = [openai.OpenAI(base_url=f"{url}/v1", api_key="any") for url in cluster.gateways]
    with ThreadPoolExecutor(8) as pool:
        sides = list(pool.map(converse, range(80)))
    assert [each for each in sides if len(each) > 1] == []
    assert 15 < sides.count({2}) < 65

    url = cluster.gateways[0]
    wait_for(lambda: httpx.get(f"{url}/health/m").is_success, "the model's health")
    assert httpx.get(f"{url}/health/another").status_code == 503
