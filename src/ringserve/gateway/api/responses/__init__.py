"""OpenAI's Responses API, `/v1/responses`, with no stored state."""
