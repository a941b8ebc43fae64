# Weights and requests of 0.11.0, in use

A check of running clusters, from the manual, by a tester who wrote none of the change.

## Weights

Five releases were saved with `transformers` from four layers of SmolLM2-135M-Instruct: three tied and sharded, one in a
single file, and one untied. A chat ran each second. Every answer had the tokens and log probabilities that
`ringserve reference` gives for one release.

| Where | What was done | Result |
|---|---|---|
| A folder | Half and whole overwrites, one file over shards, an overwrite during a load, deletion, a kill of every node, a gateway's lost disk, rollbacks | Each mixture was refused by file. Restarts and default rollbacks worked |
| A deleted folder | Rollback onto another split and other hosts, a late standby, a takeover, `--old-weights-gb 0`, `--amend --manifest` | All worked |
| nginx and MinIO | No manifest, half an upload under the old and the new manifest, the same bytes again, deletion, restarts, rollback | Right, but for find 4 |
| A full tmpfs | Loads with and without a shared folder, and then freed room | Refused, or served in place, with the node named. See find 6 |
| A cluster of 0.10.0 | The upgrade, a rollback to a URL with no manifest, the changelog's step, an old manifest | All worked |

`check` also met 14 checkpoints that may be another model, 11 stray files in a hub cache, 19 netrc files, and 56
manifests as people save them.

## Requests

480 bodies had an unknown key, in each object of seven endpoints, and all got the documented result. A scripted model
gave 19 answers with tags and calls in different places. The OpenAI and Anthropic SDKs and LangChain read them whole and
streamed, Hugging Face's client read them whole, and all sent them back as history.

## Finds

1. `tool_choice` dropped one of `function` and `allowed_tools`, and ignored a schema or `strict` of its own. A tool's
   null `type` got a 400. Fixed.
2. `/v1/completions` ignored `reasoning_effort`, `"include_reasoning": false` and a hidden format. They are now refused.
3. Python's `netrc` refused a comment after an empty line. It also took a machine's last entry and dropped backslashes,
   which showed only as a 401. One pattern now reads the file as curl does. The library takes only a path, so its input
   could not be cleaned first.
4. The manual's `aws s3 sync` left an old index beside a new single file, and the refusal said to wait for the upload.
   The manual now has `--delete`, and the refusal says to delete the file.
5. A 401 advised publishing a manifest, and a UTF-16 manifest behind a URL was called malformed JSON. Fixed.
6. Nodes copied only live weights. If a node had no room for them until they were replaced, it never copied them,
   and `status` stopped warning. Fixed: the loader now assigns shares of the rollback's weights too.
7. **Open.** A plan whose folder has gone can be amended only with `--manifest`. The manual now says so.

A reward model that keeps its head in `value_head.safetensors`, under a causal `architectures`, loaded. Nothing in
such a folder tells it from a chat model that was trained with a value head, so both are now refused.

Of the 13 earlier scripts on weights and requests, 12 pass with their controls. The one for `~/.netrc` names a URL with
no manifest. With a manifest added, it and its control pass, and 0.10.0 fails it.

Not tried: the AWS command line, Google Cloud Storage, the coding agents, and a model that was trained to think.
