# Idempotency keys live only in the log

## The problem

A store cannot tell a key that it has lost from a new one. Up to 0.10.0, each gateway therefore synced every key to a log of
its own, the loader signed copies for a second gateway and two hosts, and `recover` collected them all. That was 1,052 lines.
It also left two known issues: a gateway with a stalled disk refused keyed requests, and a gateway could plant keys after a
recovery. Once the store's log has copy holders, those copies repeat its job.

## The design

A batch of changed keys is one record. Each loader applies the stream to a SQLite cache. The leader looks keys up there,
appends the changes, and answers once they are confirmed. One batch is under way at a time, so no decision rests on a record
that may yet be lost. A batch that changes nothing is not written.

| Question | Options | Choice |
|---|---|---|
| Where keys are looked up | An etcd entry for each key: 5,700 requests/s in the prototype, and 23 GB a day at 2,000 a second. Packed records with a SQLite cache: 8,900 to 10,900 | The cache |
| What ages a key | The wall clock, guarded as before by a clock that follows steps forward only after a day. The seconds for which a loader has led | The second. It needs no guard, and can only lengthen a key's life. An idle leader saves it every 5 minutes |
| How expired rows go | An index by age, which dirties a random page for each key. A sweep in the order of the primary key | The sweep. Lookups ignore expired rows anyway. The index was not measured |
| After `recover` | Collect copies from nodes. Refuse unknown keys for a day | Refuse, at once and not after `queue_s`. The waiver is a journal record of its own, so it can also come hours later |

## Measured

`bench/keys.py`, with 1.5 million keys stored, which is a day at 17 requests a second. Each request makes two records. The
whole cluster and the client shared 4 cores with other jobs, and the machine's load average was about 80 on 32 cores.
So the rates are lower bounds, and the waits say little. Each run lasted 10 s.

| Store | Most requests a second | At 4,000 a second: median and p99 wait for both answers |
|---|---|---|
| Default, with three holders | 6,402; 6,260; 6,479 | 104 and 257 ms; 102 and 271; 81 and 237 |
| etcd 3.4, with three loaders | 5,092; 4,997; 5,137 | 158 and 574 ms; 159 and 421; 167 and 382 |

An `unload` in the flood took 0.9 s and 1.2 s, with the command's own start. A key takes 117 bytes in the cache. Building the
cache again from the log took 30 s for 1.5 million keys, and keyed requests wait meanwhile. A fleet's day of 173 million keys
was not tried.

## Wrong guesses

- Every batch first carried `release`. The log lets a tiny record that releases others pass its bound, so that a full stream
  can shrink. A batch of one key is that tiny, so keys would have crept past the bound. Now only empty batches release.
- The first design ended the refusals only through a flag of `recover`. An operator who learns their cost an hour later would
  have had no way out.
