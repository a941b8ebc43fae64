# A gateway that has used up its core

## The problem

One gateway was offered 5,000 streams of 10 tokens a second over 20 s. After 15 s more, 617 requests had no response,
none had been refused, `/live` was silent, and `status` showed nothing. 614 connections sat in the listen queue.

uvloop's server seems to accept one connection in each turn of its loop, and a saturated gateway has only a few turns a
second. I did not read libuv to confirm that, but the queue was empty as soon as the gateway accepted for itself.

## What was tried

Each ran once, with the whole cluster and the client on three cores.

| Design | Offered | 200 | 503 | No response | Slowest first byte | `/live` |
|---|---|---|---|---|---|---|
| Accept all that wait, in each turn | 8,000 | 6,369 | 0 | 1,631 | 24.8 s | 10.0 s |
| That, and refuse while behind | 8,000 | 3,701 | 4,299 | 0 | 1.0 s | 0.8 s |
| The same | 5,000 | 4,001 | 999 | 0 | 1.2 s | 0.3 s |

The first row took at most 128 a turn. Accepting alone only lets in more streams, until a tick is 1.5 s late.

## Which signal

The first run logged every tick:

| Streams | The thread's share of a core | A tick is late by |
|---|---|---|
| 1,500 | 0.56 | 1 ms |
| 2,500 | 0.80 | 3 to 20 ms |
| 3,200 | 0.94 | 50 to 120 ms |
| 4,000 | 0.97 | 300 to 600 ms |
| 6,000 | 0.98 | 1,500 ms |

- **A fixed number of streams** fits one machine, one model's speed and one kind of request.
- **The share of a core** flattens well before the limit, since a busy gateway sends several tokens at once.
- **Lateness** has a sharp knee, but a stuttering machine or one burst of requests causes it too.

So a gateway is full when three of its last five ticks were over 40 ms late, and its thread used over 0.4 of a core
meanwhile. It overshoots the knee by about a second of arrivals. The price is throughput: 34,000 tokens a second
against 46,000 when every stream lags by seconds.

On a part of a core it now [waits a few seconds first](../bugs/gateway/passing-surge-was-refused.md).

A tenant with under half of an equal share is still let in, or one tenant's flood would shut out all others.
