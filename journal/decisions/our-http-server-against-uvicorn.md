# The gateway keeps its own HTTP server

## Question

`gateway/web` is 950 lines of our own, around the same parser (httptools) and event loop that uvicorn uses. Would uvicorn do?

`experiments/uvicorn_listener.py` runs the unchanged gateway on uvicorn 0.59.1, with its access log off and
`limit_concurrency` at our own limit. It joins a stream's waiting events into one send, as our server does.

## Speed

`bench saturate --gateways 1 --stages 2 --sessions 400 --warm 5 --window 15`, with everything on two cores, so that the gateway
is the largest cost. Seeds 1 to 3, taken in turn. At most 0.5% was stolen, and no answer was wrong.

| | Tokens/s | The gateway's µs a token | Refused as full |
|---|---|---|---|
| Ours | 14,014; 12,724; 11,958 | 39; 45; 48 | none |
| uvicorn | 11,816; 10,550; 10,549 | 55; 55; 58 | 0; 1,821; 399 |
| uvicorn, sending to a stream at most every 50 ms | 11,551; 11,039; 8,822 | 56; 59; 52 | 0; 0; 646 |

The last run shared its cores with other work. uvicorn costs 20 to 40% more. That alone would not justify our own server.

## Behaviour

One run each.

| Case | Ours | uvicorn |
|---|---|---|
| A client stops reading a stream of 4,000 tokens, and then resets | 41 tokens reached it, and 41 were billed | 62 reached it, and **4,000 were billed** |
| 1,100 silent connections, with 1,024 files, over HTTP or HTTPS | 30 of 30 real requests answered | **0 of 30** |
| A steady reader of 1.3 MB, at 18 KB/s over HTTPS with `Connection: close` | All | **Cut at 770 KB,** after 43 s |
| The same at 10 KB/s over HTTP, and a stream at that rate behind nginx | All | All |
| SIGTERM while a slow reader streams, directly or behind nginx | All | All |

The last case failed behind nginx at first. That was the experiment's fault: it did not wait for uvicorn to empty its buffers.

ASGI tells an application of requests, not of connections. So it cannot ask the kernel what has been sent, which exact bills
need, and it cannot close the longest idle connection to make room. Mending those means replacing uvicorn's protocol class
and its way of accepting, which is what `gateway/web` is. The cut over HTTPS is probably the event loop's limit of 30 s on
closing a TLS connection; we did not trace it.

## Decision

Keep ours, for exact bills and for the lock-out. The price is HTTP/1 only; a balancer in front can speak HTTP/2.
