# The manifest is the release, and nodes keep their own copies

## Problem

Seven known issues and seven new finds had two causes.

Half an upload has the same bytes as a release that changes one file, so only the publisher knows which it is. 0.10.0 guessed
from times, second reads, 32 samples a file, and a poll of every host's copy. Each guess had a case that it missed, and each
`check` read a whole model from nginx. Pinning also forgot a tied head, so later checks could not see that shard change.

And a node that found the plan's folder copied nothing. When a trainer deleted an old checkpoint, `rollback` ended in silence,
and the gateway's next restart took the model down.

## Decision

A URL needs a manifest, which lists every file whole. A folder is pinned as it stands. The journal keeps each file's SHA-256 and
validator with the generation. Every node copies its share into its depot.

| Question | Options | Chosen, and why |
|---|---|---|
| A plain folder | Require a manifest; guess from times; pin it as it stands | As it stands. A manifest made by the same operator a moment earlier proves no more than the command does |
| New files under an old manifest | Read all files each time; never look; keep validators | Validators. Reading costs one whole model for each `check`. Never looking makes a forgotten manifest a silent no-op |
| Where validators are kept | The command's cache; the journal | The journal, since the next command may run on another machine |
| A changed validator | Refuse; read that file | Read it. A repeated `rsync`, another part size or an encrypted bucket changes validators and no bytes |
| A file's identity | A hash of its pieces, which is free; its SHA-256 | SHA-256. The pieces of an unchanged shard change when its tied head stops equalling the embedding, which was the bug |
| Spare `.safetensors` files | Ignore; count | They count in a folder, where new shards may come before their index. A manifest omits them, so they need no upload |
| A stray file in the hub's cache | Pin around it; refuse | Refuse. Pinning around it needs a second tree of links, which nodes on that machine would read too |
| `LlamaModel` in `architectures` | Accept; refuse | Refuse. Embedding models say that, and if tied they have every tensor of a chat model |
| The copy | Hard links; reflinks; bytes | Bytes. A link shows an overwrite in place, and a shared folder is rarely on the node's own file system |
| When to copy | Behind a serving stage; before it starts | Before. `load` can then promise that the folder may go, and a folder takes the same path as a URL |

## Measured

SmolLM2-135M-Instruct, 271 MB in three shards, with a loader, two hosts and a gateway on four cores of a busy machine. One run each.

| Case | Result |
|---|---|
| `check` behind nginx | 0.5 s, and 2.2 MB read: the small files |
| A first load behind nginx | 5.6 s, and 271 MB sent |
| The same load again | 0.7 s, and 2.2 MB |
| One new shard under the old manifest | Refused in 0.9 s, after reading that shard |
| The manifest before two of its shards | Refused in 0.6 s behind nginx. In MinIO the old shards had been uploaded again, so their validators showed nothing, and the fetch failed in 4.4 s |
| The same bytes in MinIO, in other parts | Read, and joined in 0.8 s |
| `rollback` after the folder, the site or the objects were deleted | 3.3 to 3.5 s, with the earlier log probability |

## Wrong guesses

- Validators under one manifest seemed enough. But a manifest that arrives before its files would then pass `check`. A validator
  that stays while the hash changes is as much a contradiction, so that file is read too.
- The plan was to judge the operator's folder and then copy it. Copying first is simpler: the folder is judged only when the copy
  fails, and the special case for gateways' files went.
- `up` reads its plan before a loader runs, so at first it loaded a half-replaced folder. It now asks the journal before it saves.

## What is given up

The first of these was [taken back](../bugs/weights/same-validator-kept-old-weights.md) in 0.15.0.

A source that changes a file and keeps its size and validator is not noticed if the nodes have the old bytes. The manifest's
release serves, and `load` says that nothing has changed. So `tensor-changes-between-two-loads.py`, whose server gives no
validator, is no longer refused. [No design](../bugs/weights/model-is-read-again.md) can pass both it and
`failed-fetch-is-thrown-away.py`, which now passes with 14 MB sent.

A load that joins a generation writes nothing to the journal. So a file whose validator changed, and whose bytes did not, is read
by each command until the next generation. `recover --plan` has no journal to compare with.

Credentials in a URL still reach the hosts. Ending that needs signed URLs for each range, or the loader on the path of all weights.

## A head under any name

0.11.0 judged an unread weight file by its name, and by its tensors' names if it was a `.safetensors` file at the top. It missed a
reward head in a subfolder, in a `pytorch_model.bin` of its own, in a `consolidated` file, or on the hub under a shard's name.

That gave no wrong answer: the tokens were those of `transformers`, which ignores the same files. But the operator had most likely
named the wrong checkpoint. Sizes tell a head from a copy in every format, and the hub lists them, so unread weight files with under a
sixteenth of the model's size are now refused at any depth. Shards count together. Trainers' checkpoint folders are exempt, since
ZeRO-3 and LoRA leave small weight files there.

| Not chosen | Why |
|---|---|
| Refuse every unread weight file | Llama has `original/consolidated.00.pth`, and many models have `pytorch_model.bin` too |
| Read the tensors' names in pickles and on the hub | It needs a reader of pickles and more requests. It would find only a head inside a whole copy, beside a complete chat model that the publisher put first |

Nodes used to make no late copy for the rollback of an unloaded model, for fear of a warning that no command could clear. They
[now do](../bugs/weights/rollback-lost-with-a-replaced-host.md). A failure there is only a note, which an `unload` of that generation ends.
