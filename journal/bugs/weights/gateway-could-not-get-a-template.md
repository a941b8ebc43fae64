# A gateway could not get a file that no host had fetched

Found by an independent tester, a model: part `fixes-text`, script `gateway-cannot-get-a-new-template.py`.

**How it showed.** Hosts had the weights in their own folders, and only the template changed at the URL. The load failed.

**Cause.** The fix that keeps a URL's credentials from gateways kept them from every URL, and no host needed the file.

**Fix.** A gateway reads a URL that has no credentials. With credentials, a host whose folder lacks a gateway's file fetches its
share.

**Test.** `test_a_new_template_loads_though_the_host_keeps_an_older_folder`, on real processes.

**Cost.** Such a host also copies its tensors into its depot.
