# Measuring on shaped hosts

**The problem.** Every headline figure was taken on loopback, where rows are not encrypted and a link
costs two copies. No user has that. A few runs by hand, with each host in a network namespace, were a
quarter to a half lower. So the benchmark had to build such hosts by itself, for any release.

## Hosts

| Option | Verdict |
|---|---|
| `ip netns add` | It needs root and a name, so runs collide, and a killed run leaves its hosts behind. |
| A relay in user space for each link, as the drill has | It copies every row twice more, and hides TCP's own behaviour, which is what slow links are about. |
| **Namespaces with no names, held by descriptors** | Chosen. The benchmark moves itself onto the bridge, inside a user namespace if it is not root. Nothing outlives it, and nothing can reach the real network. |

`ringserve up` cannot place nodes in namespaces, so on shaped hosts each node starts by its own
command. That also lets `--command` time a release that knows nothing of this.

To check the instrument, `97e7dba` was given a reset of one row link at 3,000 tokens/s. The p99 longest gap was
20.3 s and 202 requests were refused, where the runs by hand had 21 s, and 150 to 450.

## Delay

The development machine's kernel has no netem. VDE's `wirefilter` would need two more packages, and
was not tried. A tap device with segmentation offload hands over 64 KiB at a time, which 50 lines of Python can hold
and give back: 2.3 ms a round trip for 1 ms each way, and 6.5 to 6.9 Gbit/s in one stream.

The first version carried 0.36 Gbit/s with two hosts, and with six no ring formed. I guessed that the offload had been
lost. In fact the bridge also sent its broadcasts into each tap, which gave them back to the bridge,
for ever. The line now drops them.

## Scoring a fault

Trouble ends when new requests are 95% good in every later 5 s. A request that is still open at the
end of a run is a miss, and the longest answers take 160 s. With a tail of 5 s, a harmless reset
therefore seemed to cause trouble for ever. Short runs can judge gaps and refusals, but not trouble,
and the report now says so.

The longest gap is taken over all streams that were under way, and not only over those that were
interrupted. Otherwise a fault that interrupts none has no figure.

## One client, oracle and launcher

The benchmark and the drill each had their own. The benchmark's client was the faster and the drill's
the stricter, so the one that is left parses with the first's typed decoder, and records the second's
events. A benchmark's answers are now a history, so after a fault the checker can also count their rows
against the usage report. The client takes 0.05 of a core at 3,000 tokens/s.

The outside judge in `tests/outside` shares none of this, since it is there to catch what these get wrong.
