# A load proves itself

## The problem

A ring began to serve once its head's probe had gone round and each gateway had loaded the tokenizer.
Neither touches a gateway's link to the head, or a chat template. Two scripts showed the result. A
plan that moved the head to a host whose name the gateway could not resolve, and a model whose template
failed on every chat, both loaded with success, retired the working generation, and left `status`
saying "No problems".

## Options

| Option | Finds | Misses |
|---|---|---|
| More checks in the loader: dial the head, render the template | Those two faults, as the loader's machine sees them | Whatever differs on a gateway: its names, routes and files |
| One chat through any one gateway | Faults of the model | A fault of one gateway among many |
| **A chat from every gateway through every ring, with equal answers** | Both, and a host that computes differently | A model that answers badly |
| Compare with a reference run | The same | It needs the whole model on one machine, which is what users lack |

The first, second and fourth were rejected by reading, and not built. The third needs no question and
answer: the assignment lists the rings on trial, and the gateway's status carries the verdicts, so a new
loader learns them again like everything else. For 83 rings and 32 gateways that is 2,656 chats of three
tokens, all at once. On the core alone, with instant nodes, such a reload completes in under a second.

## Cases that shaped it

- **A swap** stops the old ring before the new one exists, so no trial can protect it. It first asks
  all that `check --hosts` asks, through the same code. If the ring then still fails, `load` loads the
  old weights again. The command does that, and not the loader, so that every generation has an
  operator's command behind it. The price is that `--no-wait` does not get it.
- **One bad gateway during a swap** would turn a partial outage into a whole one. So with nothing else
  answering, a ring that some gateway has passed serves after 5 s, and the command still fails.
- **A promotion** changes the routes in one step, before any rollout looks. So the request itself
  waits for the trials of gateways that joined after the canary began.
- **No gateway.** Refusing would break a first load that comes before the gateways. Going on is wrong
  when gateways exist and are silent, since they may be serving the old ring and cannot hear of the new.

## Generations on a host

Six reloads 12 s apart left seven generations sharing the stages, with under 15% of requests good.
Cutting the oldest drain short would have cut answers. Instead a ring waits while its hosts carry two
generations, and a later load supersedes one that waits. Two is also what the manual asks hosts to have
memory for. A rollback may be a third, because bad weights should not serve for a further `drain_s`.
