# A large JSON append that was resent shut its hospital out

**Found by** an independent check of the core (Q07).

**How it showed.** At 1 Mbit/s, an append of 1 MB landed, but no resend was told so. Another system's one-byte order got no position in 50 s.

**Cause.** A call ends after 10 s, and its stream and answer went with it. Each resend was packed and sent whole again, behind the earlier copies.

**Fix.** The packer keeps the stream of an unfinished call for 30 s, if it has signed any of it. A call of the same system, entries and links takes it over.
Only a proof of the present era is passed on to the resend. After any other answer the entries are sent anew, since a gap may have been filled meanwhile.
In the check's case the large order got its position after 23 s, and the small one at once.

**Cost.** The unsent rest of such a call holds its quota for 30 s more, and may land, as *outcome unknown* allows. At most 16,384 entries' answers are kept.
A resend in another batch, or to another node, is still packed again.

**Tests.** `TestAResentCallWaitsForTheCopyThatIsOnItsWay`. `TestOtherBytesDoNotGetAnUnfinishedCallsAnswer` and `TestAResentCallIsNotToldOfAGapThatHasBeenFilled` guard the fix.
