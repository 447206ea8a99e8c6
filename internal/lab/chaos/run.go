// Package chaos puts a cluster of real processes under load and under faults
// drawn from a seed, records what its clients send and get back, and has
// package check judge that record. docs/develop/chaos.md describes a run.
//
// Like the checker it was written from the documents alone. A seed fixes the
// draws but not the timing, so it repeats a kind of run and not each step.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

// The limits allow for the longest timer in docs/design/protocol.md, 32 s, and for a
// busy machine. They tell a stall from a delay: a result says how long it really took.
const (
	// ProgressLimit is how long a cluster with a quorum may take to acknowledge a new append and answer a fresh read.
	ProgressLimit = 45 * time.Second
	// HealthLimit is how long a cluster with no fault left may take to finish its replacements and be healthy.
	HealthLimit = 90 * time.Second
)

// Options describe a run.
type Options struct {
	Seed      uint64
	Duration  time.Duration // for which new faults begin
	Acceptors int           // 0 leaves it to the seed
	Retain    int64         // bytes on each node, with the rest in an archive; 0 leaves it to the seed
	Only      []string      // if not empty, the only kinds of fault to draw
	Relay     bool          // have replicas feed each other, each with clients of its own, and aim many faults at them
	OneCopy   bool          // have hospitals send one copy of each pack, and acceptors forward it
	Races     int           // between hospitals, at once; 0 is DefaultRaces
	Story     string        // if set, one of [Stories], in place of random faults
	Plant     string        // a bug to build into the nodes
	OnEvent   func(string)  // if set, hears each line of the timeline
}

// A Result is the verdict on a run, and what was done in it.
type Result struct {
	Seed uint64 `json:"seed"`
	check.Report
	Faults       int            `json:"faults"`
	FaultsByKind map[string]int `json:"faults_by_kind"`
	Vouches      int            `json:"vouches"`
	HalfSent     int            `json:"half_sent"` // entries that were committed, though their forwarder reached only some acceptors
	Audited      int            `json:"audited"`   // committed blocks

	LongestStallMS        int64    `json:"longest_stall_ms"`                   // while progress was demanded
	LongestStallUnder     []string `json:"longest_stall_under,omitempty"`      // the faults at that time
	LongestReplicaStallMS int64    `json:"longest_replica_stall_ms,omitempty"` // in a relay run, after the log had gone on
	LongestHealingMS      int64    `json:"longest_healing_ms"`                 // from the end of all faults to a healthy status
	Kept                  string   `json:"kept,omitempty"`                     // the folder that a failed run left
}

// errBreach ends a run's faults early. The history says what the breach was.
var errBreach = errors.New("a promise was broken")

// A run is driven by one goroutine. Others only report to it.
type run struct {
	Options
	dir     string
	rand    *rand.Rand
	cluster *faults.Cluster
	genesis *ledger.Genesis
	result  Result

	history  *historyfile.Recorder
	timeline *os.File
	began    int64
	traffic  *traffic
	wards    []*ward
	operator *client.Client
	auditor  *audit.Auditor
	helpers  sync.WaitGroup

	status   atomic.Pointer[client.Status] // the latest that named a leader
	followed atomic.Uint64                 // by the live reader

	budget   budget
	active   []*fault
	round    string          // when the cluster was last healthy
	unseated []string        // acceptors of that round whose processes have ended since
	unsound  map[string]bool // nodes whose disks nobody may vouch for until it is healthy again
	backedUp map[string]bool
	membership
}

// Run returns an error if the lab itself failed. Broken promises are in the result.
func Run(ctx context.Context, options Options) (*Result, error) {
	r := &run{Options: options, rand: rand.New(rand.NewPCG(options.Seed, 0)), backedUp: map[string]bool{}}
	r.result = Result{Seed: r.Seed, FaultsByKind: map[string]int{}}
	r.budget.rotten = map[string]bool{}
	var err error
	if r.dir, err = os.MkdirTemp("", fmt.Sprintf("kestrel-chaos-%d-", r.Seed)); err != nil {
		return nil, err
	}
	if r.cluster, err = faults.Start(ctx, r.shape()); err != nil {
		return nil, errors.Join(err, os.RemoveAll(r.dir))
	}
	err = r.record(ctx)
	if ctx.Err() == nil {
		err = errors.Join(err, r.judge())
	}
	if ctx.Err() != nil || err == nil && r.result.Err() == nil {
		return &r.result, errors.Join(ctx.Err(), r.cluster.Remove(), os.RemoveAll(r.dir))
	}
	r.result.Kept = r.dir
	return &r.result, errors.Join(err, r.cluster.Keep(filepath.Join(r.dir, "cluster")), r.cluster.Remove())
}

