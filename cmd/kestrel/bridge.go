package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

type bridgeFlags struct {
	bridgeSecurity
	listen, deliver, metrics string
	order                    string
	nodeless, anyAuthority   bool
	in                       hl7.Inbound
	out                      hl7.Outbound
	consumer                 consumer.Config
	era                      uint64
}

func mllpCommand() *cobra.Command {
	var f bridgeFlags
	cmd := &cobra.Command{
		Use:   "mllp",
		Short: "Take HL7v2 messages into the log, or deliver them from it, until interrupted",
		Long: `With --listen, take RDE, RDS, RGV, RAS, ORM and OMP messages, alone or in batches, as the profile's hospital.
Each is appended once, and acknowledged only when it is proved to be in the log.
With --deliver, send the log's messages to an MLLP listener, in order. A message that the listener does not
take is tried again while its patient's later ones wait. With --consumer the place is kept in the log, and
several bridges can stand in for each other. With --cursor alone it is kept in a file, and the profile need only read.
docs/use/hl7.md has the fields and the acknowledgements.`,
		Example: "  kestrel bridge mllp --listen 127.0.0.1:2575 --authority NHS\n  kestrel bridge mllp --deliver 127.0.0.1:2576 --consumer pharmacy --type RDE",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "take messages at this `HOST:PORT`")
	flags.StringVar(&f.in.Authority, "authority", "",
		"key messages by the PID-3 identifier from this assigning authority `NAME` or OID, which the hospitals share")
	// Keeps the keys of a log that was written with no --authority. Off, since two hospitals' record numbers can clash; turn it on only if every
	// sender puts the shared identifier first. See journal/bugs/hl7/bug-default-keys-mixed-patients.md.
	flags.BoolVar(&f.anyAuthority, "any-authority", false, "key messages by the first identifier in PID-3, if every hospital's senders put the shared one there")
	flags.StringVar(&f.in.IdentifierType, "identifier-type", "", "take only a PID-3 identifier with this type `CODE`, such as NI, for the key (default: any type)")
	flags.Uint64Var(&f.in.ResendWindow, "resend-window", hl7.DefaultResendWindow, "answer AR unless a resend can be sought in at least this many of the log's `ENTRIES`")
	flags.BoolVar(&f.in.RequireFinalCR, "require-final-cr", true,
		"refuse a message whose last segment has no carriage return, since it may be cut short; give =false for a sender that cannot add one")
	// Serves a sender that strips the last carriage return, and still refuses half a message. Off, since the bridge cannot know a sender's last segment;
	// give it in place of --require-final-cr=false wherever there is such a segment. See journal/bugs/hl7/bug-stall-stored-half-an-order.md.
	flags.StringSliceVar(&f.in.EndsWith, "ends-with", nil,
		"take a message with no last carriage return only if it ends in one of these `SEGMENTS`, which the sender puts nowhere but last")
	// Lets training messages through. Off, since they would be stored as real orders; turn it on only for a test log. No gain was measured.
	// journal/design/hl7-delivery.md says why they are refused.
	flags.BoolVar(&f.in.AllowTraining, "allow-training", false, "take and deliver training and test messages too (MSH-11 T or D)")
	flags.StringVar(&f.deliver, "deliver", "", "deliver messages to the listener at this `HOST:PORT`")
	flags.StringVar(&f.consumer.Name, "consumer", "", "deliver as an instance of the consumer with this `NAME`, which keeps its place in the log")
	flags.Uint64Var(&f.era, "era", 0, "let the consumer go on in the restored log with this `NUMBER`")
	flags.StringVar(&f.out.CursorFile, "cursor", "", "the `FILE` that records how far the listener has acknowledged; a new consumer takes over from it")
	flags.Uint64Var((*uint64)(&f.out.From), "from", 0, "with no consumer or cursor file yet, deliver from this `POSITION`")
	addStartFlags(cmd, &f.consumer)
	addFilterFlags(cmd, &f.consumer.Filter)
	addNodelessFlag(cmd, &f.nodeless)
	flags.StringSliceVar(&f.out.Addressees, "addressee", nil, "deliver only the messages to the facilities (MSH-6) with these `NAMES` or OIDs")
	flags.StringSliceVar(&f.out.Types, "type", nil, "deliver only messages of these `TYPES`, such as RDE,RDS^O13")
	// Suits a listener that refuses MDM messages. Off, since the listener would miss orders and cancellations; turn it on only if its pharmacy
	// reads FHIR resources by other means. See journal/bugs/hl7/bug-feed-passed-over-fhir.md.
	flags.BoolVar(&f.out.NeverScoped, "never-scoped", false, "for the upgrade of a --consumer from release 7: it never had a scoped key, so its marks may go on covering earlier entries")
	flags.BoolVar(&f.out.WithoutFHIR, "without-fhir", false, "pass over FHIR orders and cancellations, which are otherwise delivered as MDM^T02 documents")
	// Gives the listener each message's position, mark and first control id. Off, since a delivered message is promised to have no segment
	// that its sender did not write; turn it on if the listener needs those. See journal/design/hl7-safe-defaults.md.
	flags.BoolVar(&f.out.Annotate, "annotate", false, "end each delivered message with a ZKR segment: its position, mark, hospital and first control id")
	// "log" lets no message pass another. It is not the default, since any writer can then stop the feed with one message that the
	// listener refuses; choose it if the listener depends on the order between patients. See journal/design/hl7-safe-defaults.md.
	flags.StringVar(&f.order, "order", "patient",
		"the `ORDER` to keep: patient, in which only its patient's messages wait behind a refused one, or log, in which all do")
	// Suits a listener that takes one message on a connection. Off, since each message then costs a connection; turn it on for such a listener. No gain was
	// measured. No journal entry names it.
	flags.BoolVar(&f.out.Reconnect, "reconnect", false, "deliver each message on a new connection")
	flags.IntVar(&f.out.Connections, "connections", 1, "deliver on this many connections at once; not with --order log")
	flags.DurationVar(&f.out.RetryEvery, "retry-every", hl7.DefaultRetryEvery, "how often to try the messages that the listener has not taken")
	flags.StringVar(&f.metrics, "metrics", "", "serve Prometheus metrics at this `HOST:PORT`")
	f.addFlags(cmd)
	return withBridgeClient(cmd, func(c *client.Client, _ []string) error { return f.run(cmd, c) })
}

