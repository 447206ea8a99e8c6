# Applying a block once

Profiles of the rehearsal showed every node applying each block's entries twice: to the working state when it was proposed, and to the committed state when it was certified.

| Option | |
|---|---|
| Keep a whole state for each pending block | reasoned about: it needs a copy for each block, ninety times a second |
| An overlay that readers never see, merged at the commit | reasoned about: every lookup then searches an overlay for each pending block, and each table needs a merge |
| **Let the committed state take copies of the working state's tables** | built (`b931ca3`, `consensus/state/tables.go`): about a hundred lines, since the tables could already be copied cheaply |

It went in together with a larger window and replies that copy no bodies, so its gain was not measured alone.
After it and [the changes to the session table](cost-of-an-entry.md), applying is 5% of a node's processor time.
With sixty hospitals, the nine acceptors and spares use 1.2 cores each where the yardstick's use 0.8. The figures for a hospital's node are the same.
With sixteen, `0ec0944` used 1.3 and 1.6, and this code 1.1 and 1.5 before [the index](index.md) was made cheaper.

The largest parts that remain are system calls, SHA-256, TLS, and an acceptor's check of each pack's signature.
