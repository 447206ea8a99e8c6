package main

import (
	"log/slog"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	bridges "example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

type fhirFlags struct {
	listen, metrics string
	anySystem       bool
	bridgeSecurity
	bridge fhir.Bridge
}

func fhirCommand() *cobra.Command {
	var f fhirFlags
	cmd := &cobra.Command{
		Use:   "fhir",
		Short: "Serve the log as a FHIR R4 server, until interrupted",
		Long: `Create, update, read and search MedicationRequests and MedicationDispenses at /fhir, as the profile's hospital.
Each write is appended once, and answered only when it is proved to be in the log.
The bridge keeps nothing on disk, so several can stand in for each other.
docs/use/fhir.md has the requests and the answers.`,
		Example: "  kestrel bridge fhir --listen 127.0.0.1:8080 --system https://fhir.nhs.uk/Id/nhs-number",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return f.check() },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "serve at this `HOST:PORT`")
	flags.StringSliceVar(&f.bridge.Patients.Systems, "system", nil,
		"key resources by the patient's identifier whose system has one of these `URIS`, which the hospitals share")
	// Keeps the keys of a log that was written with no --system. Off, since two hospitals' record numbers can clash; turn it on only if every
	// client names patients by the shared identifier alone. See journal/bugs/hl7/bug-default-keys-mixed-patients.md.
	flags.BoolVar(&f.anySystem, "any-system", false, "key resources by any identifier or id of the patient, if every hospital's clients give only the shared one")
	flags.BoolVar(&f.bridge.Patients.ByID, "patient-ids", false, "with --system, take the ID in Patient/ID for that identifier too")
	flags.Uint64Var(&f.bridge.ResendWindow, "resend-window", hl7.DefaultResendWindow,
		"create a resource only if a resend would be recognised among this many of the log's last `ENTRIES`")
	flags.StringVar(&f.bridge.BaseURL, "base-url", "", "the `URL` at which clients reach /fhir through a proxy (default: from each request)")
	flags.StringVar(&f.metrics, "metrics", "", "serve Prometheus metrics at this `HOST:PORT`")
	f.addFlags(cmd)
	return withBridgeClient(cmd, func(c *client.Client, _ []string) error { return f.run(cmd, c) })
}

func (f *fhirFlags) check() error {
	base, err := url.Parse(f.bridge.BaseURL)
	switch {
	case f.listen == "":
		return cli.Usagef("give --listen")
	case f.bridge.ResendWindow == 0:
		return cli.Usagef("--resend-window must not be 0")
	case slices.ContainsFunc(f.bridge.Patients.Systems, func(system string) bool { return !strings.Contains(system, ":") }):
		return cli.Usagef("--system takes URIs, such as urn:oid:2.16.840.1.113883.2.1.4.1")
	case (len(f.bridge.Patients.Systems) > 0) == f.anySystem:
		return cli.Usagef("give either --system, to say which of a patient's identifiers the hospitals share, or --any-system, " +
			"if clients give no other: hospitals' own record numbers would mix patients")
	case f.bridge.BaseURL == "":
	case err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" || base.RawQuery != "" || base.User != nil:
		return cli.Usagef("--base-url must be like https://orders.example/fhir")
	}
	return nil
}

func (f *fhirFlags) run(cmd *cobra.Command, c *client.Client) error {
	secure, err := f.secure(&f.listen, &f.metrics)
	if err != nil {
		return err
	}
	metrics := prometheus.NewRegistry()
	b := f.bridge
	b.Client = c
	b.Metrics = metrics
	b.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	b.Timeout, _ = cmd.Flags().GetDuration("timeout")
	b.BaseURL = strings.TrimSuffix(b.BaseURL, "/")
	b.LoopbackOnly = secure == nil && !f.insecure
	group, ctx := errgroup.WithContext(cmd.Context())
	if f.metrics != "" {
		listener, err := bridgeListener(ctx, f.metrics, secure)
		if err != nil {
			return err
		}
		_ = cli.Print(cmd, map[string]string{"metrics": listener.Addr().String()}, "Serving /metrics at %s.", listener.Addr())
		group.Go(func() error { return bridges.ServeMetrics(ctx, listener, metrics) })
	}
	listener, err := f.listenForCallers(ctx, f.listen, secure, b.Logger)
	if err != nil {
		return err
	}
	address := listener.Addr().String()
	base := fhir.BaseURL(address, secure != nil)
	_ = cli.Print(cmd, map[string]string{"listen": address, "url": base}, "Serving FHIR R4 at %s, as %s.", base, c.Hospital())
	group.Go(func() error { return b.Serve(ctx, listener) })
	return group.Wait()
}
