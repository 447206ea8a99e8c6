# One dialer

## The problem

Nine places made connections, each with Go's default dialer and a timeout of its own. Two ordinary faults stopped orders:

- **The first of two name servers was down.** A resolver waits 5 s before it asks the second. The client allowed 5 s for lookup and dial together, so no Go client ever connected.
- **A name's first address was silent.** Go shares a dial's deadline among the addresses. Peers dialled with no deadline and cancelled, so the second address was never tried, and a cluster stayed down after a power cut.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Both faults pass, but the second took about a minute, and a dead node is noticed later everywhere |
| Keep answers for their time to live | Go's resolver does not give that time. A node that moves would be followed late |
| Dial the last address at once, and look up beside it | The old machine wins the race whenever it still answers, though the name servers are well |
| **Look up at each dial. Use the last addresses after 250 ms, and race addresses 250 ms apart** | Chosen. With sound name servers nothing changes |

## Rules

- A lookup has 40 s, and outlives the dial that began it. It ends early only when all its dialers' owners have closed, so a closed client leaves no goroutine.
- "No such name" forgets the addresses. Any other failure keeps them.
- An address that lost a race goes last for a minute. Putting the winner first for good would undo the name servers' rotation.
- A node proves who it is, so an old address does no harm. An HL7 listener may not, so its last address is used only once the lookup has failed.

A node's outbound timeouts still include a lookup that is slow. That costs the first dial after a start, and the second finds the answer.
