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
