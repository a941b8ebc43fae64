# The control API

## Problem

A training job could only run commands, with a credential that can also unload production. The commands held logic that
any API would need too: finding the canary, keeping the hosts, pinning a model, accepting a gap.

## Options

| Option | For | Against |
|---|---|---|
| Put the operator's link messages on HTTP as they are | About 150 lines | A caller must build a pin, so only Python could load. Internal structs become a public format |
| Run a command in a subprocess for each call | No logic moves | 0.4 s a call, errors only as text, and no types |
| Routes, a client and an OpenAPI file, each written by hand | Usual | Every option is written four times, with the command |
| **One class whose methods are the routes** | Each operation and its fields are written once. The request's type, the description and the client follow from the signature | Some reflection, in `client/https.py` |

The API is an operator: it dials the leader with the loader's credential. So a standby serves it with no forwarding code,
and the loader's core did not change.

## Calls that wait

A drain or a `wait` can take minutes. A silent connection cannot tell a hung loader from a long wait, and proxies close it.
So the API answers within 10 s, and the call goes on in the loader until its caller asks again.

I first answered 202 for that. `curl --fail` takes 202 for success, so a CI script would have gone on before its change was
made. It is 504 now, which `curl --retry` repeats and anything else treats as a failure.

The commands' `promote` finds the canary by itself. Over HTTP a repeat may come much later and find another canary, so the
API needs the generation.

## Pinning

The loader pins a model in a child process. Building a large tokenizer holds the interpreter's lock for 0.5 s, which a leader
would take for a stall. Pinning in the client alone would have left callers in other languages without the checks that
refuse a stale manifest or a half-copied folder.
