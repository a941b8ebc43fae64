# Limits of gateways and credentials that stay

All were known limits. None is fixed, and each has a test that is expected to fail.

**A paused gateway, or one that loses power, tells no client.** The client's connection ends in that process, and
under TLS only that process has its keys. A watcher on the same machine could reset the sockets of a stopped
process, but a paused machine stops the watcher too, and a reset is not the error event that is promised. So no
code on the gateway's side can end the wait. The client or a proxy can: a working stream is never silent for more
than 40 s, and a resend to another gateway gets the same answer. Test:
`test_a_paused_gateway_s_stream_ends_in_the_stated_time`.

**A gateway's credential asks as any tenant.** Clients prove themselves with a bearer key, which the gateway reads
in the clear and has in its keys file. If heads checked keys too, a stolen gateway would still have them all. Only
requests signed by each client would help, and OpenAI's clients do not sign. Test:
`test_a_gateway_s_credential_cannot_ask_as_a_tenant_whose_key_it_lacks`. That narrower case, a credential stolen
without the keys file, could be closed by giving heads the keys' hashes. It was not tried.

**A credential with no name poses as any node of its role.** Machines that hold the same secret can give the same
proofs, so no check can tell them apart. `--name` gives each its own. Test:
`test_an_exported_credential_cannot_be_two_nodes`, since [exports now need a name](../commands/nameless-credential-by-default.md).

**Cost.** Not measured.