// shape draws the cluster. What is truncated goes to an archive, so that all can be read back.
func (r *run) shape() faults.Options {
	acceptors, retain := pick(r.rand, []int{3, 5, 7, 7}), pick(r.rand, []int64{0, 0, 4 << 20, 16 << 20})
	if r.Story != "" {
		r.Acceptors, retain = 7, stories[r.Story].retain
	}
	if r.Acceptors == 0 {
		r.Acceptors = acceptors
	}
	if r.Retain == 0 {
		r.Retain = retain
	}
	replicas := 1
	if r.Relay {
		replicas = relayReplicas
	}
	return faults.Options{Acceptors: r.Acceptors, Spares: wantSpares, Replicas: replicas, Retain: r.Retain, Archive: r.Retain > 0,
		OneStore: stories[r.Story].oneStore, ReplaceAfter: stories[r.Story].replaceAfter, OneCopy: r.OneCopy, Plant: r.Plant}
}

// record writes the history and the timeline.
func (r *run) record(ctx context.Context) error {
	file, err := os.Create(filepath.Join(r.dir, "history.jsonl"))
	if err != nil {
		return err
	}
	defer file.Close()
	if r.timeline, err = os.Create(filepath.Join(r.dir, "timeline.txt")); err != nil {
		return err
	}
	defer r.timeline.Close()
	r.history = historyfile.NewRecorder(file, time.Now())
	r.began = r.history.Now()
	r.note("seed %d: %d acceptors, each retaining %d bytes (0 is all)", r.Seed, r.Acceptors, r.Retain)

	clients, dismiss := context.WithCancel(ctx)
	defer dismiss()
	if err := r.connect(clients); err != nil {
		return err
	}
	defer r.operator.Close()
	var settled int64
	tell := (*run).episodes
	if r.Story != "" {
		tell = stories[r.Story].tell
	}
	if err = r.awaitHealth(clients); err == nil {
		err = tell(r, clients)
	}
	if err == nil {
		settled, err = r.finish(clients)
	}
	dismiss()
	r.traffic.clients.Wait()
	r.helpers.Wait()
	if crashed := r.cluster.CheckRunning(); crashed != nil {
		_ = r.breach(check.Survives, "%v", crashed)
	}
	r.audit(ctx)
	if errors.Is(err, errBreach) {
		err = nil
	}
	return errors.Join(err, r.history.End(settled != 0, settled))
}

// connect starts the load, the live reader and the operator's watch.
func (r *run) connect(ctx context.Context) error {
	r.traffic = &traffic{bare: r.cluster.Stranger, history: r.history, profiles: map[string]*client.Profile{}, dir: filepath.Join(r.dir, "receipts"), seed: r.Seed}
	profile, err := r.cluster.Operator()
	if err != nil {
		return err
	}
	for _, hospital := range hospitals {
		if r.traffic.profiles[hospital], err = r.cluster.Profile(hospital); err != nil {
			return err
		}
	}
	if err := os.Mkdir(r.traffic.dir, 0o700); err != nil {
		return err
	}
	if r.operator, err = client.Dial(ctx, profile, client.Options{}); err != nil {
		return err
	}
	r.genesis, r.auditor = profile.Genesis, audit.New(ledger.NewLineage(profile.Genesis))
	r.history.Begin(r.genesis.ID(), 0, true)
	r.traffic.start(ctx)
	r.traffic.startRaces(cmp.Or(r.Races, DefaultRaces))
	for _, name := range r.cluster.Names() {
		r.traffic.addNode(name)
	}
	r.addWards()
	r.helpers.Go(func() { r.traffic.follow(ctx, &r.followed) })
	r.helpers.Go(func() { r.watch(ctx) })
	return nil
}

// watch keeps track of the leader, so that a fault can be aimed without waiting to ask.
func (r *run) watch(ctx context.Context) {
	for sleep(ctx, 2*calmRest) {
		status, err := r.ask(ctx)
		if err != nil || status.Leader == "" {
			continue
		}
		if last := r.status.Swap(status); last == nil || last.Round != status.Round || last.Leader != status.Leader {
			r.note("  %s says: round %s, led by %s, of %v, at position %d", status.Node, status.Round, status.Leader, status.Acceptors, status.NextPosition)
		}
	}
}

func (r *run) ask(ctx context.Context) (*client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*timeout)
	defer cancel()
	return r.operator.Status(ctx)
}

func (r *run) judge() error {
	file, err := os.Open(filepath.Join(r.dir, "history.jsonl"))
	if err != nil {
		return err
	}
	defer file.Close()
	var record check.Record
	if err := record.Add("history", file); err != nil {
		return err
	}
	r.result.Report = *record.Judge()
	return nil
}

// note adds a line to the timeline, with the time as the history and as the nodes' logs have it.
func (r *run) note(format string, args ...any) {
	now := r.history.Now()
	text := fmt.Sprintf("%7.3f %s", float64(now-r.began)/1e6, fmt.Sprintf(format, args...))
	fmt.Fprintln(r.timeline, now, time.UnixMicro(now).Format("15:04:05.000"), text)
	if r.OnEvent != nil {
		r.OnEvent(text)
	}
}

// breach records a broken promise that no client's answers would show.
func (r *run) breach(rule check.Rule, format string, args ...any) error {
	text := fmt.Sprintf(format, args...)
	r.note("BREACH %s: %s", rule, text)
	r.history.Write(check.Line{Op: "breach", Rule: rule, Time: r.history.Now(), Text: text})
	return errBreach
}
