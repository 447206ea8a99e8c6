# Limits, late requests, released keys and the console

None of this was measured. Each choice was reasoned from what the code holds in memory, or from a story that a test now tells.

**Limits.** They were for each hospital's calls, but for the whole node's connections. An append stream that is pushed
back holds a 4 MiB window and a 4 MiB message, so 1,024 of them were 8 GiB. Metering bytes cannot see the window, which
HTTP/2 fills unasked, and would cut off honest streams under overload. So streams are counted: 64 a hospital, at worst
512 MiB, and 128 pages for its readers. One key gets half of everything. A connection is counted from its first request.
Counting it in TLS's verification hook looked neater, but that runs before the client has proved that it holds the key,
so anyone with a copy of a certificate could have used up its hospital's share.

**A late replacement.** A copy of `replace a=b` that arrived after `cancel a` was applied again. A deadline would need
clocks. Refusing any request made against an older roster would fail two operators who change different nodes. So a
request carries the number of the first action that its operator had not seen, and is void if a later action names one
of its nodes. That needs the latest actions in the replicated state, which also lets any node list them without
reading a log that may be in an archive.

**A released key.** It could go on fetching blocks. But a node that was down when it was released learned of that only by
fetching. Serving it up to its release fails when those blocks are discarded, and a skip would hand it the newest
checkpoint. So it gets nothing, and the leader's pulse tells it.

**The console.** Serving it from the nodes would need client certificates in browsers, which do not take Ed25519, or
passwords, which would be a second kind of credential. So it runs beside the browser, on loopback, behind a secret
address. It checks a fork's two commits against genesis itself, and takes all else on the nodes' word.

**Renewal.** The certificate file is read at each handshake. A signal or a watcher would have been one more step to forget.
