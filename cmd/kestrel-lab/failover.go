package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

// floorShare is the least share of what is offered that each second must acknowledge.
const floorShare = 0.9

// A failover is the death of the leader under load.
type failover struct {
	how      string // crash or silence, or empty for neither
	withSite bool

	at      time.Duration // into the load
	witness string        // the log file of an acceptor that does not fail
	logFrom int           // its length before the load
}

// A failoverResult counts the changes of leader, and says what followed a death. The longest gap and wait are among the load's figures.
type failoverResult struct {
	LeaderChanges *int     `json:"leader_changes,omitempty"`
	Elections     *int     `json:"elections,omitempty"` // those of them that went ahead without the old leader's yield
	FloorBackMS   *float64 `json:"floor_back_ms,omitempty"`
}

func (r failoverResult) String() (text string) {
	if r.LeaderChanges != nil {
		text = fmt.Sprintf("\n  leaders        %d changes, of which %d were elections with no yield", *r.LeaderChanges, *r.Elections)
	}
	if r.FloorBackMS != nil {
		text += fmt.Sprintf("\n  floor back     %.0f ms after the failure", *r.FloorBackMS)
	}
	return text
}

func (f *failover) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.how, "fail-leader", "", "crash or silence the leader, instead of replacing anything")
	// Off, since it only chooses a scenario: turn it on to run that. It has no gain to measure. journal/design/missing-a-leader.md has runs with it.
	flags.BoolVar(&f.withSite, "with-site", false, "have one more acceptor fail with the leader, and one of the --replicas, which takes no appends")
}

func (f *failover) check(replicas int) error {
	switch {
	case f.how != "" && f.how != "crash" && f.how != "silence":
		return fmt.Errorf("--fail-leader is %q, and must be crash or silence", f.how)
	case f.withSite && f.how == "":
		return errors.New("--with-site needs --fail-leader")
	case f.withSite && replicas == 1:
		return errors.New("--with-site needs no --replicas, or two or more")
	}
	return nil
}

// failLeader ends or freezes the leader, and with --with-site the other acceptor and the replica too.
func (s *swap) failLeader(leader, other string) error {
	f := &s.failover
	names := []string{leader}
	if f.withSite {
		names = append(names, other)
	}
	if s.site.idleReplica != "" {
		names = append(names, s.site.idleReplica)
	}
	f.at = s.load.Elapsed()
	if f.how == "silence" {
		cli.Progress(s.cmd, "freezing %v", names)
		return s.signal(syscall.SIGSTOP, names...)
	}
	return s.kill(names...)
}

// watchLeaders notes where the changes of leader during the load will be logged.
func (s *swap) watchLeaders(ctx context.Context) error {
	_, others, err := s.followers(ctx)
	if err != nil {
		return err
	}
	node, err := s.cluster.Node(others[len(others)-1]) // the first fails with the site
	if err != nil {
		return err
	}
	log, err := os.ReadFile(node.LogFile)
	s.failover.witness, s.failover.logFrom = node.LogFile, len(log)
	return err
}

var roundCertified = regexp.MustCompile(`msg="round certified" .* elected=(\w+) leader=(\S+)`)

// judgeFailover works out the figures once the load is over.
func (s *swap) judgeFailover() (r failoverResult, _ error) {
	f := &s.failover
	if f.witness == "" {
		return r, nil
	}
	log, err := os.ReadFile(f.witness)
	if err != nil {
		return r, err
	}
	r.LeaderChanges, r.Elections = new(0), new(0)
	before, last := len(roundCertified.FindAll(log[:f.logFrom], -1)), ""
	for i, round := range roundCertified.FindAllStringSubmatch(string(log), -1) {
		elected, leader := round[1] == "true", round[2]
		if i >= before && (leader != last || elected) {
			*r.LeaderChanges++
		}
		if i >= before && elected {
			*r.Elections++
		}
		last = leader
	}
	if f.at > 0 {
		usualWait := time.Duration(s.figures.P50MS) * time.Millisecond
		r.FloorBackMS = new(bench.Milliseconds(max(0, s.load.LastShortWindow(floorShare, usualWait)-f.at)))
	}
	return r, nil
}