func (f *bridgeFlags) check() error {
	filter := &f.consumer.Filter
	hasComma := func(name string) bool { return strings.Contains(name, ",") }
	switch {
	case f.listen == "" && f.deliver == "":
		return cli.Usagef("give --listen, --deliver or both")
	case (f.deliver == "") != (f.out.CursorFile+f.consumer.Name == ""):
		return cli.Usagef("--deliver goes together with --consumer or --cursor")
	case f.consumer.Name == "" && (len(filter.Origins) > 1 || len(filter.Keys) > 1 || len(filter.Skip) > 0 || f.era > 0):
		return cli.Usagef("--skip, --era, and a second --hospital or --key need --consumer")
	case f.consumer.Name == "" && (f.consumer.New || f.consumer.FromEra > 0):
		return cli.Usagef("--new and --from-era need --consumer")
	case slices.ContainsFunc(f.in.EndsWith, func(name string) bool { return !hl7.ValidSegmentName(name) }):
		return cli.Usagef("--ends-with takes names of segments in capitals, such as ZEN")
	case f.in.ResendWindow == 0:
		return cli.Usagef("--resend-window must not be 0")
	case f.out.Connections < 1 || f.out.Connections > hl7.MaxDeliveryConnections:
		return cli.Usagef("--connections must be from 1 to %d", hl7.MaxDeliveryConnections)
	case f.order != "log" && f.order != "patient":
		return cli.Usagef("--order must be log or patient")
	case f.order == "log" && f.out.Connections > 1:
		return cli.Usagef("only one connection can keep the log's order: leave out --connections, or give --order patient")
	case slices.ContainsFunc(filter.Origins, hasComma):
		return cli.Usagef("--hospital takes one name: give the flag for each hospital, with --consumer")
	case f.out.RetryEvery <= 0:
		return cli.Usagef("--retry-every must be more than 0")
	case slices.ContainsFunc(f.out.Types, func(text string) bool { return !hl7.ValidType(text) }):
		return cli.Usagef("--type takes message types in capitals, such as RDE,RDS^O13: any other would match nothing")
	case f.listen != "" && (f.in.Authority != "") == f.anyAuthority:
		return cli.Usagef("--listen needs either --authority, to say which of a patient's identifiers the hospitals share, or --any-authority, " +
			"if that is always the first in PID-3: hospitals' own record numbers would mix patients")
	case f.consumer.Name != "":
		return f.consumer.Check()
	}
	return nil
}

