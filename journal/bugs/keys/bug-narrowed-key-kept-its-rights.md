# A key that was narrowed to scoped read every patient with its old certificate

**Found by** a reading of the deployment guide (K59), and shown on real processes.

**How it showed.** A reader was renewed as scoped. With its old certificate it read another hospital's new order, as it could for up to two years. Any other right that a renewal left out stayed too (O04).

**Cause.** Nodes go by the certificate that they are shown, and nothing tells them of a later one.

**Fix.** The consortium refuses a renewal with fewer rights while the last certificate is valid, and says to enrol a new key and revoke the old.

That left the keys which `0a5b7b2` had narrowed: each still read other hospitals' orders with its old certificate, even at nodes that served its new one.
So each node remembers the rights in every key's latest certificate, in the file `renewals`, and refuses an older certificate that has more, on open calls too. It learns from calls that are passed on as well.
This does not replace the registrar's refusal, since the holder need never show the new certificate. An older certificate with the same or fewer rights is served, so a renewal can be rolled out gradually.

**Cost.** Taking a right away needs a new name.

**Nodes that were never shown the new certificate** went on serving the old, and the holder chooses which those are. So the nodes now tell each other.
Each exchanges its news with two acceptors, when it has any and every 5 s, and holds every key's latest certificate. A node that has just started holds its first read for up to a second, until it has heard from one.

| Where else it could have gone | Against it |
|---|---|
| the replicated state | No node can tell which certificate narrows, so every key's would take a block and stay in each snapshot. It would work only from protocol 9. A certificate is the root key's word, and needs no agreement |
| asking the acceptors at a key's first call | The acceptors are replaced, and would forget. Every first read would wait for a round trip |
| a mark on certificates that cannot have been narrowed | A registrar that is restored from a backup narrows unawares too |

**A new certificate that is never shown** is known only to the registrar, which cannot list such keys, since it keeps only the last certificate of each. `kestrel access renewals` hands the nodes all of those.

**Scripts.** The refusal stops those of K59, O04 and V02. A copy of the first follows its advice, and checks both keys. Copies of the others remove the issued certificate, so that the renewal is taken. Each shows on `0a5b7b2`. Later copies of O04 and V02 have that release's registrar make the renewal. An independent check read both kinds as strict.

**Tests.** `TestNoRenewalSeemsToTakeARightThatAValidCertificateGives`, `TestACertificateIsRefusedOnceALaterOneHasFewerRights`, `TestAKeyThatWasNarrowedIsRefusedAtNodesThatWereNeverShownItsNewCertificate`.
