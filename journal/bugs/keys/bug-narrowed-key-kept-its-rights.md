# A key that was narrowed to scoped read every patient with its old certificate

**Found by** a reading of the deployment guide (K59), and shown on real processes.

**How it showed.** A reader was renewed as scoped. With its old certificate it read another hospital's new order, as it could for up to two years. Any other right that a renewal left out stayed too (O04).

**Cause.** Nodes go by the certificate that they are shown, and nothing tells them of a later one.

**Fix.** The consortium refuses a renewal with fewer rights while the last certificate is valid, and says to enrol a new key and revoke the old.

That left the keys which `0a5b7b2` had narrowed: each still read other hospitals' orders with its old certificate, even at nodes that served its new one.
So each node remembers the rights in every key's latest certificate, in the file `renewals`, and refuses an older certificate that has more, on open calls too. It learns from calls that are passed on as well.
This does not replace the registrar's refusal, since the holder need never show the new certificate. An older certificate with the same or fewer rights is served, so a renewal can be rolled out gradually.

**Cost.** Taking a right away needs a new name.

**What is left.** A key that was narrowed under an earlier release keeps its old rights at a node that has never seen the new certificate, such as a newcomer. Revoke it.
The registrar cannot list such keys, since it keeps only the last certificate of each.

**Scripts.** The refusal stops those of K59, O04 and V02. A copy of the first follows its advice, and checks both keys. Copies of the others remove the issued certificate, so that the renewal is taken. Each shows on `0a5b7b2`. Later copies of O04 and V02 have that release's registrar make the renewal. An independent check read both kinds as strict.

**Tests.** `TestNoRenewalSeemsToTakeARightThatAValidCertificateGives`, `TestACertificateIsRefusedOnceALaterOneHasFewerRights`.
