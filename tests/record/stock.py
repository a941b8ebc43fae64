"""An application on OpenAI's and Anthropic's clients, with callers.py's arguments and record.

It takes the shipped transport, as the manual says. That is under test here, and records nothing.
An answer counts as whole whenever the client raises nothing.
"""

import asyncio
import sys
import time

import anthropic
import openai

from ringserve.client.transport import AsyncTransport
from tests.record.callers import HUNG_S, TENANTS, Callers, begin, headers_of, new_leg, take

NAMED = ("model", "stream", "messages", "input", "prompt", "max_tokens")


class Stock(Callers):
    def __init__(self, *words):
        super().__init__(*words)
        transport = AsyncTransport([f"http://{each}" for each in self.gateways])
        self.endpoints, url = {}, f"http://{self.gateways[0]}"
        for tenant, key in TENANTS.items():
            options = {"api_key": key, "max_retries": 0, "timeout": HUNG_S}
            http = openai.DefaultAsyncHttpxClient(transport=transport, trust_env=False)
            one = openai.AsyncOpenAI(base_url=f"{url}/v1", http_client=http, **options)
            http = anthropic.DefaultAsyncHttpxClient(transport=transport, trust_env=False)
            other = anthropic.AsyncAnthropic(base_url=url, http_client=http, **options)
            self.endpoints[tenant] = {
                "chat": one.chat.completions,
                "completions": one.completions,
                "responses": one.responses,
                "messages": other.messages,
            }

    async def carry(self, rng, call):
        call["legs"].append(leg := new_leg("stock"))
        body, leg["how"] = call["body"], "ended"
        try:
            answer = await self.endpoints[call["tenant"]][call["api"]].create(
                **{name: value for name, value in body.items() if name in NAMED},
                extra_body={name: value for name, value in body.items() if name not in NAMED},
                extra_headers=headers_of(call),
            )
            begin(leg, 200, answer.response.headers if body["stream"] else {})
            if body["stream"]:
                async for event in answer:
                    take(leg, event.to_dict(warnings=False))
            else:
                take(leg, answer.to_dict(warnings=False))
            leg["done"] = True
        except Exception as error:
            if isinstance(said := getattr(error, "body", None), dict):
                leg["error"] = said.get("error", said)
                if "status" not in leg:
                    begin(leg, error.status_code, error.response.headers)
            else:
                leg.update(how="broken", raised=repr(error))
        leg["end"] = time.time()


if __name__ == "__main__":
    asyncio.run(Stock(*sys.argv[1:]).run())
