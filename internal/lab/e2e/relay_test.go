package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

func (s *story) node(name string) dev.Node {
	s.Helper()
	node, err := s.cluster.Node(name)
	s.must(err)
	return node
}

func (s *story) metric(name, metric string) float64 {
	s.Helper()
	metrics, err := scratch.Metrics(s.ctx, s.node(name))
	s.must(err)
	return metrics["kestrel_"+metric]
}

// wantFollowing waits until every replica that should be running has all that is acknowledged by now.
func (s *story) wantFollowing(except ...string) {
	s.Helper()
	s.wantAppends()
	status := s.awaitStatus(func(*client.Status) bool { return true })
	for _, m := range status.Members {
		s.await(func() error {
			if m.Replica && !s.down[m.Name] && !slices.Contains(except, m.Name) && s.metric(m.Name, "next_position") < float64(status.NextPosition) {
				return fmt.Errorf("%s has not reached position %d", m.Name, status.NextPosition)
			}
			return nil
		})
	}
}

func (s *story) wantSilent(names ...string) {
	s.Helper()
	s.awaitStatus(func(status *client.Status) bool {
		return status.Tolerates >= 0 && slices.Equal(status.SilentReplicas, names)
	})
}

// replicas lists them in order of admission. The first nine are the acceptors' children.
func (s *story) replicas() (names []string) {
	for _, m := range s.awaitStatus(func(*client.Status) bool { return true }).Members {
		if m.Replica {
			names = append(names, m.Name)
		}
	}
	return names
}

func TestAReplicaSaysHowFarItHoldsTheEntries(t *testing.T) {
	s := beginWith(t, dev.Options{Replicas: 1}, 100)
	replica := s.replicas()[0]
	s.wantFollowing()
	committed := s.metric(replica, "committed_height")
	s.await(func() error {
		if through := s.metric(replica, "held_through_height"); through < committed {
			return fmt.Errorf("%s holds blocks whole through %v, of %v", replica, through, committed)
		}
		return nil
	})
	s.end(replica)
}

func TestReplicasOutliveTheirParents(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Spares: 2, Replicas: 10}, 100)
	replicas := s.replicas()
	s.wantFollowing()
	s.wantSilent()

	// These are all the planned parents of the last.
	dead, paused, liar := replicas[0], replicas[1], replicas[2]
	s.kill(dead, liar)
	s.must(syscall.Kill(s.node(paused).PID, syscall.SIGSTOP))
	lied := s.lie(liar)
	s.wantFollowing(paused)
	s.wantSilent(dead, paused, liar)
	select {
	case <-lied:
	case <-s.ctx.Done():
		s.Fatal("no replica was ever lied to")
	}
	s.wantFollowing(paused)

	leavers := s.acceptors()[:2]
	s.replace(swaps(leavers, "n8", "n9"))
	s.kill(leavers...)
	s.must(syscall.Kill(s.node(paused).PID, syscall.SIGCONT))
	s.erase(dead)
	s.start(dead)
	s.wantFollowing()
	s.wantSilent(liar)
	s.end(replicas[len(replicas)-1])
}

// lie takes a dead replica's place, and offers its children blocks that no leader signed.
func (s *story) lie(name string) (lied <-chan struct{}) {
	c, err := config.Load(s.node(name).Config)
	s.must(err)
	lineage, lies, ready := ledger.NewLineage(c.Genesis), make(chan struct{}, 1), make(chan struct{})
	var liar *follow.Relay
	network, err := peer.Listen(peer.Config{
		Listen: c.PeerListen, Credentials: c.Credentials, Log: lineage.ID(), Logger: slog.New(slog.DiscardHandler),
		Receive: func(from ledger.Key, topic peer.Topic, frame []byte) error {
			if <-ready; topic != peer.Relay {
				return nil
			}
			return liar.Receive(from, frame)
		},
	})
	s.must(err)
	s.Cleanup(func() { _ = network.Close() })
	forgeBlock := func(h ledger.Height) (*ledger.Block, error) {
		b := &ledger.Block{Records: ledger.Marshal(&state.Controls{})}
		b.Height, b.Root, b.Control = h, ledger.Root(nil), sha256.Sum256(b.Records)
		select {
		case lies <- struct{}{}:
		default:
		}
		return b, s.ctx.Err()
	}
	forge := func(from ledger.Height, _ int) (*ledger.Span, error) {
		b, err := forgeBlock(from)
		return &ledger.Span{Blocks: []*ledger.Block{b}, Certificate: ledger.Certificate{Tip: b.Tip()}}, err
	}
	liar = follow.NewRelay(
		follow.RelayConfig{
			Lineage: lineage, Read: forge,
			Wake: func() {}, Send: func(to ledger.Key, frame []byte) { network.Send(to, peer.Relay, frame) },
		},
		&paxos.Status{Leader: ledger.Seat{Incarnation: 1}, Committed: ledger.Header{Height: 1 << 30}, Membership: state.New(ledger.NewLineage(c.Genesis)).Membership})
	close(ready)
	return lies
}

func TestAHerdOfReplicasCatchesUpFromTheArchive(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Replicas: 4, Retain: 1 << 20, Archive: "file://" + t.TempDir()}, 300)
	replicas := s.replicas()
	s.kill(replicas...)
	s.erase(replicas[0])
	away := s.metric("n1", "committed_height")
	s.await(func() error {
		if from := s.metric("n1", "held_from_height"); from <= away {
			return fmt.Errorf("n1 still holds block %v", from)
		}
		return nil
	})
	s.start(replicas...)
	s.wantFollowing()
	s.end(replicas[1])
}

