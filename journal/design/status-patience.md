# The status, and commands that must end

## A slow quorum read as none

**Problem.** At round trips of 1.6 s the status said that there was no quorum, while appends went on. A node gave its barrier a fixed 1.5 s, and the client gave all nodes 5 s.

| Option | Verdict |
|---|---|
| A longer fixed time | Every real outage would be reported that much later. Reasoned |
| Only stretch by the measured round trip | Slow disks do not show in heartbeats. Reasoned |
| Wait for as long as a leader is heard | A lying leader could withhold the status that is needed to replace it. Reasoned |
| **1.5 s with no leader. With one, 4 s and four round trips, up to 8 s in all** | Built |

The client had the same fault: two cut-off nodes answer "no quorum" first, and began a grace of 0.5 s. It now begins no grace until most acceptors have answered, and each answer counts as progress.
The cost is that with most acceptors silent, and not refusing connections, the status takes until their calls fail or `--timeout` passes.
That was not enough. `far-apart` gives each status 5 s, in which only the leader answered, and its word alone still read as no quorum. Such a call now ends in an error that says to allow longer.
A quorum that takes over 8 s still reads "no quorum answered in time".

## A leader with ever new words

`--timeout` counted only time without progress, and progress is the leader's word. A hard default of 10 s would end every replacement that copies history.
So a `--timeout` that is given is a deadline for `member` and `vouch`. Without it they watch for as long as progress is reported, and print what is.

## `member cancel NEWCOMER`

The log takes a cancellation for any member with a role as a repeat, which must succeed so that it overtakes a request that is held up. To change that would change the replicated state, which nodes of 0161e2d must agree on.
So nodes refuse it when they report, if the member is a leaver's newcomer. For any other member the command now says only what is true of a repeat too.

## Further host names

A request is signed, and has two addresses, so it cannot carry more without a new format. `kestrel consortium hosts` keeps them in the registrar's folder, where every renewal finds them.
A flag of `enrol` would have lost them at the next renewal by invitation.

## The waits, and whose word counts

A node that hears no leader says after 1.5 s that it has reached no quorum. One that hears a leader tries for 4 s. Long round trips stretch the waits, up to 8 s in all.
Silent replicas and gateways cost `--wait` about 2 s in all.

Each acceptor speaks for its own copy of the history, and each member for its own problems, whatever the leader says. On the leader's word alone the status says what to look at, and not to replace the member.
For a newcomer, which no acceptor pings yet, the caller's own failure to reach it is the second word.
`HEARD` (`heard` in JSON) gives the age of each member's line, and names the node that relayed it if the member did not answer for itself. Word of replicas comes through their parents, and has no exact age.
One end of a cut link is not counted, since the next election may need that link. A node that has restarted counts again once it has its new seat.
