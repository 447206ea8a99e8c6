# Keeping a hidden-round proof small

**Problem.** A proof of two statements must be under 4 KiB. A hidden round is two matches, or a match and a stop, and
each carries a list of 88-byte bookings. By arithmetic, the two lists together pass 4 KiB of JSON at about 25 bookings. An
election storm can make honest lists that long, and a liar can pad its own at will.

**Options** (the first three were only reasoned about).

1. Accept large proofs. The liar then decides how large.
2. Cap the list by rule. A matchmaker at the cap could book nothing until a round is certified, which needs a booking: a
   stall with no way out.
3. Sign the list's hash. That drops the first statement's list, but the second's is needed whole to show an absence.
4. Require ascending order, sign the length and Merkle root, and show the absence by its two neighbours.

**Choice: 4.** Honest lists are in order already, and the tree code was there. It costs a second form of statement (the
excerpt) and about 100 lines. A liar gains nothing by signing a list out of order, because no charter may hold it.

**Measured.** Proof files are 0.9 to 1.4 KB in the test vectors. With both lists padded to 100,000 bookings the file is
still under 4 KiB (`TestPaddedListKeepsTheProofSmall`).