func TestAReplicaTakesARole(t *testing.T) {
	slowtest.Mark(t)
	// n8 is enrolled as a spare is, with the right to a seat, and runs as a replica.
	s := beginWith(t, dev.Options{Spares: 1, Replicas: 1, Configure: func(name string, f *config.File) error {
		f.Replica = f.Replica || name == "n8"
		return nil
	}}, 100)
	s.awaitStatus(func(status *client.Status) bool { return len(status.Spares) == 0 })
	s.replace(swaps(s.acceptors()[:1], "n8"))
	s.wantHealthy()
	s.wantFollowing()
	s.end("n9")
}

// appendThrough keeps a writer busy at one node until stop is called, which requires a receipt for every entry.
func (s *story) appendThrough(node string) (stop func()) {
	writer, err := s.dial(client.Options{Node: node}).NewWriter(s.ctx)
	s.must(err)
	stopping, result := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			_, err := writer.Append(s.ctx, "", []byte("through "+node))
			select {
			case <-stopping:
			default:
				if err == nil {
					continue
				}
			}
			result <- err
			return
		}
	}()
	return func() {
		s.Helper()
		close(stopping)
		s.must(<-result)
	}
}

func TestAGatewayOnlyNodeServesWithoutTheLog(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Spares: 7, Replicas: 1}, 100)
	const gateway, replica = "n16", "n15"
	_, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	stops := []func(){s.appendThrough(gateway), s.appendThrough(replica)}

	old := s.acceptors()
	s.replace(swaps(old, "n8", "n9", "n10", "n11", "n12", "n13", "n14"))
	s.wantFollowing()
	s.awaitStatus(func(status *client.Status) bool { return status.Healthy })
	s.kill(old...)
	s.kill(s.acceptors()[:3]...)
	for _, stop := range stops {
		stop()
	}
	s.appendThrough(gateway)()
	if _, err := s.cluster.Operator.Replace(s.ctx, swaps(s.acceptors()[:1], gateway), nil); err == nil {
		s.Error("a gateway-only node was given a role")
	}
	s.end(gateway)
	if held := s.metric(gateway, "committed_height"); held > 0 {
		s.Errorf("the gateway took %v blocks", held)
	}
}

// The evidence enters at the far end of the relay, so the alarm must climb it and come down again.
func TestAForkAlarmReachesEveryReplica(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Replicas: 10}, 100)
	s.load.Stop()
	s.must(s.load.Wait().Err())
	replicas := s.replicas()
	last := client.Options{Node: replicas[len(replicas)-1]}
	c := s.dial(last)
	writer, err := c.NewWriter(s.ctx)
	s.must(err)
	receipt, err := writer.Append(s.ctx, "", []byte("5 mg"))
	s.must(err)

	// The leader and the voters sign a second block at that height.
	keys := map[ledger.Key]*config.Node{}
	for _, name := range s.acceptors() {
		node, err := config.Load(s.node(name).Config)
		s.must(err)
		keys[node.Credentials.Key] = node
	}
	proposals := receipt.Commit.Proposals
	rival, votes := proposals[len(proposals)-1], slices.Clone(receipt.Commit.Certificate.Votes)
	lineage := ledger.NewLineage(keys[rival.Round.Leader.Node].Genesis)
	s.must(lineage.Add(c.WithLineage(receipt).Lineage...))
	sign := func(statement ledger.Statement) ledger.Signature {
		return statement.Sign(lineage.ID(), keys[statement.By.Node].Credentials.PrivateKey).Signature
	}
	rival.Time++
	rival.Signature = sign(rival.Statement())
	for i, vote := range votes {
		votes[i].Signature = sign(ledger.Statement{Kind: ledger.KindVote, By: vote.By, Tip: rival.Tip()})
	}
	last.Seen = bytes.NewReader(audit.Exhibit(lineage, &ledger.Commit{
		Proposals: []ledger.Proposal{rival}, Certificate: ledger.Certificate{Tip: rival.Tip(), Votes: votes},
	}))
	for _, err := range s.dial(last).Read(s.ctx, client.Query{Fresh: true}) { // it shows the replica what it has seen
		if !errors.Is(err, client.ErrForked) {
			s.Fatalf("the read gave %v", err)
		}
	}
	for _, name := range replicas {
		s.await(func() error {
			if s.metric(name, "fork") == 0 {
				return fmt.Errorf("%s has not raised the alarm", name)
			}
			return nil
		})
	}
}

func TestAReplicaServesWhileEveryAcceptorWaitsForADeadNewcomer(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 3, Replicas: 1}, 100)
	replica := s.replicas()[0]
	leavers := s.acceptors()
	s.kill("n4", "n5", "n6")
	ended := make(chan []error, 1)
	go func() { ended <- s.together(swaps(leavers, "n4", "n5", "n6")) }()
	s.awaitStatus(standing(leavers[0], "leaving"))
	for range 2 { // by the second, the replica has seen the request
		c := s.dial(client.Options{Node: replica})
		_, err := s.newWriter(c).Append(s.ctx, "", []byte("order"))
		s.must(err)
		_, err = c.End(s.ctx, true)
		s.must(err)
	}
	s.start("n4", "n5", "n6")
	s.must((<-ended)[0])
	s.erase(leavers...)
	s.end(replica)
}
