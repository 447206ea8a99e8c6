# A failed listing was reported for ever

`TestAnArchiveThatIsAwayGetsNothingAndFreesNothing` failed once in CI. With 32 copies at once, its case "not a folder" failed 115 of 559 runs, and 39 of 203 at `5613b0a3`.

An acceptor whose listing failed just as the archive went away went on saying so after it was back. Only its own next listing ends that report. From protocol version 7 the acceptors share the listing by lots,
and with a small archive the others could leave it none. The cluster then stayed unhealthy.

It now tries the failed lot again before it takes another. All of 739 runs then passed.
