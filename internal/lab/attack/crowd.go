package attack

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "crowd",
		Story:   "300 replicas join and then answer nothing, and an operator whose hospital has five of them replaces an acceptor",
		Cluster: dev.Options{Acceptors: 7, Spares: 1},
		Play:    playCrowd,
		WithoutFix: []plant.Edit{
			{File: "client/admin.go", Old: "|| hasSeat(n) }", New: "|| n.view.Load().GetHospital() == c.Hospital() }"},
		},
	})
}

const (
	crowdPerHospital = 5
	joiningAtOnce    = 16
)

// A bystander is a replica that only joins.
type bystander struct {
	*enrol.Credentials
	info ledger.NodeInfo
}

func playCrowd(ctx context.Context, s *Scene) error {
	crowd, err := s.enrolCrowd()
	if err != nil {
		return err
	}
	if err := s.admit(ctx, crowd); err != nil {
		return err
	}
	began := time.Now()
	operator, err := s.operatorOf(ctx, "hospital-20")
	if err == nil {
		_, err = operator.Replace(ctx, []client.Swap{{Old: "n7", New: "n8"}}, nil)
	}
	if err != nil {
		s.Harm("with every acceptor healthy, the replacement fails: %v", err)
		return nil
	}
	s.Say("among %d silent replicas, connecting and replacing n7 took %.1f s", len(crowd), time.Since(began).Seconds())
	return nil
}

// enrolCrowd makes replicas for every hospital. Their addresses take connections, and never answer.
func (s *Scene) enrolCrowd() (crowd []bystander, _ error) {
	for i := range crowdPerHospital {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		s.Cleanup(func() { _ = silent.Close() }) // it has accepted nothing
		for h := range bench.Hospitals {
			key := enrol.NewKey()
			id := enrol.Identity{Name: fmt.Sprintf("r%d-%d", h, i), Hospital: bench.HospitalName(h), Key: ledger.KeyOf(key), Node: true}
			grant, err := s.Consortium().Authority().Issue(id, "127.0.0.1")
			if err != nil {
				return nil, err
			}
			credentials, err := enrol.NewCredentials(key, *grant)
			if err != nil {
				return nil, err
			}
			address := silent.Addr().String()
			info := ledger.NodeInfo{Enrolment: *credentials.Enrolment, Serial: 1, PeerAddress: address, ClientAddress: address, Replica: true}
			crowd = append(crowd, bystander{credentials, info.Sign(s.Operator.Genesis().ID(), key)})
		}
	}
	return crowd, nil
}

// admit has each of the crowd ask the leader to be a member, until all are.
func (s *Scene) admit(ctx context.Context, crowd []bystander) error {
	founders := s.Operator.Genesis().Founders
	for {
		status, err := s.Operator.Status(ctx)
		if err != nil {
			return err
		}
		members := map[string]bool{}
		for _, m := range status.Members {
			members[m.Name] = true
		}
		outside := slices.DeleteFunc(slices.Clone(crowd), func(b bystander) bool { return members[b.Name] })
		if len(outside) == 0 {
			return nil
		}
		leader := slices.IndexFunc(founders, func(f ledger.Founder) bool { return f.Enrolment.Name == status.Leader })
		var joining errgroup.Group
		joining.SetLimit(joiningAtOnce)
		for _, b := range outside {
			joining.Go(func() error { return b.join(ctx, s.Operator.Genesis().ID(), &founders[max(leader, 0)]) })
		}
		if err := joining.Wait(); err != nil {
			return err
		}
		pause(ctx, forgeryTime)
	}
}

// join shows the leader the bystander's node info, once.
func (b bystander) join(ctx context.Context, log ledger.Hash, leader *ledger.Founder) error {
	network, err := peer.Listen(peer.Config{
		Listen: "127.0.0.1:0", Advertise: b.info.PeerAddress, Credentials: b.Credentials, Log: log, Logger: slog.New(slog.DiscardHandler),
		Receive: func(ledger.Key, peer.Topic, []byte) error { return nil },
	})
	if err != nil {
		return err
	}
	network.Learn(leader.Enrolment.Key, leader.PeerAddress)
	network.Send(leader.Enrolment.Key, peer.Relay, ledger.Marshal(&relayRequest{info: &b.info}))
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	for network.SentBytes() == 0 && pause(ctx, time.Millisecond) {
		continue
	}
	return network.Close()
}
