# A Python follower could not pass a large span

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A voter takes 63 blocks of one 1 MiB entry each under one certificate, as a leader that withholds the others can arrange.
Their page is 88 MB of JSON, and the Python client refused it as too large. Every node that has only that certificate sends the same page.

**Cause.** The client took 64 MiB, which is the bound on a span before base64.

**Fix.** It takes 96 MiB.

**Test.** `python3 -m unittest tests.test_nodes`, in `python/`.

**Cost.** A corrupt node can make one call hold half as much memory again.
