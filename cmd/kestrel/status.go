package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	waiting "example.com/kestrel/internal/await"
	"example.com/kestrel/internal/tools/cli"
)

// These keep the status to one screen. --json has everything.
const (
	maxStatusRows = 24
	maxNamed      = 8
)

// statusPoll is the pause between the tries of --wait. Each try commits a block.
const statusPoll = 250 * time.Millisecond

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the cluster is healthy, and who its members are",
		Long: `Say whether the cluster is healthy, what to do if not, and who its members are.
It exits with 1 if the cluster is not healthy, with 75 if no quorum answers, and with 3 after a fork.
Routine work exits with 0. So does any answer of a quorum with --json, whose "healthy" gives the verdict.
With --wait it asks the replicas too, and exits with 0 only when the cluster is healthy, and with 75 at --timeout.
After a recovery, an operator's first status also repeats that operator's revocations.`,
		Args: cobra.NoArgs,
	}
	wait := cmd.Flags().Bool("wait", false, "return once the cluster is healthy, or at --timeout")
	volumes := cmd.Flags().Bool("volumes", false, "also ask every node whether its volumes are encrypted")
	cmd.MarkFlagsMutuallyExclusive("wait", "volumes")
	var last *admin.Status
	withClient(cmd, func(c *client.Client, _ []string) error {
		ask := c.Status
		if *wait {
			ask = c.ThoroughStatus
		} else if *volumes {
			ask = c.StatusWithVolumes
		}
		for repeated := false; ; {
			status, err := ask(cmd.Context())
			if err != nil {
				return err
			}
			if status.Fresh && !repeated {
				repeated = true
				repeatRevocations(cmd, c)
			}
			if !*wait {
				return reportStatus(cmd, status)
			}
			settled := status.Fork || status.Fresh && status.Healthy
			if settled || last == nil || cmd.Context().Err() == nil { // a status that was cut short blames members wrongly
				last = status
			}
			if settled || !waiting.Sleep(cmd.Context(), statusPoll) {
				return nil
			}
		}
	})
	connect := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*wait {
			return connect(cmd, args)
		}
		if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout > 0 {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			cmd.SetContext(ctx)
		}
		err := connect(cmd, args)
		for client.Retryable(err) && waiting.Sleep(cmd.Context(), statusPoll) {
			err = connect(cmd, args)
		}
		return reportWait(cmd, last, err)
	}
	return cmd
}

// reportWait ends `status --wait`. It prints the last status, if there was one. err is what ended the last connection.
func reportWait(cmd *cobra.Command, last *admin.Status, err error) error {
	if last != nil {
		err = errors.Join(err, printStatus(cmd, last))
	}
	switch {
	case errors.Is(err, client.ErrForked):
		return err
	case last != nil && last.Fork:
		return withExitCode(client.ErrForked)
	case cmd.Context().Err() == nil: // it is healthy, or waiting cannot help
		return err
	case last == nil:
		return cli.Exit(cli.ExitLater, fmt.Errorf("no node gave its status before the wait ended: %w", err))
	case !last.Fresh || !last.Healthy:
		return cli.Exit(cli.ExitLater, errors.New("the cluster was not healthy when the wait ended"))
	}
	return err
}

func reportStatus(cmd *cobra.Command, status *admin.Status) error {
	switch err := printStatus(cmd, status); {
	case err != nil:
		return err
	case status.Fork:
		return client.ErrForked
	case !status.Fresh:
		return fmt.Errorf("%w: no quorum answered in time", client.ErrUnavailable)
	case !status.Healthy && !status.Working && !cli.JSON(cmd):
		return errors.New("the log is taking appends, but is not healthy")
	}
	return nil
}

func printStatus(cmd *cobra.Command, status *admin.Status) error {
	members := describeMembers(status)
	if asked, _ := cmd.Flags().GetBool("volumes"); asked {
		members += describeVolumes(status)
	}
	return cli.Print(cmd, status, "%s\n%s", describeHealth(status), members)
}

