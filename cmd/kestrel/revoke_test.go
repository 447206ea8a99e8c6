package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// runAs runs a command as an operator of the given hospital.
func (c cluster) runAs(hospital, line string) outcome {
	path, err := c.OperatorFor(hospital)
	check(c.t, err)
	return kestrel(c.t, "", append(strings.Fields(line), "--profile", path, "--timeout", "1m")...)
}

func TestRevokedClientGetsNothing(t *testing.T) {
	c := startCluster(t, 3, 1)
	path, err := c.ProfileFor("south")
	check(t, err)
	profile, err := client.LoadProfile(path)
	check(t, err)
	south, err := client.Dial(deadline(t), profile, client.Options{})
	check(t, err)
	defer south.Close()
	writer, err := south.NewWriter(deadline(t))
	check(t, err)
	_, err = writer.Append(deadline(t), "", []byte("before"))
	check(t, err)

	for entry, err := range south.Read(deadline(t), client.Query{Follow: true}) {
		if err != nil || entry.Position > 0 {
			if !errors.Is(err, client.ErrDenied) {
				t.Fatalf("an open read got position %d, %v", entry.Position, err)
			}
			break
		}
		c.runAs("south", "revoke "+filepath.Join(filepath.Dir(path), "certificate.pem")).exits(cli.ExitDone)
		c.run("secret\n", "append").exits(cli.ExitDone)
	}
	c.run("", "read --fresh --node n1").exits(cli.ExitDone) // so that each has committed it
	c.run("", "read --fresh --node n2").exits(cli.ExitDone)
	c.run("", "read --fresh --node n3").exits(cli.ExitDone)
	if _, err := writer.Append(deadline(t), "", []byte("after")); err == nil {
		t.Error("an open stream took an append")
	}
	// The spare was idle, and has read nothing of the log.
	kestrel(t, "after\n", "append", "--profile", path, "--node", "n4").exits(cli.ExitFailed, "revoked")
	kestrel(t, "", "status", "--profile", path).exits(cli.ExitFailed, "revoked") // now every node knows
	c.run("", "read --fresh --raw").prints("before\nsecret\n")
	c.run("by way of another hospital's spare\n", "append --node n4").exits(cli.ExitDone)
	c.run("", "revoke "+filepath.Join(filepath.Dir(c.ProfilePath()), "certificate.pem")).exits(cli.ExitUsage, "your own key")
}

func TestRevokedLeaderIsCutOffAndReplaced(t *testing.T) {
	c := startCluster(t, 3, 1)
	var before, after client.Status
	c.run("", "status --json").decodeStatus(&before)
	for _, by := range [][2]string{{"east", "Not yet revoked: the key of "}, {"west", "Revoked the key of "}} {
		if said := c.runAs(by[0], "revoke "+before.Leader).exits(cli.ExitDone).stdout; !strings.HasPrefix(said, by[1]+before.Leader+" at ") {
			t.Errorf("the operator of %s is told: %s", by[0], said)
		}
	}
	c.run("secret\n", "append").exits(cli.ExitDone)
	other := before.Acceptors[(slices.Index(before.Acceptors, before.Leader)+1)%3]
	await(t, "the new leader has no failure to spare", func() bool { return c.status().Tolerates == 0 })
	c.runAs("east", "revoke "+other).exits(cli.ExitUsage, "would stop")
	c.runAs("east", "revoke --force "+other).exits(cli.ExitUsage, "would stop")
	c.runAs("west", "revoke --force "+other).exits(cli.ExitUsage, "would stop")

	c.run("", "member replace "+before.Leader+"=n4").exits(cli.ExitDone)
	c.run("", "member replace n4="+before.Leader).exits(cli.ExitUsage, "revoked")
	check(t, c.WaitHealthy(deadline(t)))
	c.run("", "status --json").decodeStatus(&after)
	if slices.Contains(after.Acceptors, before.Leader) || after.NextPosition != 1 {
		t.Errorf("the status is %+v", after)
	}
	node, err := c.Node(before.Leader)
	check(t, err)
	var held struct {
		NextPosition int `json:"next_position"`
	}
	if kestrel(t, "", "audit", "--json", "--genesis", c.GenesisPath(), node.DataDir).decode(&held); held.NextPosition > 0 {
		t.Errorf("the revoked node was sent an entry")
	}
}

