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

## A corrupt leader

A change's date is its leader's word, so a corrupt leader could backdate one by any length. Now a node holds no uncertified block that obeys an operator who expired over a day ago by its own clock, or who has no date.
A later round must be able to carry a block that may have been chosen, whatever the time. So the block is taken once a leader of **another hospital** has opened a round on it: that leader, if honest, took it in time. A liar's own second round does not count.

| Set aside | Why |
|---|---|
| go by the block's time | That never falls. If most acceptors' clocks were years ahead for a moment, no operator could ever replace a member again. And a leader can hold that time still for as long as it leads |
| take any block that a later round carries | The liar would need only a second round |
| take a carried block for a week, and then never | A liar hands it to three of seven acceptors at the week's last moment. Every later round must build on it, and the other three refuse it for ever |
| acceptors' witnesses for each request | Sound against two liars too, but each command would take a further round trip, and a leader could no longer be blamed for leaving a request out |

`TestALeaderCannotBackdateAnExpiredOperatorsRequest` and `TestARequestThatWasTakenInTimeOutlastsItsOperator` test it.

**The cost.** The log may stop with such a block pending at one hospital alone, and start again over a day after its operator has expired. It then goes on only if a majority either holds the block or can do without that hospital.

## What is left

A leader can backdate by under a day (`TestKnownBugALeaderCanBackdateARequestByADay`). A node that refuses a block is as good as dead, so the grace must cover a clock in the wrong zone.
Two corrupt hospitals that lead in turn can backdate by any length. A leader can also open a round with an expired operator's vouch, for which that operator still answers.