func describeHealth(s *admin.Status) string {
	text := "NOT HEALTHY."
	if s.Healthy {
		text = "Healthy."
	} else if s.Working {
		text = "Busy with routine work."
	}
	switch {
	case s.Fork:
		text += " THE LOG HAS FORKED."
	case !s.Fresh && len(s.AwaitsVouch) > 0:
		text += " No quorum answered. The log waits for the nodes that are away, or for a vouch."
	case !s.Fresh:
		text += " No quorum answered in time, so appends may be waiting."
	case s.Tolerates == 0:
		text += " One more failure may stop the log."
	case s.Tolerates == 1:
		text += " It can take 1 more failure."
	case s.Tolerates > 1:
		text += fmt.Sprintf(" It can take %d more failures.", s.Tolerates)
	}
	text += describeRoom(s)
	if a := s.Archive; a != nil && a.OnlyCopyBelow != nil && *a.OnlyCopyBelow > 0 {
		text += fmt.Sprintf(" Only the archive can be counted on for positions 0 to %d.", *a.OnlyCopyBelow-1)
	}
	text += "\n"
	for _, problem := range s.Problems {
		text += "  - " + problem + "\n"
	}
	for i, advice := range s.Advice {
		if i == 0 {
			text += "What to do:\n"
		}
		text += "  - " + advice + "\n"
	}
	for _, note := range s.Notes {
		text += "Note: " + note + ".\n"
	}
	text += describeRelayed(s, "replicas are following", func(m admin.Member) bool { return m.Replica })
	text += describeRelayed(s, "gateways are up", func(m admin.Member) bool { return m.GatewayOnly && !m.Light })
	text += describeRelayed(s, "light nodes are up", func(m admin.Member) bool { return m.Light })
	return text + describeDrains(s) + describeSites(s) + describeProtocol(s) + describeScope(s) + describeOutlinesAsk(s.OutlinesAskedBy) +
		describeLimits(s.Limits) + describeRemovals(s.Removals) + describeArchive(s.Archive) + describeProfile(s.ProfileCharter) + fmt.Sprintf("Leader %s, round %s, next position %d (according to %s).\n",
		cmp.Or(s.Leader, "unknown"), s.Round, s.NextPosition, s.Node)
}

func describeProfile(c *admin.ProfileCharter) string {
	if c == nil || c.Began.IsZero() {
		return "This profile begins with the founders' groups.\n"
	}
	age := uint64(max(time.Since(c.Began), 0).Seconds())
	return fmt.Sprintf("This profile begins with the groups of round %s, from %s ago.\n", c.Round, roughly(age))
}

func describeArchive(a *admin.ArchiveStatus) string {
	if a == nil {
		return ""
	}
	text := "No entry is waiting for the archive.\n"
	if a.LagSeconds > 0 {
		text = fmt.Sprintf("The archive is %.1f s behind.\n", a.LagSeconds)
	}
	if a.OnlyCopyBelow != nil && *a.OnlyCopyBelow == 0 {
		text += "The acceptors hold every entry too.\n"
	}
	text += describeStores(a)
	for _, caveat := range a.Caveats {
		text += "  - note: " + caveat + "\n"
	}
	return text
}

// describeRelayed counts the serving members of one kind that have been heard of, and names the others.
func describeRelayed(s *admin.Status, doing string, ofKind func(admin.Member) bool) string {
	var silent []string
	members := 0
	for _, m := range s.Members {
		if !ofKind(m) || m.Standing != "serving" {
			continue
		}
		members++
		if slices.Contains(s.SilentReplicas, m.Name) {
			silent = append(silent, m.Name)
		}
	}
	if members == 0 || !s.Fresh {
		return ""
	}
	text := fmt.Sprintf("%d of %d %s", members-len(silent), members, doing)
	if len(silent) > 0 {
		text += "; not " + someOf(silent)
	}
	return text + ".\n"
}