func TestLieWithoutAForkCutsOffTheLiarAndStopsNothing(t *testing.T) {
	c := startCluster(t, 3, 0)
	var status client.Status
	c.run("", "status --json").decodeStatus(&status)
	liar := status.Leader
	node, err := c.Node(liar)
	check(t, err)
	settings, err := config.Load(node.Config)
	check(t, err)
	vote := func(block byte) *ledger.Statement {
		s := ledger.Statement{Kind: ledger.KindVote, By: ledger.Seat{Node: settings.Credentials.Key}, Tip: ledger.Tip{Height: 1, Hash: ledger.Hash{block}}}
		return new(s.Sign(settings.Genesis.ID(), settings.Credentials.PrivateKey))
	}
	proof, err := json.Marshal(ledger.Verdict{ledger.ProveLie(*settings.Credentials.Enrolment, vote(1), vote(2))})
	check(t, err)
	path := filepath.Join(t.TempDir(), "proof.json")
	check(t, os.WriteFile(path, proof, 0o600))

	c.run("", "evidence report "+path).exits(cli.ExitDone)
	await(t, "another node leads", func() bool {
		c.run("", "status --json").decodeStatus(&status)
		return status.Fresh && status.Leader != liar
	})
	if status.Fork || !slices.Equal(status.Convicted, []string{liar}) {
		t.Errorf("the status is %+v", status)
	}
	c.run("order\n", "append").exits(cli.ExitDone)
}

// lastFollower waits until a cluster of three knows that n2 is down, and returns the follower that is left.
func (c cluster) lastFollower() client.Member {
	var status client.Status
	await(c.t, "the leader has no failure to spare", func() bool {
		status = c.status()
		return status.Tolerates == 0
	})
	i := slices.IndexFunc(status.Members, func(m client.Member) bool { return m.Name != "n2" && m.Name != status.Leader })
	return status.Members[i]
}

func TestRevokeDoesNotTakeAFollowersIgnoranceForSafety(t *testing.T) {
	c := startCluster(t, 3, 0)
	check(t, c.Kill("n2"))
	follower := c.lastFollower()
	c.run("", "revoke n1 --node "+follower.Name).exits(cli.ExitUsage, "would stop")
	c.run("order\n", "append").exits(cli.ExitDone)
}

func TestNoRevocationStopsTheLogAfterALostDisk(t *testing.T) {
	c := startCluster(t, 3, 0)
	node, err := c.Node("n2")
	check(t, err)
	check(t, errors.Join(c.Kill("n2"), os.RemoveAll(node.DataDir)))
	follower := c.lastFollower()
	c.runAs(follower.Hospital, "revoke --force "+follower.Name).exits(cli.ExitUsage, "would stop")

	path, err := c.OperatorFor(follower.Hospital)
	check(t, err)
	profile, err := client.LoadProfile(path)
	check(t, err)
	operator, err := client.Dial(deadline(t), profile, client.Options{})
	check(t, err)
	defer operator.Close()
	enrolments := operator.Enrolments()
	key := enrolments[slices.IndexFunc(enrolments, func(e ledger.Enrolment) bool { return e.Name == follower.Name })].Key
	if _, err := operator.Revoke(deadline(t), key); !errors.Is(err, client.ErrInvalid) {
		t.Fatalf("the Go package's revocation ended in %v", err)
	}

	check(t, c.Start(deadline(t), "n2"))
	c.run("second\n", "append").exits(cli.ExitDone)
}

// A follower that is not healthy cannot say who is down, like a leader that is not believed.
func TestForceGoesByTheOtherMembersOwnWord(t *testing.T) {
	c := startCluster(t, 5, 0)
	status := c.status()
	others := slices.DeleteFunc(status.Members, func(m client.Member) bool { return m.Name == status.Leader })
	check(t, c.Kill(others[0].Name))
	await(t, "the leader has one failure to spare", func() bool { return c.status().Tolerates == 1 })
	c.runAs(others[1].Hospital, "revoke --force "+others[1].Name+" --node "+others[2].Name).exits(cli.ExitDone)
	c.run("order\n", "append").exits(cli.ExitDone)
}

func TestARemovalThatCouldNotEndIsRefused(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.run("", "member add n4 n5").exits(cli.ExitDone)
	check(t, c.WaitHealthy(deadline(t)))
	check(t, errors.Join(c.Kill("n4"), c.Kill("n5")))
	await(t, "the leader has no failure to spare", func() bool { return c.status().Tolerates == 0 })
	c.run("", "member remove n1 n2").exits(cli.ExitUsage, "too few of them are up")
	c.run("", "member remove n4 n5").exits(cli.ExitDone)
}
