# Signed news

## Problem

A host's credential could not open an operator's link, but it did not need to. The loader merged
whatever a `Join` remembered, and an agent killed its stages on any peer's word that the ring was
retired. One message with the tombstone "1 to 2^53" would have retired every load, and left no number
for another. Both paths exist for good reasons: the nodes are the journal's second copy, and a woken
host must learn of a retirement with no loader about.

## Options

All were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Merge only after `recover` | A journal that is put back from a copy does not know that it is old. It does nothing for refusals. |
| Believe news that two nodes agree on | One credential can join under two names, and one node is often the only witness. |
| An HMAC under a key of the loaders | Peers could not check a refusal without being able to forge one. |
| Give each ring the hash of a secret, and reveal the secret to retire it | Tombstones are ranges of generations, most of which the holder never saw. That takes a tree of hashes, which is home-made cryptography. |
| A signing key of its own | Running clusters have none, so the upgrade would begin with copying a new secret. It would also need its own rotation. |
| Ed25519 under the key of the loader's TLS credential | Chosen. Every cluster has one, and it rotates already. A prefix keeps our texts apart from TLS's. |

## Decisions within it

- **The signed bytes travel beside the assignment.** Encoding it again to check the signature would
  halve the size, but the first release to add a field with a default would void every stored memory.
- **Each tombstone is signed alone.** A refusal then carries one notice of about 100 bytes, whatever
  the fleet's size. It has to fit the 4 KiB of a greeting on a link for rows.
- **Nodes take the public keys from their assignment.** So the check is a pure function in the cores,
  and the simulator runs the real signatures. A node whose last assignment is from before a rotation
  began cannot check a notice under the new key.
  It then only loses its lease, and waits for a loader.
- **Unsigned news turns the node away**, by name. Ignoring the news would be worse: an honest node that
  is ahead of the journal ignores the loader's assignments in turn, and nothing would say why.
- **The loader believes its previous key, and after `prepare` its next.** With the current key alone,
  a rotation while the loader is down, and then a lost journal, would void all memories. With every
  past key, a leak could never be ended. So a leak of that key takes two rotations.
- **Memories of release 0.1.0 are believed while the loader's certificate is from that release.** A
  thief can always claim to be old, so the node cannot be the one to say. A flag would have made
  `recover` fail on a cluster that was just upgraded. The mark is in the certificate and not in a file
  beside it, so that a missing file opens nothing. The price: an upgraded cluster is safe only after
  its next rotation.

Every change to the wire and the state file is a new field with a default, so both keep version 1.

## Checks

A cluster of release 0.1.0 (two rings, four hosts) was upgraded under traffic: the loader first, onto
an empty journal; then one host of each ring, with reloads between; a rotation while old nodes still
ran; then the rest; and a second lost journal. All requests got the reference's answer. The gateway's
restart was outside the traffic, since there was only one. The suite keeps that release's state files.

100 simulated runs took 21 s of CPU before and 16 s after, on a busy machine, so the cost is lost in
the noise. The signature library adds 0.8 MB of private memory and 30 ms to an agent's start.

## Found on the way

- An agent took laps, alarms and returned tokens from any agent that knew the ring's id, and every
  host of a generation can work that out. It now takes them from the ring's own hosts alone.
- A `Bind` with a generation of 2^63 would have raised an error in SQLite's driver that no one caught,
  by reading the code. The message's fields now have limits.