func describeMembers(s *admin.Status) string {
	members := slices.DeleteFunc(slices.Clone(s.Members), func(m admin.Member) bool { return m.Standing == "released" })
	released := len(s.Members) - len(members)
	minor := func(m admin.Member) int { // those that vote come first
		if slices.Contains(s.Acceptors, m.Name) || slices.Contains(s.Matchmakers, m.Name) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b admin.Member) int { return minor(a) - minor(b) })

	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tHOSPITAL\tADDRESS\tROLES\tBLOCKS BEHIND\tHEARD\tPROTOCOL\tVERSION")
	for _, m := range members[:min(len(members), maxStatusRows)] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n",
			m.Name, m.Hospital, m.Address, describeRoles(s, m), describeLag(s, m), describeHeard(s, m), m.Protocol, cmp.Or(m.Version, "-"))
	}
	_ = table.Flush() // a strings.Builder cannot fail
	var hidden []string
	if len(members) > maxStatusRows {
		hidden = append(hidden, fmt.Sprint(len(members)-maxStatusRows, " serving"))
	}
	if released > 0 {
		hidden = append(hidden, fmt.Sprint(released, " released"))
	}
	if len(hidden) > 0 {
		fmt.Fprintf(&text, "Not shown: %s. --json lists every member.\n", strings.Join(hidden, " and "))
	}
	return strings.TrimSuffix(text.String(), "\n")
}

func describeRoles(s *admin.Status, m admin.Member) string {
	var roles []string
	add := func(role string, has bool) {
		if has {
			roles = append(roles, role)
		}
	}
	add("leader", m.Name == s.Leader)
	add("acceptor", slices.Contains(s.Acceptors, m.Name))
	add("matchmaker", slices.Contains(s.Matchmakers, m.Name))
	add("BARRED", m.Barred)
	add("drained", !m.DrainedUntil.IsZero())
	add("replica", m.Replica && !m.Scoped)
	add("scoped", m.Scoped)
	add("light", m.Light)
	add("gateway only", m.GatewayOnly && !m.Light)
	add("spare", slices.Contains(s.Spares, m.Name))
	add(strings.TrimSuffix(m.Standing+" for "+m.Successor, " for "), m.Standing != "serving")
	add("joining", len(roles) == 0 && (m.Acceptor || m.Matchmaker))
	return strings.Join(roles, ", ")
}

// describeHeard says how old a member's line is, and whose word it is if not the member's own.
func describeHeard(s *admin.Status, m admin.Member) string {
	switch {
	case m.Heard != nil && m.Heard.By == "":
		return fmt.Sprintf("%.1f s ago", m.Heard.AgeSeconds)
	case m.Heard != nil:
		return fmt.Sprintf("%.1f s ago, by %s", m.Heard.AgeSeconds, m.Heard.By)
	case (m.Replica || m.GatewayOnly) && s.Fresh && !slices.Contains(s.SilentReplicas, m.Name):
		return "lately, by relay"
	}
	return "-"
}

// describeLag calls no member down that has answered this client.
func describeLag(s *admin.Status, m admin.Member) string {
	lag := describeLeadersWord(s, m)
	if lag == "DOWN" && m.Heard != nil && m.Heard.By == "" {
		return "UP, BUT NOT HEARD"
	}
	return lag
}

func describeLeadersWord(s *admin.Status, m admin.Member) string {
	switch {
	case m.GatewayOnly && slices.Contains(s.SilentReplicas, m.Name):
		return "DOWN"
	case m.GatewayOnly && m.Standing == "serving" && s.Fresh:
		return "up"
	case slices.Contains(s.SilentReplicas, m.Name):
		return "NOT FOLLOWING"
	case m.Heartbeat == nil && m.Replica && s.Fresh:
		return "following"
	case m.Heartbeat == nil && s.Fork: // a halted node hears no heartbeat, and sends none
		return "-"
	case m.Heartbeat == nil && (m.Acceptor || m.Matchmaker) && (s.Leader == s.Node || s.Leader == ""): // that node would have heard it
		return "DOWN"
	case m.Heartbeat == nil:
		return "-"
	case !m.Heartbeat.Alive && m.Barred:
		return "cut off"
	case !m.Heartbeat.Alive:
		return "DOWN"
	case slices.Contains(s.Spares, m.Name):
		return "idle"
	case m.Heartbeat.Stuck:
		return fmt.Sprint(m.Heartbeat.Lag, " (STUCK)")
	case !m.Heartbeat.Current:
		return fmt.Sprint(m.Heartbeat.Lag, " (restarted, and cannot vote yet)")
	}
	return fmt.Sprint(m.Heartbeat.Lag)
}