func (f *bridgeFlags) run(cmd *cobra.Command, c *client.Client) error {
	if err := f.check(); err != nil {
		return err
	}
	secure, err := f.secure(&f.listen, &f.deliver, &f.metrics)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	group, ctx := errgroup.WithContext(cmd.Context())
	metrics := hl7.NewMetrics()
	if f.metrics != "" {
		listener, err := bridgeListener(ctx, f.metrics, secure)
		if err != nil {
			return err
		}
		_ = cli.Print(cmd, map[string]string{"metrics": listener.Addr().String()}, "Serving /metrics at %s.", listener.Addr())
		group.Go(func() error { return metrics.Serve(ctx, listener) })
	}
	if f.listen != "" {
		listener, err := f.listenForCallers(ctx, f.listen, secure, logger)
		if err != nil {
			return err
		}
		f.in.Client = c
		f.in.Logger = logger
		f.in.Metrics = metrics
		f.in.Timeout, _ = cmd.Flags().GetDuration("timeout")
		_ = cli.Print(cmd, map[string]string{"listen": listener.Addr().String()}, "Taking HL7 messages at %s, as %s.", listener.Addr(), c.Hospital())
		group.Go(func() error { return f.in.Serve(ctx, listener) })
	}
	if f.deliver != "" {
		f.out.Client = c
		f.out.Logger = logger
		f.out.Metrics = metrics
		f.out.OnLag = showLag(cmd)
		f.out.AllowTraining = f.in.AllowTraining
		f.out.Authority, f.out.IdentifierType = f.in.Authority, f.in.IdentifierType
		f.out.ByPatient = f.order == "patient"
		f.out.Shared = cmd.Flags().Changed("order") && f.out.ByPatient || f.out.Connections > 1
		f.out.Dial = func(ctx context.Context) (net.Conn, error) {
			if secure == nil {
				return dial.Service(ctx, f.deliver)
			}
			current, _ := secure.GetConfigForClient(nil) // which never fails
			return dial.TLS(ctx, dial.Service, f.deliver, current, api.HandshakeTimeout)
		}
		f.out.Except = hospitalLeftOut(cmd, c)
		f.consumer.Filter.Except = f.out.Except
		group.Go(func() error { return f.runDelivery(ctx, c) })
	}
	return group.Wait()
}

func (f *bridgeFlags) runDelivery(ctx context.Context, c *client.Client) error {
	filter := &f.consumer.Filter
	if len(filter.Origins) == 1 {
		f.out.Origin = filter.Origins[0]
	}
	if len(filter.Keys) == 1 {
		f.out.Key = filter.Keys[0]
	}
	if !f.nodeless {
		f.out.CheckOrigin = func(ctx context.Context) error { return checkHospitals(ctx, c, filter.Origins) }
	}
	if f.consumer.Name == "" {
		return f.out.Run(ctx)
	}
	f.consumer.From = f.out.From
	f.consumer.OnCreate = f.out.CheckOrigin
	// HL7 cannot tell a listener of a restore, and an order that is lost and sent again would reach it as a second order.
	f.consumer.OnEra = func(era uint64, from ledger.Position) error {
		if era == f.era {
			return nil
		}
		return fmt.Errorf("the log has been restored, and messages that were delivered from position %d on may be lost: settle those, and then give --era %d", from, era)
	}
	return f.out.Consume(ctx, f.consumer)
}

// showLag prints each lag that differs from the last.
func showLag(cmd *cobra.Command) func(hl7.Lag) {
	var last *hl7.Lag
	return func(lag hl7.Lag) {
		if last == nil || lag != *last {
			_ = cli.Print(cmd, lag, "At position %d, %d entries behind: %d delivered, %d waiting, %d given up, %d not HL7, %d for training.",
				lag.Next, lag.Entries, lag.Delivered, lag.Waiting, lag.GivenUp, lag.NotHL7, lag.Training)
		}
		last = &lag
	}
}
