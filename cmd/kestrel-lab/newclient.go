package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/links"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	clientLink = "client"

	// Beyond the lineage itself, a link carries the packets' headers, lists of members, and what a killed client had not saved.
	spareShare, spareBytes = 0.1, 4 << 20
	// maxSecondRunBytes is room for the lists of members and one receipt.
	maxSecondRunBytes = 1 << 20
)

// A newClient is one run of the new-client command.
type newClient struct {
	age       age.Options
	program   string
	mbit      float64
	killAfter time.Duration
	writer    string

	cmd     *cobra.Command
	site    site
	profile string
}

type newClientResult struct {
	Killed       *clientRun `json:"killed,omitempty"`
	First        clientRun  `json:"first"`
	Second       clientRun  `json:"second"`
	LineageBytes uint64     `json:"lineage_bytes"` // that the client has saved
}

// A clientRun is one run of `kestrel append`.
type clientRun struct {
	MS               float64 `json:"ms"`
	BytesIn          uint64  `json:"bytes_in"`
	ProgressLines    int     `json:"progress_lines"`
	LongestSilenceMS float64 `json:"longest_silence_ms"`
}

func newClientCommand() *cobra.Command {
	n := &newClient{age: age.ElevenYears, site: site{linkMB: mostLinkMB}}
	cmd := &cobra.Command{
		Use:   "new-client",
		Short: "Run `kestrel append` twice over a thin link, as a new client of an old log with no anchor",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { n.cmd = cmd; return n.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.StringVar(&n.program, "kestrel", "kestrel", "the `PROGRAM` to run as the client")
	flags.Float64Var(&n.mbit, "mbit", 5, "the client's link, in Mbit/s each way")
	flags.DurationVar(&n.killAfter, "kill-after", 0, "first start a client, and kill it after this long")
	flags.StringVar(&n.writer, "writer", "", "give the client this writer's `ID`")
	flags.IntVar(&n.age.Charters, "charters", n.age.Charters, "how many charters, and released members")
	// Off, since it only chooses a scenario: turn it on to run that. It has no gain to measure. No journal entry names it.
	flags.BoolVar(&n.age.Anchored, "anchored", false, "anchor every hundredth charter")
	return cmd
}

func (n *newClient) run(ctx context.Context) (err error) {
	if _, err := exec.LookPath(n.program); err != nil {
		return cli.Usagef("--kestrel: %v", err)
	}
	if n.mbit <= 0 || n.killAfter < 0 {
		return cli.Usagef("--mbit and --kill-after must be above 0")
	}
	ran, err := n.site.runIsolated(n.cmd)
	if ran {
		return err
	}
	if !links.Isolated() {
		return errors.New("only the kernel can shape the link of a client, which is the shipped program")
	}
	defer func() { err = errors.Join(err, n.site.close()) }()
	old := func(c *dev.Cluster) error { return age.Cluster(c, n.age) }
	cluster, err := n.site.start(ctx, dev.Options{Acceptors: swapAcceptors, Created: old})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Remove()) }()
	if err := n.connect(cluster); err != nil {
		return err
	}
	var result newClientResult
	err = n.measure(ctx, &result)
	return conclude(n.cmd, &result, errors.Join(err, cluster.CheckRunning()))
}

// connect gives the client a profile and a link.
func (n *newClient) connect(cluster *scratch.Cluster) (err error) {
	n.profile, err = cluster.ProfileFor("new-hospital")
	if err != nil {
		return err
	}
	if err := n.site.network.Attach(clientLink, config.Defaults()); err != nil {
		return err
	}
	return n.site.network.SetSpeed(clientLink, n.mbit*1e6/8)
}

func (n *newClient) measure(ctx context.Context, result *newClientResult) error {
	var copied uint64
	if n.killAfter > 0 {
		result.Killed = new(clientRun)
		brief, cancel := context.WithTimeout(ctx, n.killAfter)
		defer cancel()
		err := n.append(brief, result.Killed)
		if brief.Err() == nil {
			return errors.Join(errors.New("the client ended before it was killed"), err)
		}
		copied = result.Killed.BytesIn
	}
	if err := n.append(ctx, &result.First); err != nil {
		return err
	}
	if err := n.append(ctx, &result.Second); err != nil {
		return err
	}
	var err error
	result.LineageBytes, err = n.savedBytes()
	copied += result.First.BytesIn
	switch {
	case err != nil:
		return err
	case float64(copied) > float64(result.LineageBytes)*(1+spareShare)+spareBytes:
		return fmt.Errorf("the client took in %d bytes to copy a lineage of %d", copied, result.LineageBytes)
	case result.Second.BytesIn > maxSecondRunBytes:
		return fmt.Errorf("the client's second run took in %d bytes", result.Second.BytesIn)
	case !n.age.Anchored && result.First.ProgressLines == 0:
		return errors.New("the client showed no progress")
	}
	return nil
}

// append runs the client, with its default timeout, and passes on what it says.
func (n *newClient) append(ctx context.Context, run *clientRun) error {
	before, err := n.site.network.Traffic()
	if err != nil {
		return err
	}
	args := []string{"append", "--profile", n.profile}
	if n.writer != "" {
		args = append(args, "--writer", n.writer)
	}
	child := exec.CommandContext(ctx, n.program, args...)
	child.Stdin = strings.NewReader("the first order\n")
	n.site.network.Prepare(clientLink, child)
	stderr, err := child.StderrPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	began := time.Now()
	heard, silences := began, []time.Duration{}
	for lines := bufio.NewScanner(stderr); lines.Scan(); heard = time.Now() {
		silences = append(silences, time.Since(heard))
		cli.Progress(n.cmd, "%s", lines.Text())
		if strings.HasPrefix(lines.Text(), "Verifying") {
			run.ProgressLines++
		}
	}
	ended := child.Wait()
	run.MS = bench.Milliseconds(time.Since(began))
	run.LongestSilenceMS = bench.Milliseconds(slices.Max(append(silences, time.Since(heard))))
	after, err := n.site.network.Traffic()
	run.BytesIn = after[clientLink].BytesIn - before[clientLink].BytesIn
	if ended != nil {
		return fmt.Errorf("kestrel append: %w", ended)
	}
	return err
}

// savedBytes returns the size of the lineage in the client's folder.
func (n *newClient) savedBytes() (uint64, error) {
	profile, err := client.LoadProfile(n.profile)
	if err != nil {
		return 0, err
	}
	bundle, err := os.Stat(filepath.Join(profile.LineageDir, charterstore.BundleFile))
	if err != nil {
		return 0, fmt.Errorf("the client saved no lineage: %w", err)
	}
	return uint64(bundle.Size()), nil
}
