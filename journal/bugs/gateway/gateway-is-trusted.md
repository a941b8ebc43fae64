# Limits of gateways and credentials that stay

Impossible to fix, for the reasons below. All were known limits. None is fixed, and each has a test that is expected to fail.

**A paused gateway, or one that loses power, tells no client.** The client's connection ends in that process, and
under TLS only that process has its keys. A watcher on the same machine could reset the sockets of a stopped
process, but a paused machine stops the watcher too, and a reset is not the error event that is promised. So no
code on the gateway's side can end the wait. The client or a proxy can: a working stream is never silent for more
than 40 s, and a resend to another gateway gets the same answer. Test:
`test_a_paused_gateway_s_stream_is_silent_until_it_wakes_and_then_goes_on`, which passes.

**A gateway's credential asks as any tenant.** Clients prove themselves with a bearer key, which the gateway reads
in the clear and has in its keys file. If heads checked keys too, a stolen gateway would still have them all. Only
requests signed by each client would help, and OpenAI's clients do not sign. Test:
`test_a_gateway_s_credential_cannot_ask_as_a_tenant_whose_key_it_lacks`. That narrower case, a credential stolen
without the keys file, would need heads to have the keys' hashes. But only gateways have that file, a change to it must apply
within a second with no loader, and a gateway on loopback needs none. So heads could learn keys only from a gateway, and a thief's list
looks like an operator's edit. Nothing was built.

**A gateway's credential plants idempotency keys.** It can bind any free key by asking, as it does for a client. Signing its log would
only keep it from overruling a binding after a recovery. But logs of 0.9.0 are unsigned, and a lost store does not know when it was
upgraded. A planted entry has the same bytes as a true one of those, and ignoring that gives a resend a second answer. Test:
`test_a_gateway_cannot_plant_a_key_after_a_recovery`. Signed logs, whose unsigned entries only refuse, would narrow it. They were not built.

**A credential with no name poses as any node of its role.** Machines that hold the same secret can give the same
proofs, so no check can tell them apart. `--name` gives each its own. Test:
`test_an_exported_credential_cannot_be_two_nodes`, since [exports now need a name](../commands/nameless-credential-by-default.md).

**Cost.** Not measured.
