# The third copy of a stream's tokens is at its client

## The problem

Only a stream's head and its gateway had its tokens. If both were lost, as in a rack, the resend was decoded again from its first token.
That was exact, but a client saw 169 s of silence. The same happened after a balancer's restart, since a closed connection ends its session.

## Where the copy could be

Only the last was built. The others were judged by what they need.

| Place | For | Against |
|---|---|---|
| A partner gateway | Serves a plain `Last-Event-ID` | Gateways have no links to each other, no addresses and no purpose in the handshake. The partner may share the rack, and it needs a bounded store |
| Another ring's head | The links exist | One ring with a standby gains nothing. Every token costs a second head's CPU time |
| The loader | It is always there | It is kept off the data path |
| All tokens in each event's id | No change to clients | A stream's size grows with the square of its length |
| **The client** | No node stores anything. It outlives any number of losses, and is never behind by more than five tokens | The client must send it back |

No stock client resumes by itself, so each one that does already runs our transport or code of its own. The copy is asked for by a header, and
other clients' streams are the same bytes as before. It returns in the body, since a header of 10,000 tokens would exceed any proxy's limit.
After a 413 the transports drop it and try again.

## Trust

A forged copy would give another answer under the same id and bill. So each piece is encrypted with AES-SIV, under a key made from the cluster's id, the tenant,
the request and the load, and with its offset as associated data. The cluster's id has 64 random bits, and no client is told it. It is the only secret that
gateways keep through a rotation. Encryption also keeps hidden thinking hidden. SIV takes 1.4 µs a piece, and GCM 0.5, but a resend may cut its pieces
elsewhere, and that would repeat a GCM nonce.

## Admission

My first plan opened the resend as a replay. No head refuses a replay, so a client could have used old copies to pass any limit. The resend now opens as it did before,
with its prompt alone. At its first token the gateway checks that the copy begins with that token, takes the rest, and replays on the same ring, which has the prompt cached.
That costs one more prefill step. In return no head changed, and neither did the rules for admission, rollbacks, drains and cached counts.

## Result

`bench cell --rings 3 --gateways 3 --rate 1000 --slowed 4 --warm 30 --seed 1 --scene ring-and-gateway` froze a host and two gateways, on real processes.
The 94 streams that lost both paused for 11.3 s at the median and 12.8 s at most, against a target of 15. The client's own wait for a silent gateway is 10 s of that.
All 970 checked answers were right, and the bills agreed with the clients. It was one run, with 17% of CPU time stolen before slowing.

## Cost

A token adds 23 bytes to the stream, beside about 350, and under 3 µs to the gateway, on a busy machine. Checking a returned copy takes 1.4 µs a token.

## Not done

- Streams with log probabilities got no copy, since gateways keep no transcript of them. [They do now](pauses-in-a-cell.md#a-ring-and-a-gateway-together).
- Heads still hold streams. With copies, a lost gateway's streams could be replayed from the prefix cache, and `head/holding.py` could go.
  But a client that sends only `Last-Event-ID` would then wait 13 s again, and drains ask the heads whether a stream may come back.
- Two neighbouring bugs stay open, since no simple rule ends them. [A cut stream's place](../bugs/admission/cut-stream-loses-its-place.md) is taken before anything shows that its
  client will return. A copy proves that a stream was real, but a tenant can cut real streams at will. And nothing that outlives a gateway can say whether a key's first token left it.
