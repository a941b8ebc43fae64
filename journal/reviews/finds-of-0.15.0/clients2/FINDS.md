# Finds: clients, connectors and their bills (668cb575)

Each script exits with 1 if its bug shows, and with 0 under `--control`. Run them with the Python beside `RINGSERVE`. No fix was tried.

## 1. An upgrade changes one generation's answer, and splices a resumed stream

`upgrade-changes-a-generations-answer.py`. A wrong answer, with a 200. A plain upgrade from 0.14.0. New in 0.15.0. Shown twice.

- **Promise:** B1, R1 and R5. A release that answers differently loads a new generation. The same key gets the same answer, and a resumed stream "exactly the rest".
- **Steps:** a scripted model thinks in Chinese, and its `thinking_token_budget` ends within a character. Ask 0.14.0, upgrade the hosts, and ask again.
- **Seen:** the same key gets other thinking, still from generation 1. A stream that is resumed with no copy reads "Pay ten pounds to pounds to Ann now please".
- **Cause:** `backends/sampling/sampler.py` now finishes the character before it forces the closing tag (`Thought.endings`). That changes the tokens, but `RULES` is still 9.
- **Fix:** finish the character only in generations that 0.15.0 has pinned, or raise `RULES`. Then compare both releases' answers in a test.

## 2. A stream that is resumed at a gateway of the other release loses or repeats parts

`resume-across-releases-breaks-token-ids.py`. A wrong answer, with no error, through the official clients and the shipped transports.
It takes `return_token_ids`, and one broken connection while gateways run both releases. New in 0.15.0.

**Promise:** R1, "exactly the rest of the answer", and in requests.md "each id has its entry, in the same order".

| Option | The request, and its cut | Seen | Cause |
|---|---|---|---|
| None | `logprobs` and a stop string. From old to new, while a possible stop is held back | 11 ids and 10 log probabilities, so all later ones shift | `api/text.py`, `AnswerText.add` sends a note at once, and 0.14.0 held it. `resuming.catches_up` drops every note up to the position |
| `--node` | Node's stream helper. From old to new, at any token | The earlier ids come twice: 45 for 40 | `api/completions.py`, `_for_node_s_helper` puts all ids in the last chunk |
| `--back` | Python's stream helper. From new to old, after the first event, which is within one write | The first token's **text** is missing | An id counts the events of its piece, and `ChatEncoder.chunk` has one more than 0.14.0 |

The first two showed at least twice, and the third in its one run. `soak-resumes-across-releases.py` also showed a shifted log probability from new to old.
It showed too that Node's helper with thinking, cut within its last write, loses its usage or `[DONE]` in that direction, with no token ids.

**Fix:** give the event ids of such streams a mark that 0.14.0 refuses. For an id with no mark, go on in the old spelling, or refuse it.

## 3. Behind nginx as the guide sets it, a rolling restart gives 502s

`nginx-refuses-in-a-rolling-restart.py`. Explicit errors, and a gap in the guide. It was not run on 0.14.0, but the cause is in nginx.

- **Promise:** R1: with two gateways, no request fails.
- **Seen:** two gateways restart in turn, each once the other is healthy. 73 of 495 and 195 of 659 requests got a 502. The shipped HAProxy gave none in 1,403.
- **Cause:** the free nginx has no active checks, so it cannot follow the table's first row. By default it bars a server for 10 s after one refused connection, so both are barred at once.
- **Fix:** add `max_fails=0` to the table in deployment.md. With it, none of 401 failed.

## What held

- **A million billed requests on etcd** (`soak-batch.py`), with an exact bill.
  - `batch` answered 100,000 lines on three APIs in 693 s, with no error. It went through a rolling upgrade of every node from 0.14.0, four reloads,
    four kills of gateways, a paused gateway, four kills of a host and loaders, and five interruptions of the command.
    Each text equalled an independent oracle's. Each line had one bill, with the right tokens and rows, and there was no other bill.
    The bill was read after a restart of the whole cluster, since a mistake in the checker had ended the first run.
  - 900,000 keyed requests followed, at up to 1,200 a second, through 25 kills of gateways, hosts, loaders and etcd members. Every text was right, and the totals were exact.
- **The official clients** (`soak-clients.py`): 5,669 requests by OpenAI's and Anthropic's, in Python and Node, on four APIs over HTTPS. They went directly, through HAProxy and through nginx,
  with and without the transports. An upgrade, reloads and rollbacks through `Control`, reloads of the proxies and 17 rounds of faults ran meanwhile. No answer or bill was wrong, and no cut passed for whole.
  There were 65 explicit errors. The only one in the upgrade was flex work with no token, which is documented. The script counts that one as a failure. This bill too was read after a restart.
- **Slow answers** (`soak-slow-answers.py`): 480 requests waited for over 40 s, through a killed gateway, a stopping one, an unload, or no fault. The 273 answers and their bills were right, and all others raised.
- **SmolLM2** (`soak-real-model.py`): 85 streams with tools, schemas, stop strings and log probabilities equalled `reference` and their bills, through 305 cuts at random bytes and five kills.
  The 17 that finished under a schema were valid. 32 further bills were not matched, since the script keeps no chat that the helper rejects for its length, and no try that was cut before its status.
- **`Control`:** every method but `forget` and `accept_gaps` works from each release against the other's loader.
- **`batch`** ended on each of 16 odd lines, such as lone surrogates, huge numbers and deep nesting.

## Leads

- A gateway withdraws at most 1,000 late bindings (`MAX_WITHDRAWALS`), and `batch` may have 4,096 lines under way. By the code, the others get 410 after a reload, with no answer.
  Three tries with 1,280 or 2,048 lines and a paused loader did not show it.
- On starved cores, flex streams that had begun took up to 5 minutes, and kept a stopping gateway of 0.14.0 for over 200 s. That is allowed, but an upgrade can so wait `grace_s` for each gateway.
- When a whole cluster is stopped at once, the ledger's process can log a traceback, "this loader no longer leads".
- Not run: `deploy upgrade` itself (the soaks restart nodes in its order), HTTP/2 at a proxy, `batch` behind a proxy, and a trained model that thinks or was trained for tools.
