# Streaming 30,000 tokens a second from one Python gateway

All figures are from a 32-core virtual machine that other work kept busy (load average 11 to 40), one
run each. Trust the ratios more than the figures. Every answer was checked.

## The problem

The aim was 30,000 tokens/s and 500 requests/s through one gateway. The first version already had no
task or timer for a token, chunk prefixes encoded once, and `httptools` under a bare uvloop protocol.
Under `bench saturate` it still took 0.79 cores for 14,100 tokens/s, which is 56 µs a token.

The expectation was that Python's work for a token would be the cost. It was not. The core takes 1 to
2 µs a token, and py-spy put 35% of all samples on the one `transport.write`. A bare `send` of 300
bytes to a loopback socket took 13 µs, with no reader to wake. So the thing to save is sends.

## What was tried

To make the gateway the limit, the ring was cut to two stages: `bench saturate --stages 2 --layers 2`.

| Design | Prompt tokens | Tokens/s | Gateway's cores |
|---|---|---|---|
| Send each token as it is read | 256 | 18,400 | 1.04 |
| Send once for each turn of the event loop | 256 | 16,200 | 0.99 |
| That, and when busy at most one send in 50 ms to a stream | 256 | 29,600 (460 requests/s) | 0.90 |
| The same | 32 | 38,500 and 40,000 (600 and 625 requests/s) | 1.04 and 1.13 |

The second row was a wrong guess. A saturated gateway was expected to fall behind and find several
tokens of a stream waiting. But the median gap stayed at 5.7 ms, so it kept up, and nothing merged.
It stays, since it is what lets a gateway catch up after a stall. The third row was measured later
than the first two, after the head's schedule had changed, so not all of its gain is the gateway's.

Holding tokens has a cost: the longest gap of a stream rose from about 10 ms to 60 to 75 ms. So it
starts only above 10,000 tokens/s, touches only streams that were sent to in the last 50 ms, and never
delays a first or last token. Chat traffic, with gaps of 100 to 200 ms, is never held. Each token is
still its own event. Sends remain about 30% of the profile. Past this, add gateways.

## Large requests

At first only tokenizing moved to a thread. One tenant then sent bodies that would be refused, on 20
connections, while another tenant streamed from a ring with a gap of 16 ms:

| Body | Median gap | First token | Afterwards: median gap, longest gap | First token |
|---|---|---|---|---|
| 1 MB of spaces | 186 ms | 0.5 s | 16 ms, 281 ms | 0.02 s |
| Token ids | 95 ms | 2.9 s | 16 ms, 56 ms | 0.06 s |
| Empty lists | 432 ms | 4.5 s | 16 ms, 65 ms | 0.02 s |
| Tiny messages | 72 ms | 3.8 s | 16 ms, 88 ms | 0.08 s |
| 1 MB of words, on 400 connections | 69 ms | 4.1 s | 15 ms, 105 ms | 0.14 s |

A thread does not help while one call into C holds the interpreter's lock, and both the JSON decoder
and the stand-in's `findall` are such calls. Three changes were made together: a limit on the values
in a body, found by counting commas and brackets; parsing large bodies in the same thread, with
tenants taking turns; and a rest for a tenant whose chore was refused, of four times its cost. The
three list bodies were 4 MB before, and afterwards as large as the new limit allows.

The longest gap is still one such call. A process for chores would remove it, at the price of a second
copy of each tokenizer. That was not built.

## Many rings

With 20,000 open requests, driven without sockets, the core took 20, 24 and 31 µs a request on 1, 8
and 84 rings. Its check of time limits took 3 ms, and moving a lost ring's 247 sessions took 15 ms.
The 84 rings got between 219 and 262 requests each.
