# Tool calls that are whole, and that can be sent back

## Problem

Real chat templates and scripted models showed answers that misled a client, or ended its chat: a draft
inside `<think>` came back as the call, a cut-off call had the finish reason `tool_calls`, and sending a
malformed call back got a 400 in every later turn.

## A call that is not whole

| Option | Verdict |
|---|---|
| Hold each call until it is whole, and return a broken one as content | Arguments would no longer stream |
| Hold every call to a grammar | Every request with tools would pay for compiling them |
| Finish with `stop` | OpenAI ends a named call so too, and clients run it |
| Finish with `length` | **Chosen.** It is the one reason that clients read as "incomplete". It misleads a client that only raises `max_tokens` |

Sent back, such arguments reach the template as `{"invalid_json": text}`. An empty object would hide the
mistake from the model, and some templates cannot take a string.

## Thinking

Some templates always open `<think>`. With a schema, the JSON was written inside that block. Delaying the
grammar until the block closes would put the thinking before the JSON in `content`, where no client can
parse it. So the prompt closes the block instead, as it does when thinking is turned off. I had no trained
thinking model to measure what that costs in quality. Under `auto` with a `strict` tool, thinking stays free.

## Templates that refuse ordinary chats

Three probes at load find these, so there is no list of models. Each was checked on the real templates.

| The template | Families | The chat is given to it with |
|---|---|---|
| Takes one call in a message | Llama 3.1, 3.2 | A message for each call, and its result after it |
| Prints the system prompt only if a user's turn is last | Mistral 7B v0.3, Nemo | That prompt in the last user turn |
| Refuses an empty answer | Newer Mistral | One space |
