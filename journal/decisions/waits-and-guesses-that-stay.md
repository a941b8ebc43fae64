# Waits and guesses in loads that stay

Each of these was tried again for 0.15.0. Each has a test in `tests/known/test_loads_and_weights.py` that is expected to fail.

An independent reviewer, a model, accepted three of these arguments: the half-overwritten folder, the lost gateway and the swap. The others
are open bugs. That includes the file that changes under the same validator, which 0.10.0 refused.

## A half-overwritten folder with no manifest

Take a folder in which one shard, or only `config.json`, is new. An upload that died leaves those bytes. So does a publisher who
tuned one layer, or edited one setting. The reader sees the same files in both cases, so any rule refuses the second or loads the first.

| Tried | Why not |
|---|---|
| Compare a new folder's shards with the serving model's | It refuses every checkpoint of a job that freezes a shard, such as the embedding's |
| Refuse if only small files have changed | It refuses each edit of a chat template |
| A plan's setting that demands a manifest | `--manifest` already does that for one load. And it would help only those who know of the risk |

Only the publisher knows, and a manifest is how it says so. A source that changes a file under the same size and validator is
[the same kind of case](../bugs/weights/model-is-read-again.md).

## A head inside a spare copy

A `consolidated` file names its tensors in its own way, so an unknown name there is no sign of a head. The model that serves is the one that
`transformers` reads, and its tokens are right. [Counting its weights](../bugs/models/head-inside-a-spare-copy.md) later mended that case.

## A gateway that is lost with a whole old ring

To the loader, a destroyed rack and a rack that is cut off send the same nothing. To the gateway, a cut and a dead loader do. So a load
can be called complete only after the time for which a gateway serves with no loader. [A shorter lease](the-gateway-s-lease.md) shortens
the one outage by bringing on the other. Letting operators choose needs every gateway to learn a lower lease before it learns of a ring, which those of
0.14.0 cannot.

What could be mended was. The wait no longer hits [a ring whose hosts are all up](../bugs/loads/maintained-ring-has-no-witness.md), and
`--until serving` succeeds with a note, so a training job goes on.

## A swap that waits for answers

Under `swap` a device holds one generation. While an answer needs the old weights there, the new ring can start only by ending that answer.
So one of two promises must give way: that a drain cuts no answer, or that the model comes back soon. `drain_s` lets the operator choose. The
same holds for the 60 s in which a crashed agent may return, and for a resend that would prolong the last drain.

## A slow standby at the head of a chain

A standby needs every layer, so it comes first in each chain, and the source sends one copy. If its link is slow, so is the load.
A host could time one piece from the source, and keep to the faster way. But a sound standby of twelve stages also feeds each host at a twelfth
of its rate, so every host would always turn to the source. Telling the two apart needs the standby's whole rate, which no message has yet.
For now the progress names the host that the others fetch through.

## A folder that only a standby loader has

Any loader serves the control API, and reads a call's folder on its own machine. But nodes ask only the leader for bytes, so such a load is
saved and then fails, with a message that says where they looked. [The standby now supplies the bytes](../bugs/weights/folder-on-a-standby-loader.md), if nodes can reach it.

## Three that were studied again, and not tried

**A rollback's lists of tensors past 14 MiB.** Splitting a node's shares over several messages only moves the bound to a link's 64 MiB of unsent bytes, past which the link ends.
A real fix sends each list once, when a node asks for it. That changes agents, gateways, their memos and the helper's orders, and needs the old form beside it for 0.14.0.

**A forged old mark.** A node that 0.11.0 to 0.14.0 has converted keeps its old marks with no signature, and those releases send none. So a loader that ignored unsigned marks
would ignore honest ones, and go on from a store that has lost commits. Asking for two nodes fails in the same way if one alone saw the last commit. A needless halt is the lesser harm.

**A `release` token's folders.** Nothing says which folders, URLs or hosts belong to a model, and a new checkpoint is rightly a new path. Refusing the paths that other models
have loaded is undone by a link or another spelling. A token would have to name its sources and hosts, which is a new trust model.
