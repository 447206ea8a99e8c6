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

## Measured

Seven acceptors, four replicas and the clients ran as processes on loopback. Each client ordered twice a minute. Other work kept the machine at a load of 60 to 270 on 32 cores,
and each run was made once, so trust the counts and not the times.

600 clients on four cores, whose nodes pause for 2 s. The second column is the first five changes by themselves, with the nodes of `55d34d04`. The third adds the last two.

| | `55d34d04` | The client alone | With the news |
|---|--:|--:|--:|
| longest wait | 59 s; it collapsed before the pause, and 81 still waited at the end | 2.0 s | 2.0 s |
| dials in the 5 s with the pause | 2,313 | 32 | 0 |
| connections 30 s later, of which about 350 are not the clients' | 2,519, after a peak of 10,599 | 1,549 | 971 |
| the clients' cores by then | | 0.27 | 0.12 |
| the replicas' cores | | 0.30 | 0.21 |

The first five changes were not measured one by one. `TestQuietClients` gives what some of them do, on a virtual clock:

| Story | Longest wait | Handshakes of one client |
|---|--:|--:|
| no quorum for 7 s, without the last two changes; with them | 7.8 s; 7.1 s | 3; 0 |
| its only node is dead; silent; reaches no acceptor | 0.1 s; 6.3 s; 18.6 s | 3; 4; 4 |
| one of two nodes is dead; silent; reaches no acceptor | 0.15 s; 0.43 s; 0.78 s | 2; 1; 1 |

- **10,000 clients, no quorum for 10 s**, on all cores: the longest wait was 10.8 s, with about 900 dials in the 15 s from its start. They had started at 180 a second, which was more than the machine had cores for:
  starts then took up to 24 s, and another client waited up to 4.7 s. That ended within 10 s of the last start. `55d34d04` was not tried at this size.
- **600 clients, every replica killed for 10 s:** the longest wait was 0.9 s, at about six dials for each order, refused ones included.
- **Clients of `55d34d04` with the new nodes:** 40 of them went through the pause.
- **Busy clients**, by `kestrel-lab swap --rate 1000`, in turn. These are the worst second's p99 in ms, before and after. The differences follow the machine's load, and go both ways.

| | Before | After |
|---|---|---|
| with two replicas, on four cores | 171, 116 | 172, 130 |
| with none, on four cores that other tests used too | 222, 268, 202 | 381, 161, 328 |
| with none, on all cores | 94, 130, 1,278, 1,004 | 63, 82, 485, 913 |

## What was not chosen

- **Pushing signed heads unasked.** A head confirms nothing without its descent to the client's commits. The node does not know those: some come from lookups at other nodes, or from an earlier process.
  So the client asks once, on the stream, a second after a commit, and `verifier.ask` checks the answer as it does a call's.
- **A narrow survey.** To ask only two addresses would lose the distances, by which a client chooses its acceptors, and each dead address would cost a timeout. So only the handshakes take turns.
- **Two handshakes to start.** It takes four: two acceptors' lists, and two connections to the node, of which the one for calls closes after 30 s.
  A list is not signed, so only an acceptor's own connection shows that the hospital's node is a member. For the same reason a quiet client visits an acceptor every 2 to 4 minutes,
  and takes a revoked node's word for that long, where it used to be about 5 s. A list that acceptors sign would end both. [Endorsements](endorsed-nodes.md) have since ended the second.
- **Resuming TLS sessions.** Not built, and not measured. Tickets die with the node's process, which is when most clients come back, and a resumed session would present a certificate that has since been replaced.

A quiet client whose hospital has no node at all still keeps a pack stream to every acceptor.

## The rules in full, which the manual shortens

### Many clients ([api.md](../../docs/use/api.md))

A hospital's nodes have limits of their own, so its clients cannot keep them out. One key has room for 2,000 Go clients, with its hospital's node up or down.
What a Go client costs follows from how often it is called. Many writers can share one client.

| | Busy | Quiet |
|---|---|---|
| A client is so | at a call a second or more, while it has a read open, or with an operator's key | otherwise, from 2 s after `Dial` |
| Connections while idle | one to each acceptor, and two to its node | one: its append stream. It opens that again only for an order |
| Members and charters | it asks each second | its node sends them. With no such stream it asks every 1 to 2 minutes |
| Takes its own node's word alone | for 15 s after another hospital's acceptor last listed it | the same, or after two signed that it is a member. The node sends those *endorsements* every 5 s |
| Hears from an acceptor that its node hides a fork | within seconds | within 4 minutes, and a few seconds for each acceptor that is down |
| Moves to another node of its hospital | after 0.1 s of silence, or 0.5 s with no answer | after 0.3 s, or 0.5 s |
| Signs for itself if its nodes have failed | at once | at once, by way of two acceptors, and more while it waits |
| … if they are silent | after 0.1 to 0.4 s | after 3 to 6 s |
| … if they are alive, and answer nothing | after about a second | after 9 to 18 s for all of them together, or a quarter of `Options.Timeout` |

So give a hospital two nodes if its quiet clients must not wait for a node that hangs.
A stream gets this news by the header `Kestrel-News: 1`: see [`AppendStreamResponse`](../../docs/reference/api-reference.md#appendstreamresponse). A gateway-only node has none.

A connection or a stream that has been idle for 2 s gives up its place to one that finds none. The Go client opens another by itself.
A refusal begins with `busy:` and names the limit. In Go it is `client.ErrBusy`, once the timeout is up. The status names the key that was refused.

## The waits of each kind of client

| | Busy | Quiet |
|---|---|---|
| Connections | one to each acceptor, and two to its node | one |
| Hears that its node hides a fork | within seconds | within about 4 minutes |
| Moves to another node of its hospital | after 0.1 to 0.5 s | after 0.3 to 0.5 s |
| Signs for itself if its nodes have failed | at once | at once |
| … if they are silent | after 0.1 to 0.4 s | after 3 to 6 s |
| … if they are alive, and answer nothing | after about a second | after 9 to 18 s |

While answers usually take over 120 ms, a busy client waits longer for its only node: up to 2 s if that is silent, and 8 s if it is alive.
