# A corrupt candidate could use a deposed operator's vouch

**Found by** a reading of the causes of the bugs of revocation, and then shown in one process.

**How it showed.** An acceptor took a block of a round whose quorum rested on the vouches of a key that two hospitals had revoked.

**Cause.** Only the API refused that key. Acceptors checked a vouch's signature alone.

**Fix.** They count no vouch of an operator that their membership has deposed. A round that is certified stands, and verifiers are unchanged.

**Tests.** `TestADeposedOperatorsVouchMakesNoRoundSure`.
