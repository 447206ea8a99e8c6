# Enrolment, and clusters on one machine

Nothing here was measured. Except for the weak keys, it was all reasoned about.

**Two documents for one key.** TLS and curl need X.509, which expires and takes a large parser. Evidence must stay valid
for years and be checked by a small verifier. So the root key signs both a certificate and a `ledger.Enrolment` for the
same Ed25519 key. A separate TLS key would have needed a third document to tie the two together. What TLS signs, what a
request signs and what the ledger signs begin with different bytes, so none can pass for another.

**Who says what a key may do.** A request could name its hospital and rights, as a PKCS #10 request does. Then a
registrar who does not read it makes an operator, or lets one hospital write as another. So a request holds only a name,
a key and a node's addresses and life, and the registrar types the rest.

**Weak keys.** A request is signed to show that its sender holds the key. Within a second, fuzzing found a request with
no key and no signature that passed: all zeros is a point of small order, under which one message in a few verifies with
no private key. A node enrolled with such a key could be framed by anyone, and could disown any proof. Requests with
these keys are now refused.

**Nodes are known by key, not host.** Checking host names would break behind a proxy and at every change of address, and
would add nothing: peers check the key, and clients verify every answer. Certificates carry the hosts only for curl.

**Which process is a node's.** A process id in a file may have passed to another program. Comparing its start time needs
`/proc`, which macOS lacks. Instead the node inherits a lock on that file, and the kernel drops the lock when it dies.

**Ports.** Asking the kernel for a free port gives an ephemeral one, which any outgoing connection may take while the
node is stopped. So ports come from below that range. Probing alone cannot see the ports of a cluster that is about to
start: two clusters of 27 consecutive ports among 22,000 overlap once in about 400 tries, too often for a test suite. A
locked list in the user's cache folder closes that gap.
