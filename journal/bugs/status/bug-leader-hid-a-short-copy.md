# A lying leader could hide that a member lacked history

**How it showed.** A leader said that all was well, and its followers repeated that. The status was healthy, though one acceptor said in the same call that its copy was not whole.
An operator might then erase a disk that held what this one lacked.

**Cause.** The client took each member's own word on whether it could vote, but only the leader's on its copy. And a follower repeated the verdict without a look at its own disk.

**Fix.** The client calls no cluster healthy while an acceptor says that it is not whole, or has no fresh answer and is below a node that has (`client/health.go`).
An acceptor repeats a healthy verdict only while it is whole itself, and waits for that as it waits for the verdict. So a copy that is short for a moment under load raises no alarm.

**Tests.** `TestALeaderCannotHideThatAMemberLacksHistory` in `client`, and `TestAnAcceptorDoesNotRepeatAVerdictThatItsOwnCopyBelies` in `internal/server`.

**Cost.** A lying acceptor can make the status unhealthy in one more way. It is named, and could already do so by silence. No format changes.

**What no fix can do.** A member that lies about its own copy is believed. The metric `kestrel_healthy` is still the leader's verdict, as the guide says.

**An independent check** found one more way. A leader that committed no follower's nonce, and gave a low height, was the only fresh node, so no member seemed behind. Healthy now takes fresh answers
from two hospitals (`TestALeaderThatAloneIsFreshCannotHideThatAMemberLacksHistory`). In 90 statuses round eight replacements under light load, none of these rules overruled an honest leader.
A second check saw that test fail without its fix, and found no way round it. Fifty replacements in a row still ended healthy.
