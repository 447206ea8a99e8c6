# Open bugs of members and their keys

All were found by reading the documents and the journal. No fix was built. Each has a test that shows it, in one process.

| | What happens | Why it is open | Test |
|---|---|---|---|
| K27 | At protocol 6 an acceptor votes above a round that old disks could have opened | The rule could hold once every seat runs a later program. But a node may go back, and certify such a round, which would stop the rest. The switch to 7 mends it, and the status asks for that | `TestKnownBugAtVersion6ALiarCanBuildOnAnUnsureRound` |
| K65 | A node that is cut off serves a revoked key what it already has | It cannot know, and promise 82 has it serve plain reads with no quorum. `kestrel shut-out` needs none. A released node refuses every client's read, but still answers other nodes. A laggard takes it for a source, so silence there would double the laggard's timeout, up to 16 s. A quick refusal would strand a new node that knows only released founders | [Since narrowed](../keys/bug-cut-off-node-served-revoked-keys.md) |
| K66 | Most replaced founders' keys can feign a quorum to a new client | Revoking them at release would not help, since that client has only genesis. It needs a later anchor | `TestKnownBugMostFoundersKeysFeignAQuorumToANewClient` |
| K107 | Two liars that win every election make a sound replacement lapse. The test drops the other candidates' messages | Without the lapse after 45 s, one newcomer that only seems ready would hold up every change. To lapse only once most acceptors have led would end it. But that rests on the lead going round, and a stuck newcomer would hold up every change for an hour whenever it did not. Name the liars in the request too | `TestKnownBugTwoLiarsCanMakeAReplacementLapse` |
| K113 | A leader that feigns progress keeps a member command waiting, unless it has `--timeout` | Asking the newcomer would cover only its copy. The leader alone knows how a release is getting on, so to disbelieve it would end honest commands early | `TestKnownBugALeaderThatFeignsProgressKeepsACommandWaiting` |
