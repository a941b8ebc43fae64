# A burst of replays dropped the gateway's link, for ever

Independent testers, which are models, found it (`ring`: `replay-overflows-link.py`; `stress`:
`replays-drop-the-link-for-ever.py`). After one fault or an upgrade of the head, all 800 streams with a long
shared prompt were lost.

**Cause.** Every replay was opened in one pass, each with its whole prompt. The link is dropped at 64 MiB
unsent, and the next link got the same burst.

**Fix.** Every `Open` of a client goes through `gateway/pacing.py`. After 1 MiB to a host, the rest wait in
line until the shell says that the link has drained. Warming already had a window.

**Test.** `test_replays_go_no_faster_than_their_link_drains`. In the scripts no stream was cut, and the
longest silence after the upgrade was 8 s. Cost: a new request waits behind the replays for its head.
