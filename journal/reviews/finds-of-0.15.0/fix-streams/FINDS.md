# Streams, resumes, the door and `status`

Tested at `fc4078f0`, and from the second half on at `263044be`. The scripts that import `cluster.py` need root and aiohttp.

## Finds

### 1. A lowered `cache_rows` strands a resume, and shuts its tenant out

- **Promise.** A resumed stream gets the rest of its answer, and at a limit waits for the next free place (http.md).
- **Steps.** `lowered-cache-rows-strand-a-resume.py`. A tenant streams four prompts of 200 tokens in one request. Its `cache_rows` falls from 9,000 to 500, and the connection breaks.
  The resume never runs on an idle ring, and ends as `stalled` after 182 s. Meanwhile 84 of 84 tiny requests of the tenant got 429. It showed in 3 of 3 runs. With no break the stream finishes.
  0.14.0 gives the resume a 400 at once, and serves the other requests.
- **Cause.** `Service._open_group` lets a resumed group past `too_large`. `Admission._has_seat` still adds `extra_rows`, which alone is over the limit. So the tenant is owed a seat that it can never get.
- **Fix.** Cap `extra_rows` below the limit for such a stream, as its seats are.
- **A sibling.** With `--amend`, the plan's `sessions` falls below the stream's choices. The resume gets a 400 from `Request.check_choices`, as on 0.14.0.

### 2. A small, sound schema was refused (fixed by `85f67308`)

- **Promise.** A13, and the same answers from a generation across an upgrade.
- **Steps.** `sound-schema-is-refused-since-the-upgrade.py`. Five `patternProperties` such as `_id$` got a 400. 0.14.0 serves them.
- **Cause.** `Rules.check_the_rest` wanted every doubtful part to be non-empty, but the keys that match two such patterns are rightly none.
- After the fix, 25 schemas had the same results as on 0.14.0.

### 3. A flood takes the shares of many tenants that are just within theirs

- **Promise.** In an overload, each tenant "keeps about its share of the ring" (CHANGELOG.md).
- **Steps.** `flood-takes-the-shares-of-many-tenants.py`. Forty tenants each ask for 0.97 of a share. In three runs 28 to 34% of their prompts got 429, while the flood got about 14 shares.
  At half a share none is refused. 0.14.0 refused none of 334, but ended 33 of the flood's streams in an error after their 200.
- **Cause, by reading.** `Admission.judge` sheds all tenants that are not modest alike, so room goes to the one that asks most often.
- **Fix.** Shed by how far a tenant is over its share, or promise less.

### 4. Simple relays no longer carry streams to the Python clients

- **Promise.** A4, with one proxy. The changelog names the gzip, but not relays.
- **Steps.** `relay-that-worked-breaks-python-streams.py`. The relay passes on the request's headers. It then sends decoded bytes with the gateway's headers, or raw bytes with only a content type.
  Both worked on 0.14.0. Now the client raises a decoding error. Such a relay is at fault too, and the failure is loud.
- **Cause.** `cut_mark` frames every such stream as gzip.
- **Fix.** Say in the upgrade notes that such a relay must send `Accept-Encoding: identity`.

### 5. A resumed stream reads too fast in `status`

- **Promise.** O7.
- **Steps.** `resumed-stream-reads-too-fast-in-status.py`. The tenant's token gap is 0.011 s, and its client saw 0.052 s. On 0.14.0 it is 0.049 s.
- **Cause.** `gateway/tally.py` divides the time since the resume by all of the answer's tokens, though the known ones came at once. Lateness is judged by the same figure.
- **Fix.** Count only the tokens after the position.

## What held

- **gzip.** Streams were right with openai 1.3.7, 1.40.0 and 3.80.0, anthropic 0.18.1, 0.34.0 and 2.25.0, both aiohttp transports, LangChain in three APIs, and LiteLLM.
- **Layouts.** 4,650 resumes, in chains of up to four between the releases, had no wrong sum. They used the helpers' headers, not the helpers, and the restated `message` was not compared. Only 0.14.0 refused ids.
  The releases differed in no text under thinking budgets.
- **`batch`.** Six runs with 22 kills, continued by either release, had one result a line and no saved error (`soak-batch-across-releases.py`).
- **Limits.** Ten cut streams, resumed at once, never ran more than `sessions = 2` at a time: with copies, duplicates, a lost host, or 35 s late (`resumes-pass-a-limit.py`).
- **Flex work in a drain.** A tenant stayed within one answer of its limit, and none of 97 chats was refused (`drain-passes-a-limit.py`).
  5,638 requests in six reloads, some with killed gateways, left none unfinished. The flex answers with one choice were checked, and were right (`soak-flex-in-drains.py`).
- **The door.** Tenants at up to about two thirds of their share were never refused, in 564 prompts. Nor was a small one.
- **The host tier.** Conversations in a fixed order got 31 to 36% from the cache. A new, smaller set got over 80% by its third turn (`tier-after-a-change-of-work.py`).
- **`status`.** Tenants' tokens and refusals matched what was sent, but for 5 tokens in 400 around cuts (`status-figures.py`).

## Leads

- A drain runs one flex choice at a time for a tenant that is at its limit, so a stream of four choices was silent for 90 s before it went on (`flex-choices-in-a-drain.py`).
  The first soak, with answers of up to 450 tokens, had a drain outlast its 120 s. All its answers ended. It was not compared with 0.14.0, and the later soaks had shorter answers.
- Not tried: `c1c8143d`, `15973638`, `eb14ef7a`, `5bcee44b`, the real Node helper, nginx and HAProxy with gzip, and the figure of capacity below full load.
- In the soak with killed gateways, a few chats of a limited tenant were refused. Streams held for the dead gateway may explain that; it was not checked.
