package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// keepSeat runs one member after another. A server ends when it is removed, and its machine then waits to be added again.
func keepSeat(ctx context.Context, seat string, founder bool) error {
	c, err := dial()
	if err != nil {
		return err
	}
	if founder {
		var peers []string
		for _, s := range seats()[:voters] {
			peers = append(peers, peerURL(s))
		}
		err = serve(ctx, seat, "new", peers)
	}
	for ; err == nil && ctx.Err() == nil; time.Sleep(poll) {
		if _, members, _ := c.members(ctx); members[seat] != nil && members[seat].Name == "" {
			var peers []string
			for s := range members {
				peers = append(peers, peerURL(s))
			}
			err = serve(ctx, seat, "existing", peers)
		}
	}
	return err
}

// serve runs a server, which is named by its peers' URL, and erases it.
func serve(ctx context.Context, seat, state string, peers []string) error {
	for i, peer := range peers {
		peers[i] = peer + "=" + peer
	}
	anyHost := func(url string) string { return "http://0.0.0.0" + url[strings.LastIndex(url, ":"):] }
	cmd := exec.CommandContext(ctx, *bin, "--name", peerURL(seat), "--data-dir", *dataDir,
		"--listen-client-urls", anyHost(clientURL(seat)), "--advertise-client-urls", clientURL(seat),
		"--listen-peer-urls", anyHost(peerURL(seat)), "--initial-advertise-peer-urls", peerURL(seat),
		"--initial-cluster", strings.Join(peers, ","), "--initial-cluster-state", state,
		"--quota-backend-bytes=8589934592", "--max-txn-ops=1024", "--max-learners=2", "--log-level=error")
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOGC=200"), os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	fmt.Printf("the server ended with %v at %.1f s, after %.0f s of processor\n",
		cmd.Wait(), time.Since(start()).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds())
	return os.RemoveAll(*dataDir)
}

// members returns the leader's seat, and the members by seat.
func (c cluster) members(ctx context.Context) (leader string, members map[string]*pb.Member, err error) {
	members = map[string]*pb.Member{}
	err = retry(ctx, func(ctx context.Context) (err error) {
		if leader, err = c.leader(ctx); err != nil {
			return err
		}
		list, err := c[leader].MemberList(ctx)
		if err != nil {
			return err
		}
		for seat := range c {
			if i := slices.IndexFunc(list.Members, func(m *pb.Member) bool { return m.PeerURLs[0] == peerURL(seat) }); i >= 0 {
				members[seat] = list.Members[i]
			}
		}
		return nil
	})
	return leader, members, err
}

// operate makes the replacements, and then counts the records.
func operate(ctx context.Context) error {
	c, err := dial()
	for n := 0; n < len(*slots) && err == nil; n++ {
		if (*slots)[n] == 'R' {
			time.Sleep(time.Until(start().Add(time.Duration(slotStart(n)+1) * time.Second)))
			err = c.replace(ctx, n)
		}
	}
	if err != nil {
		return err
	}
	time.Sleep(time.Until(start().Add(duration() + drain)))
	return c.atLeader(ctx, func(ctx context.Context, leader string, _ map[string]*pb.Member) error {
		r, err := c[leader].Get(ctx, "l/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil {
			fmt.Println(r.Count, "records are stored")
		}
		return err
	})
}

// atLeader repeats a step until it succeeds: etcd refuses each until it is safe.
func (c cluster) atLeader(ctx context.Context, step func(_ context.Context, leader string, _ map[string]*pb.Member) error) error {
	return retry(ctx, func(ctx context.Context) error {
		leader, members, err := c.members(ctx)
		if err != nil {
			return err
		}
		return step(ctx, leader, members)
	})
}

// replace adds both spares as learners, promotes them, hands the lead to a member that stays, and removes the old leader and one more.
func (c cluster) replace(ctx context.Context, turn int) error {
	began := time.Now()
	old, members, err := c.members(ctx)
	if err != nil {
		return err
	}
	spares := slices.DeleteFunc(seats(), func(s string) bool { return members[s] != nil })
	others := slices.DeleteFunc(seats(), func(s string) bool { return members[s] == nil || s == old })
	other := others[turn%len(others)]
	others = slices.DeleteFunc(others, func(s string) bool { return s == other })
	heir := others[len(others)/2]

	var joins errgroup.Group
	for _, spare := range spares {
		// A server will not join a list that differs from the one that it was started with. So each is started before the next is added.
		err := c.atLeader(ctx, func(ctx context.Context, leader string, members map[string]*pb.Member) (err error) {
			if members[spare] == nil {
				_, err = c[leader].MemberAddAsLearner(ctx, []string{peerURL(spare)})
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("adding %s: %w", spare, err)
		}
		time.Sleep(2 * time.Second)
		joins.Go(func() error {
			return c.atLeader(ctx, func(ctx context.Context, leader string, members map[string]*pb.Member) (err error) {
				if members[spare].IsLearner {
					_, err = c[leader].MemberPromote(ctx, members[spare].ID)
				}
				return err
			})
		})
	}
	if err := joins.Wait(); err != nil {
		return fmt.Errorf("promoting: %w", err)
	}
	promoted := time.Since(began)
	for _, leaver := range []string{other, old} {
		err := c.atLeader(ctx, func(ctx context.Context, leader string, members map[string]*pb.Member) (err error) {
			switch {
			case leader == old || leader == other:
				_, err = c[leader].MoveLeader(ctx, members[heir].ID)
				time.Sleep(time.Second) // for the clients to follow
				return errors.Join(err, errors.New("the lead has only just moved"))
			case members[leaver] != nil:
				_, err = c[leader].MemberRemove(ctx, members[leaver].ID)
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("removing %s: %w", leaver, err)
		}
	}
	fmt.Printf("at %.1f s, %s and %s gave way to %v: promoted after %.1f s, and removed after %.1f\n",
		began.Sub(start()).Seconds(), old, other, spares, promoted.Seconds(), time.Since(began).Seconds())
	return nil
}
