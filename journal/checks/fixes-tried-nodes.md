# An independent test of the fixes to requests, replicas and gateways

A tester who wrote none of them read `b54b4e7`, `e658446`, `55ec6a5`, `2d2c939`, `1c4f688`, `44bb592`, `f73d3bc`, `218aad1` and `d070b71`, and attacked them at `7db2580`, with each node as its own process on two cores.
No acknowledged entry was lost, and no read was wrong.

## What broke

- **A released machine that ran on kept a replica from its seeds** (new with `44bb592`). Its refusals counted as being in touch, and a node that is in touch greets no seed.
  A replica that knew no present acceptor, and could not reach its seeds in its first seconds, did not follow in 90 s, in two runs of two. It passed with that machine off, and with the fix taken out.
  While cut off, a replica also logged "left a parent" four times a second for each such machine.
- **A gateway-only node kept a bar that a recovery had given up** (new with `218aad1`). Only the new era's first acceptors were cleared. When two such keys later took seats and the third acceptor died, the gateway took no append in 45 s, in two runs of two.
  A restart did not help, and removing the file `roster` did. The roster's tests passed with the clearing taken out.
- **`TestAGatewayOnlyNodeThatIsRestartedWhenTheFoundersAreGoneServes` failed once**, on starved cores. Its message was not kept, and 55 later runs passed, 25 of them on two overloaded cores. The cause is unknown.

## What held

- **Requests.** Finished commands were repeated. Replacements of one to three members were held up, cancelled and raced with a lost quorum, under appends through a replica and a gateway. The cluster was healthy after each.
  In 26 races with the actions recorded, the exit code of `cancel` agreed with the log. In two of 8 earlier races, `cancel` exited with 0 and the replacement was made. The commands overlapped, so the cancellation may have come first; their order was not recorded.
- **`verify --era`,** after two recoveries: a spare's evidence and an unstarted folder's gave `NOT DECIDED`. Evidence that was exported between the recoveries says that a receipt stands which the second gave up. No file of that time can know better.
- **The clock.** A node waited for a certificate that had not begun, took a renewed one, and obeyed SIGTERM. If it reads a half-copied certificate while it waits, it exits with 2.
- **The version.** An old and a new node refuse each other by name, and the old program refuses a new folder.
- **The roster:** SIGKILL, released members left running, roles given back, a moved acceptor, and a file cut short or with a bit flipped.
- **Replicas:** 30 s with only released nodes in reach, and a long absence while the roles went back. A spare came through a return of the roles too.
- **The gap.** All 200 entries below it were read, with one of three acceptors paused, and two of five, in at most 11 s. The start that the error named was at times itself gone, as is known.

## By reading only

- A released key that is a cut-off replica's first parent sets that replica's leader and its gauge `healthy`. It can also end the search of a replica beyond the first 21.
- A finished `add` that is repeated while the group shrinks is now refused.
- A `cancel` that has seen less of the log than the member's last change is done, and overtakes nothing.

## The changed tests

| Change | Verdict |
|---|---|
| `a53c89d`: the test of a body taken back became the attack `take-back` | As strict. Plain `go test` runs it, and without the fix it loses the order |
| `5e93c75`: the large state's test waits for health | Every check is kept. A kill in the middle of the write no longer happens by chance. Read, and not run |
| `06997cd`, `5d84d5a`: the folder's label, the next version's words, a needless parameter | As strict |
| `1c4f688`: pinned hashes, the hello, the upgrade's test, the vectors | As strict. With the version put back to 5 the old hashes return, and no vector's verdict changed |
| `2d2c939`: the wrong clock's test was replaced | Stricter. It does not show that the node starts in the end; a real node did |
| `55ec6a5`, `f73d3bc`: more cases, and a charter in the relay's world | As strict |
| `e658446`: the simulator's operator has a date | As strict. But **`FuzzStep` is weaker**: its request is by an operator with no date, which is now dropped before the code that holds and passes on requests |

With `confirm` taken out, all three cases of `TestARequestThatFindsNothingToDoOvertakesAnEarlierOne` fail.

Not tried: a lying released key, an undated enrolment on real nodes, a gap in an archive, a gateway under a new root key, and more than one replica.
