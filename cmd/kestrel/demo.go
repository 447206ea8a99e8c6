//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

const (
	demoDuration = 10 * time.Second
	demoSwapAt   = 4200 * time.Millisecond // early in a second, so that one line of the chart shows it
	demoTimeout  = 2 * time.Minute

	// These bound the disk and the memory of a demo that stays up.
	demoRetainBytes  = 512 << 20
	stayLoadDuration = 10 * time.Minute

	// Nine nodes and all the hospitals share the machine, which should not be what the demo measures.
	demoRatePerCore, demoMaxRate = 500, 20_000
	demoCoresPerClient           = 2

	// demoWindowFloor is the least share of what is offered that a replacement should let through in any second.
	demoWindowFloor = 0.9

	demoOrder = `{"type":"order","patient":"patient-100417","medication":"amoxicillin 500 mg","frequency":"every 8 hours"}`
)

// A demo tells Kestrel's story on a throwaway cluster.
type demo struct {
	*narrator
	cluster *scratch.Cluster
	result  *bench.Result
	stay    bool
}

func demoCommand() *cobra.Command {
	var stay bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See it work: two of seven acceptors are replaced under load, and a fork is traced to its culprits",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d := &demo{narrator: newNarrator(cmd), stay: stay}
			if err := d.run(cmd.Context()); err != nil || !cli.JSON(cmd) {
				return err
			}
			return cli.Print(cmd, d.result, "")
		},
	}
	// Leaves a cluster to explore. Off, so that the demo shows the fork and ends; turn it on to try the console. No gain was measured. No journal entry
	// names it.
	cmd.Flags().BoolVar(&stay, "stay", false, "in place of the fork, keep the cluster up with a console for your browser")
	return cmd
}

func (d *demo) run(interrupted context.Context) (err error) {
	ctx, cancel := context.WithTimeout(interrupted, demoTimeout)
	defer cancel()
	d.chapter("Start a cluster")
	d.say("Every node is a process with its own key and disk. TLS, signatures and syncs are on.")
	if d.cluster, err = scratch.Start(ctx, dev.Options{Acceptors: 7, Spares: 2, Retain: demoRetainBytes}); err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, d.cluster.Remove()); err == nil {
			d.chapter("Clean up")
			d.good("The cluster has been removed. For a console, add --stay. For a cluster to keep: kestrel dev up --dir ./cluster")
		}
	}()
	if d.stay {
		return d.tellAndStay(ctx, interrupted)
	}
	if err := d.tell(ctx); err != nil {
		return err
	}
	return d.forkAndAudit(ctx)
}

