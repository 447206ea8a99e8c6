# One tally, one hedged call, and the package `admin`

A design review found the rule "my hospital, or two others" written eight times, and the cluster's health judged in a pharmacy's library.

## The tally and the hedged call

`internal/ask` has the rule. A caller says who spoke, and what two answers agree on.

**The wrong guess:** the review expected to save 500 lines. The six callers' files lost 149 lines and gained 147, and `ask` adds 147.
The rule was two or three lines in each place. The rest was whom to ask next and when, which differs for good reasons.

The review sketched one iterator that hedges by itself. It was not built: the client ranks nodes and doubles timeouts, while a forwarding
node keeps to one upstream and waits out ties, so one schedule would change behaviour. `Hedged` holds the open tries, and its owner keeps the schedule.

Left as they were:

- `history/peers.go` and `follow` hedge frames, and have no call to cancel. The race of the peers and the archive is left too.
- `client/lookup.go` joins two hospitals' pages, and does not compare them.
- The client's list of members and the status count hospitals over answers that change.

## The direction of imports

| Option | Verdict |
|---|---|
| `admin` imports `client` | `client` keeps its methods, so it could not forward to `admin` |
| `client` imports `admin`, which also judges | The judge takes internal wire types, which would then be in a public API |
| `admin` has the public types and calls, and `internal/health` judges | Chosen |

The client's files are 472 lines shorter. It still makes the operators' calls, which need its directory and its verifier.
Without tests, the whole change adds 269 lines.
