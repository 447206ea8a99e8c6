# An operator's requests outlived its certificate

**How it showed.** A block could hold a request a century after its operator's certificate had ended. The API refuses such a key, but any corrupt node, even one with no seat, could hand in whatever that key signed.

**The cause.** Nodes check a request against the operator's enrolment, which had no date.

**The fix.** The registrar gives an operator the role `operator until TIME`, with the end of its certificate. A node holds no such request after that time by its own clock, so it blames no leader for leaving one out.
No change that is dated later is valid. The enrolment is also inside the certificate, so a running client is renewed by that one file, as before.

**The tests.** `TestARequestEndsWithItsOperatorsCertificate`, `TestAnExpiredOperatorChangesNothingAndDeposesNoLeader` and `TestRenewingACertificateRenewsItsOperatorsEnrolment`.

**The cost.** Verifiers must know the new role, for a vouch carries it. No encoding changed. An operator who was enrolled earlier must have its certificate renewed.

**An enrolment with no date** still never ended, as an independent tester found. No command makes one now, and older data folders are refused. But an enrolment names no log, so an old one was good in a new log under the same root key.
Now nodes treat it as expired: the API refuses its request, and no honest node holds or proposes one (`TestAnOperatorWithNoDateChangesNothing`).
`TestACurrentCertificateDoesNotRenewAnOldEnrolment` tests the API's refusal of both kinds, which had no test. The simulator's operator now has a date.

## What is left

A change's date is its leader's word, so a corrupt leader can backdate one: `TestKnownBugALeaderCanBackdateAnExpiredOperatorsRequest`. An enrolment with no date serves it as well. It can also open a round with an expired operator's vouch, for which that operator still answers.
Two cures were thought through, and not built:

- **Go by the block's time.** That never falls. If most acceptors' clocks were years ahead for a moment, no operator could ever replace a member again. And a leader can hold that time still for as long as it leads.
- **Have acceptors refuse the block by their clocks.** A later round must be able to carry a block that may have been chosen, whatever the time. So the liar would need only a second round.