// tell tells the story, and stops early if the cluster fails.
func (d *demo) tell(ctx context.Context) error {
	for _, step := range []func(context.Context) error{d.showMembers, d.oneOrder, d.raceForOnePatient, d.replaceUnderLoad, d.showMembers} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// tellAndStay opens the console first, so that its plots have the replacement.
func (d *demo) tellAndStay(ctx, interrupted context.Context) error {
	profile, err := client.LoadProfile(d.cluster.ProfilePath())
	if err != nil {
		return err
	}
	view, err := console.Start(ctx, anyLoopbackPort, profile, client.Options{})
	if err != nil {
		return err
	}
	defer view.Close()
	view.AllowLookups() // the demo's patients are made up
	d.good("The console is at %s", view.URL)
	if err := d.tell(ctx); err != nil {
		return err
	}
	d.chapter("The cluster stays up, under a light load, until you press Ctrl-C")
	d.good("The console is at %s", view.URL)
	d.good("For the other commands: export KESTREL_PROFILE=%s", d.cluster.ProfilePath())
	config := bench.Defaults()
	config.Rate = demoRatePerCore
	config.Clients = 1
	config.Duration = stayLoadDuration
	config.Profile = func(string) (*client.Profile, error) { return d.leadersProfile(interrupted) }
	for interrupted.Err() == nil {
		if load, err := bench.Start(interrupted, config); err == nil {
			load.Wait() // its figures mean little, since anyone may stop nodes now
		} else {
			time.Sleep(time.Second)
		}
	}
	return nil
}

// leadersProfile is that of a hospital that still has a node. Any other's client signs for itself, so no node times its waits.
func (d *demo) leadersProfile(ctx context.Context) (*client.Profile, error) {
	s, err := d.cluster.Operator.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, m := range s.Members {
		if m.Name == s.Leader {
			return d.cluster.Profile(m.Hospital)
		}
	}
	return nil, errors.New("no node leads")
}

func (d *demo) showMembers(ctx context.Context) error {
	s, err := d.cluster.Operator.Status(ctx)
	if err != nil {
		return err
	}
	spares := ""
	if len(s.Spares) > 0 {
		spares = ", and the spares are " + strings.Join(s.Spares, " ")
	}
	d.good("The acceptors are %s, led by %s%s.", strings.Join(s.Acceptors, " "), s.Leader, spares)
	return nil
}

func (d *demo) oneOrder(ctx context.Context) error {
	d.chapter("Append one order")
	d.say("%s", d.styled(faint, demoOrder))
	profile, err := d.cluster.Profile(bench.HospitalName(0))
	if err != nil {
		return err
	}
	hospital, err := client.Dial(ctx, profile, client.Options{})
	if err != nil {
		return err
	}
	defer hospital.Close()
	writer, err := hospital.NewWriter(ctx)
	if err != nil {
		return err
	}
	receipt, err := writer.Append(ctx, "patient-100417", []byte(demoOrder))
	if err != nil {
		return err
	}
	if err := ledger.NewLineage(profile.Genesis).CheckReceipt(hospital.WithLineage(receipt)); err != nil {
		return err
	}
	d.good("Its receipt says position %d, is signed by %d acceptors, and verifies against genesis alone.",
		receipt.Position, len(receipt.Commit.Certificate.Votes))
	for e, err := range d.cluster.Operator.Read(ctx, client.Query{From: receipt.Position, Limit: 1, Fresh: true}) {
		if err != nil {
			return err
		}
		if string(e.Payload) == demoOrder {
			d.good("A fresh read by another client sees it there, from %s.", e.Origin)
			return nil
		}
	}
	return fmt.Errorf("a fresh read did not see the order at position %d", receipt.Position)
}

func (d *demo) replaceUnderLoad(ctx context.Context) error {
	config := bench.Defaults()
	cores := runtime.GOMAXPROCS(0)
	config.Duration = demoDuration
	config.Rate = float64(min(demoRatePerCore*cores, demoMaxRate))
	config.Clients = min(config.Clients, 1+cores/demoCoresPerClient)
	d.chapter("Replace two acceptors, the leader among them, under load")
	d.say("%d hospitals send %s orders, dispenses and cancellations a second, of about 1 KB each.",
		bench.Hospitals, bench.Count(uint64(config.Rate)))
	d.say("A wait runs from when an append is due until its receipt has been verified.\n")
	chart := d.newChart()
	config.OnSecond = chart.row
	load, err := d.cluster.Load(ctx, config)
	if err != nil {
		return err
	}
	load.SleepUntil(ctx, demoSwapAt)
	err = d.replace(ctx, func(format string, args ...any) { chart.note(load.Elapsed(), format, args...) })
	if err != nil {
		load.Stop()
	}
	d.result = load.Wait()
	chart.close()
	if err := errors.Join(err, d.result.Err()); err != nil {
		return err
	}
	r := d.result
	d.chapter("What the writers felt")
	d.good("All %s appends were acknowledged, and read back in place and in order.", bench.Count(r.Acked))
	d.good("Half waited under %.1f ms. In the worst second, 99%% waited under %.1f ms.", r.P50MS, r.WorstSecondP99MS)
	d.judgeWindow(r.WorstWindowRatio, r.LongestGapMS)
	d.good("Each of %s fresh reads held everything acknowledged before it.", bench.Count(r.FreshReads))
	return nil
}

// judgeWindow ticks the worst second only if it met the aim. A miss is no error, because the demo shares its machine.
func (n *narrator) judgeWindow(ratio, longestGapMS float64) {
	percent := math.Floor(1000*ratio) / 10 // so that a miss never prints as the floor
	if ratio >= demoWindowFloor {
		n.good("No second fell below %.1f%% of what was offered. The longest pause was %.0f ms.", percent, longestGapMS)
		return
	}
	n.missed("One second fell to %.1f%% of what was offered, and the aim is %.0f%%. The longest pause was %.0f ms.", percent, 100*demoWindowFloor, longestGapMS)
	n.say("  Here the nodes and the hospitals all share one machine. docs/reference/performance.md has the measurements.")
}

func (d *demo) replace(ctx context.Context, note func(format string, args ...any)) error {
	swaps, err := d.cluster.LeaderAndAnother(ctx)
	if err != nil {
		return err
	}
	leader, other := swaps[0], swaps[1]
	note("replace %s (the leader) and %s", leader.Old, other.Old)
	switched := false
	noteSwitch := func(p client.Progress) {
		if p.Switched > 0 && !switched {
			switched = true
			note("%s and %s took over in %.0f ms", leader.New, other.New, bench.Milliseconds(p.Switched))
		}
	}
	progress, err := d.cluster.Operator.Replace(ctx, swaps, noteSwitch)
	if err != nil {
		return err
	}
	noteSwitch(progress)
	note("%s and %s released, and switched off", leader.Old, other.Old)
	return errors.Join(d.cluster.CheckRunning(), d.cluster.Kill(leader.Old), d.cluster.Kill(other.Old), d.cluster.CheckSwapped(ctx, swaps))
}
