# How long a cut stream keeps its place

## Problem

A head cannot tell a connection that broke from a client that pressed stop. The first wants its place kept, and the second wants it free at once.
[Holding the seat](../bugs/admission/cut-stream-loses-its-place.md) refused a client that stopped an answer and asked again.
[Holding every drain for 30 s](one-owner-of-a-drain.md) made half of a fault test's loads take 31 s in place of 4. Both were undone.

## The seat

| Option | Verdict |
|---|---|
| Hold it from the cut | Refuses plain use, as above |
| Admit the resume beyond the limit | A tenant could exceed its limit without bound, by cutting and resuming |
| A queue of resumes in the head | A second kind of waiting session in the scheduler |
| **Hold it from the resume** | Chosen. A client that has left never asks, so it costs nobody anything |

The head remembers only the request's id, for 30 s. A resume that finds no seat is refused with a flag, on which its gateway waits and asks again each second, as it does for flex
work. While it asks, its tenant's new requests are refused, which they would be anyway until a seat is free. A gateway of 0.14.0 passes the 429 on, and a transport's retries have the same effect.

A resume that is admitted goes ahead of its own tenant's prompts, as a preempted answer does. As a late prompt it would wait up to 35 s. It passes no other tenant.
In the tester's overload the longest pause was 2 s, where the transport's retries had needed 15 to 19 s.

## The drain

It waits the whole 30 s for a client that sends `Ringserve-Copy`, as both shipped transports do, or that has resumed the stream before. For any other it waits 5 s.
One time for all would be simpler to state. But stock clients never resume, so each press of stop would cost a load 25 s more, for nothing.
