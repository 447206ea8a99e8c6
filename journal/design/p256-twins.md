# Each key has a P-256 twin

Chromium has no Ed25519 in TLS, so it could not connect to a node at all, and nor could Java before version 15.
But limits, revocation, shut-outs and signed packs all go by a 32-byte Ed25519 key. These options were only reasoned about.

| Option | Why not, or why |
|---|---|
| Let any identity be P-256 | Every signed format, and both verifiers, would need a second scheme |
| P-256 certificates under the Ed25519 root | A browser must verify the node's chain, so it needs a P-256 root too |
| A second authority, with identities of its own | Another secret to guard, and a client with two keys has two sets of limits and needs two revocations |
| **A twin certificate that names its Ed25519 key, under a root derived from the root key** | Built. Past the handshake, no code knows of twins |

The P-256 root travels inside the root certificate, so no node needs a new file in order to accept a twin, and a recovery that replaces the root replaces both.
A node's twin can only serve: otherwise a key that is shown to browsers could join the cluster.

`TestOrdinaryClients` connects Chromium, and Java 17 with Ed25519 turned off. No older Java, and no other browser, was tried.

## The rules in full, which the manual shortens

### From a browser, Java or gRPC's tools ([api.md](../../docs/use/api.md))

A node shows its own twin only to a client that does not offer Ed25519. So trust both `root.pem` and `p256-root.pem`, or in a browser only the second.
The registrar can certify any host name, so give these roots to one program or browser profile, and never to a whole machine. TLS must be 1.3.

Pages of decoded entries fit in the 4 MiB that gRPC libraries take by default. For spans, selections, lineages or a batch's receipts, raise that limit to 256 MiB.
A library that meets a larger answer says `resource_exhausted`, with no reason: the entries of that call may then be in the log. A request of over 4 MiB gets the same code, and a compressed one `unimplemented`.

Any certificate may use gRPC reflection, for 30 s at a time, and `grpc.health.v1.Health/Check`, which answers as `/readyz` does. There is no `Watch`.
