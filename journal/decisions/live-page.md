# The live page and its credential

## Who may look

Links between nodes use mutual TLS with Ed25519 keys, which is no way to sign in from a browser.
These were weighed, and only the last was built.

| Option | Against it |
|---|---|
| A token signed with the operator's key | A link of some 500 characters, and every rotation of credentials breaks Prometheus |
| A token in `status` | It would end up wherever `status --json` is pasted |
| A cookie | Every other port on the host receives it |
| A file of tokens in the loader's state folder, and the tab's own storage | The operator must get at the file |

`ringserve page` removes that last objection. It runs the same server on the operator's machine, fed
over the operator's link, so it also follows a change of leader and needs no open port.

The server reuses the gateway's HTTP connection and so its limits. That coupling bit twice:
a new constructor argument, which mypy caught, and unfinished heads being charged like bodies,
which made the page refuse any head that arrived in pieces. The test of oversized requests caught it.

## Drawing 12 stages and 1,000

A ring is a row of hosts with a track back to the head. A circle was not tried: labels and 83 copies
both want rows. Above 60 stages the rings fold into tiles of the same shape, and troubled ones sort
first and unfold. A redraw took 3 ms at 36 stages and 18 to 25 ms at 1,000, in headless Chromium on a
busy machine, so plain elements were enough. They are patched in place, since rebuilding each second
would drop tooltips and focus.

Looking at screenshots changed three things. Queue bars on a square-root scale speckled the fleet
view with harmless queues, and are now linear. "Rings healthy 2 / 4" during a sound reload read as an
outage, so rings that are still being placed no longer count. The slow stage's label touched its
layers at 1,280 pixels.

Metrics for 1,000 stages take 0.1 s of CPU and 530 kB, so they are rendered off the loader's loop.
