# An expired node went on receiving orders, and counted in the status

**How it showed.** A replica was sent new orders 20 s after its certificate had expired. With an expired acceptor the status said "Healthy. It can take 1 more failure", and one failure stopped the log.

**The cause.** TLS looks at the date only in the handshake. The client port hung up at expiry, but the peer port did not, nor did whoever had dialled.

**The fix.** Both ends of a peer connection close it when the other's certificate expires. A client's connection to a node ends at its next byte after that, or after two hospitals have barred the node's key.

**The tests.** `TestAConnectionEndsWithItsCertificate` in `internal/peer`, and `TestASocketEndsWithTheCertificateAtItsOtherEnd`.

**The cost.** A node whose certificate is not renewed now drops out at that moment, and not at its next restart. If a majority's expire together, the log stops until they are renewed.
