# One commit for a name, and true causes for files

## Problem

`snapshot_download` answers a 401, a 503 or a dead network from its cache, with no word. So `load` succeeded on old weights.
`safetensors` reports any file that it cannot open as missing, also one of mode 0600. And only shards named `model*` were downloaded.

## Decision

The hub is asked first which commit the name means, with a call that has no fallback. The download must give that commit and
every file that was asked for. Shards are chosen by the index.

| Option | Verdict |
|---|---|
| Warn, and use the cache | A script would not notice |
| Download only by the commit | The client then records no commit for the name, so `HF_HUB_OFFLINE=1` would find an older one |
| Fetch the small files by name, compare the commit, and fetch the weights by commit | Chosen |

The cost is that `up` with a named model fails while the hub is down. Its message names `HF_HUB_OFFLINE=1`.

Each file is now opened with Python before the library sees it, which gives the true error. The same place tells a Git LFS pointer, a link
with no target and a file that is cut short. Shards beside an equal `model.safetensors` load, and so do tensors with no `model.` prefix.
Weights as `.bin` and tokenizers with no `tokenizer.json` are refused with the way to convert them: reading them would need PyTorch's
unpickler or the converters of `transformers` on every host.
