# The later fixes to wrong answers

A model, as tester, ran `157dcc39` for half an hour. Each find repeated on real processes, and passes with `--control`.

| Find | Script | What became of it |
|---|---|---|
| With thinking hidden, a stream that moved from a gateway of 0.14.0 to a new one repeated or garbled text | `resume-across-releases-garbles-hidden-thinking.py` | The filter that caused it was taken out |
| That filter dropped text inside double backticks and long fences | `hidden-thinking-drops-text.py` | The same |
| New weights under an earlier manifest went unread if that URL had last held another manifest | `earlier-manifest-at-a-used-url-is-not-read.py` | Fixed in `29f60ebb` |
| Behind an nginx that sets `Connection: keep-alive` and a default one, Python's clients took a cut stream for whole | `keep-alive-proxy-hides-a-cut-from-python.py` | Fixed in `ad491622` |

**What held.** Eleven other layouts of nginx and HAProxy, with both official clients, the transport and `batch`. Final periods, through a loader's kill and a return to 0.14.0.
The caches, through 20 kills, many in mid-commit. Canaries' ids, in the documented order of an upgrade. A clone with another host name was noticed.

**Leads.** A canary's old ids get 403 if a gateway is upgraded before the loader. `up` and `recover` do not look for an earlier manifest.
Not tried: buckets, async clients, the Node transport, and the usage changes `cfc6e110` and `074a7d48`.
