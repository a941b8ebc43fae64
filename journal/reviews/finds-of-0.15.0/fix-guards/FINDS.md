# Finds in the fixes to keys, tokens and limits (at e4b93175)

Each script takes `$RINGSERVE`, and exits 1 if the bug shows, 0 if not, and 2 if the harness failed. `--control` leaves the trigger out.
None loses data or gives a wrong answer.

## 1. A paused gateway stops a tenant's flex work at the healthy gateways (new since 0.14.0; cb13d3af)

`paused-gateway-blocks-flex-work.py`. Breaks K1 (flex work takes spare time) and F20 in spirit: one idle, silent gateway holds up the others' clients.

A reload moves the first host while a tenant with `sessions = 2` has two answers on the old one. An idle gateway gets SIGSTOP. The answers
end and the old generation goes. The tenant's 5-token flex request, sent to the **other** gateway, had not started after 75 s on an idle
ring (`status`: "0 running, 1 waiting"), while another tenant's ran at once.

**Cause.** `host/agent/allowances.py: Allowances.hear` keeps each gateway's last `Confirm.elsewhere` until its link closes. The healthy gateway now
sends `None`, which only removes its own entry, so `next(reversed(self._asking.values()))` is the paused gateway's stale count, for good.
The same should hold after a canary or a `replace` of the first host. **Fix:** let the newest `Confirm` win even if it is `None`, or expire entries.

## 2. Queued flex work ignores `tokens_per_minute`, and locks its tenant's chat out (0.14.0 too; ea3410b4's fix is incomplete)

`queued-flex-work-ignores-the-rate.py`. Breaks K7 and the new sentence in http.md, "its flex work waits while it is half a minute ahead". No fault.

With `sessions = 2` and 300 tokens a minute, 30 flex requests with short prompts and 50-token answers all ran, two at a time, within 20 s:
1,500 tokens, five minutes of the rate. The tenant's ordinary request then got 429. Sent two at a time (the control), 6 ran and the ordinary request got 200.

**Cause.** The rate is checked only when the gateway opens the session (`_rate_wait_s` returns 0 once `request.session`), and only prompts count
by then. The whole queue, up to the ring's 4,096 `sessions`, goes to the head at once, which starts each without regard to the rate. So any batch
with short prompts and long answers overshoots by all its answers. **Fix:** take unstarted flex sessions back in the sweep while the tenant is ahead, or send no more than `sessions`.

## 3. A changed `sessions` never reaches flex work that waits at a head (0.14.0 too; 5eacc8ce's fix is incomplete)

`changed-sessions-miss-waiting-flex-work.py` (also `--raise`). Breaks X7 and the new "A change also applies to requests that are waiting". No fault.

A flex tenant has 100 requests queued. Lowered from 6 to 2, new answers still started 6 at once 4 to 18 s later. Raised from 1 to 6, they still ran
one at a time. One more flex request (the control) applies the change at once.

**Cause.** A head learns a `Share` only from an `Open` (`Tenants.named`). `check_rights` refreshes `request.grant`, but nothing tells the head. By the
code, `weight` and `cache_rows` go the same way, and an ordinary request does not help, since the two tiers have separate `Tenant` objects.

## 4. A keyed stream gets 403 when resumed on a canary at 0% (new since 0.14.0; ea3410b4)

`keyed-stream-cannot-resume-on-a-paused-canary.py`. Breaks F14, and http.md's "it may resend only what that generation drew, and with its own
`Idempotency-Key` if it had one". It takes three things, so it is rare.

The canary draws a stream that has its own key. The share goes to 0, the gateway is killed, a host of the canary is replaced, and the gateway starts again.
The resume, with the key and `Last-Event-ID`, gets 403 `permission_denied`. A resend from the start with the same key gets 200.

**Cause.** A keyed request's nonce has no seal, and `resuming()` swaps the key for the completion id, so it is never `BOUND`. That leaves `is_true_resume`, which
knows only present placements and those that this process saw break. (By the code, such a resume also pays its prompt again in the rate.)
**Fix:** mark over the load rather than the placement, or look the key up before refusing.

## 5. A plan within all limits still takes 800 MiB of the loader (0.14.0 too; 6a086673's fix is incomplete)

`wide-plan-fills-the-loaders-memory.py`. The invariant of journal/bugs/security's "32 KB plan took a gigabyte". It needs a `release` token.

A 3.9 MB plan of 57,000 dotted keys with 31 parts each raised the loader's peak from 74 to 864 MiB before its 400. It took 22 s, and the loader's port stood
still for up to 2.5 s (on a busy machine). As many bytes with no dots: 100 MiB and 1 s. A token may have 16 calls at once, which I did not try.

**Cause.** `LONG_KEY` bounds one key, but `tomllib` keeps about 450 bytes for every part of every key. **Fix:** no plan needs over 3 or 4 parts, or bound the dots in keys in all.

## 6. Ids from a gateway that went back to 0.14.0 get 403 at 0% (new since 0.14.0; a gap in 23ea6aee)

`old-gateways-id-is-refused-at-no-share.py` (`$OLD` is 0.14.0). Breaks F13 and R1. Minor.

A canary is saved while all gateways are new. One then goes back to 0.14.0 and answers on the canary. At 0%, the new gateway refuses those ids with 403.

**Cause.** `Load.is_sealed` is set once, from the gateways connected at the save. By the code, an old gateway that is merely away at that moment does the same.

## What held

The scripts in `soaks/` need `PYTHONPATH` set to this folder.

- Tenants that keep exactly to `sessions` were never refused, and all flex work ended: two gateways, a canary on another first host, a promotion and a
  `replace`, also with one gateway of 0.14.0. A greedy tenant reached 4 of 2, which "counts a moment late" and the old gateway allow.
- About 400 flex requests (with `n` and several prompts) beside their tenant's chat, under `sessions` and `cache_rows`, equalled an unlimited tenant's
  answers. Billed completion tokens matched in the run where I compared them.
- Raised, lowered and removed rates applied at both gateways, also with the loader paused or killed.
- Sealed ids of all four APIs, streamed or not, were resent at 0% with the same bytes. A key with the generation header did not open a held canary.
- Over HTTPS, with a gateway killed and the share set to 0, no stream differed from its resend (but see the first lead).
- With 30,000 tenants a revocation took 0.7 to 1.1 s on a busy machine. known-issues.md still lists 1.5 s.
- A `release` token could not roll back or load a model that had been replaced.

## Leads

- **The transport's connect timeout still counts the caller's own stalls.** 300 OpenAI streams over HTTPS on starved cores held the client's loop for 6 to 7 s at a time.
  In five of six runs, 24 to 76 of up to 600 requests then failed with `APIConnectionError` beside a healthy gateway. The logged causes were `ConnectTimeout` and `ReadError`
  (probably the gateway's 10 s for a head). `failover.timeout` covers only probes and reads. Not shown on a quiet machine, nor compared with 0.14.0's client.
- `Https._answered` moves only on a 200, so with a hung first loader each call that is refused should cost 15 s again. From the code only.
- `check_rights` does not recheck `canaries` for flex work that waits at a head. From the code only.
- With 64 control requests waiting, a token's rejoin of a call under way can get 429 while the change goes on. From the code only.
- Not tried: `/metrics` with over 1,000 active tenants, `Control` on real failovers, `credentials revoke`, plans of 1,024 rings, going back with the loader.
