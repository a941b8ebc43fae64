# Node's `fetch` took a cut stream for whole

Known bug K48, which the model that wrote resumed streams had recorded.

**How it showed.** A killed gateway's stream ended with no error if its response had `Connection: close`.

**Cause.** Under that header, Node 20 takes the connection's end for the body's, even among chunks.

**Fix.** A response in chunks leaves the header out if its request has `Sec-Fetch-Mode`, as those of `fetch` do. The connection
still closes.

**Test.** The case `close` of `test_node_sees_a_cut_behind_two_nginx_and_on_a_connection_that_closes`, on real processes.

**Cost.** Such a client may send its next request just as a stopping gateway closes, as it already could after a stream that
began before the stop. A proxy that adds the header itself brings Node's fault back.
