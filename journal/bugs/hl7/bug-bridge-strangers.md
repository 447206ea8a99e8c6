# Strangers could keep senders out of the HL7 bridge, or write through it

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With 1,024 silent connections open, a sender got into a TLS bridge once in 45 tries | A connection was counted before its handshake | Handshakes have room of their own, and the oldest is turned out, as at a node | `TestSilentStrangersKeepNoSenderOut` in `internal/tools/mllp` |
| With the consortium's root as `--tls-ca`, any hospital's key could write as this hospital, even a revoked one | That root has signed every key, and the bridge knows nothing of revocation | The bridge refuses to start with that root, or its P-256 twin | `TestBridgeRefusesTheConsortiumsRootAsItsAuthority` in `cmd/kestrel` |

**Cost.** Up to 1,024 more sockets. A hospital needs an authority of its own for the bridge.
A stranger that opens 1,024 connections within one sender's handshake still turns that attempt out.
