# Quiet clients

## The problem

600 Go clients that each ordered twice a minute turned a pause of 2 s into a lasting stop, and on busy cores they needed no pause.
A client took a late answer for a dead node, and its remedy cost the nodes far more than the order did:

- One failed refresh, or one list with no leader, began a survey of every node on new connections. So did each second of an outage.
- After 100 ms of silence it signed for itself, which dials every acceptor.
- Each try at a stream made two new connections, and a node with no leader ended even idle streams after 3 s.
- Each `Head` brought a new head to confirm, so the polling never ended. Every fifth went to an acceptor, so it kept a connection to each.

[An earlier attempt](idle-clients.md) slowed the timers for all clients, and failed.

## The choice

The log can carry only so many busy clients, so their haste is affordable, and it is what keeps a replacement short. They are left as they were.
What any other client spends follows from its calls (`client/tempo.go`).

| Change | Where |
|---|---|
| A quiet client waits 3 to 6 s for a silent node, and three times that for one that is alive. Each draws its own factor. A node that has *failed* gets no wait, and a second node of the hospital is tried after half a second at most | `patience.go` |
| The last resort connects to two acceptors, which make the other copies, and to more as the wait doubles. It waits for a fresh head first, so an outage dials no pack stream | `contacts` in `sign.go` |
| The fresh head before a stream goes by the shared connection. A broken idle stream is opened again only for an order | `stream.go`, `mayLieDormant` |
| A survey connects to all addresses, but only the two nearest make a handshake, and two more at each doubling of 150 ms. Surveys back off | `handshakes.go`, `follow_members.go` |
| The head that comes with a confirmation is not kept, which ends the loop. A commit that is unconfirmed after 4 s is shown to another hospital by a goroutine of its own, so a node cannot put that off by drawing out a call | `confirm.go` |
| The node sends members and charters on the append stream, and answers there the question that confirms a commit | `client/news.go`, `server/news.go` |
| For a quiet stream, signs of life back off, and the stream outlasts a loss of the leader | `server/append_life.go` |

## What was not chosen

- **Pushing signed heads unasked.** A head confirms nothing without its descent to the client's commits. The node does not know those: some come from lookups at other nodes, or from an earlier process.
  So the client asks once, on the stream, a second after a commit, and `verifier.ask` checks the answer as it does a call's.
- **A narrow survey.** To ask only two addresses would lose the distances, by which a client chooses its acceptors, and each dead address would cost a timeout. So only the handshakes take turns.
- **Two handshakes to start.** It takes four: two acceptors' lists, and two connections to the node, of which the one for calls closes after 30 s.
  A list is not signed, so only an acceptor's own connection shows that the hospital's node is a member. For the same reason a quiet client visits an acceptor every 2 to 4 minutes,
  and takes a revoked node's word for that long, where it used to be about 5 s. A list that acceptors sign would end both.
- **Resuming TLS sessions.** Not built, and not measured. Tickets die with the node's process, which is when most clients come back, and a resumed session would present a certificate that has since been replaced.

A quiet client whose hospital has no node at all still keeps a pack stream to every acceptor.
