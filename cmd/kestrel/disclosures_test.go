package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
)

// runWith is run with another profile.
func (c cluster) runWith(profile, stdin, line string) outcome {
	return kestrel(c.t, stdin, append(strings.Fields(line), "--profile", profile, "--timeout", "1m")...)
}

// awaitDisclosure asks until the report on a key has a line, since a busy node may miss its turn to hand over records.
func (c cluster) awaitDisclosure(key, what string, is func(admin.Disclosure) bool) (found admin.Disclosure, all []admin.Disclosure) {
	c.t.Helper()
	for ctx := deadline(c.t); ctx.Err() == nil; {
		all = nil
		for line := range strings.Lines(c.run("", "access --json --key "+key).exits(cli.ExitDone).stdout) {
			all = append(all, admin.Disclosure{})
			check(c.t, json.Unmarshal([]byte(line), &all[len(all)-1]))
		}
		if i := slices.IndexFunc(all, is); i >= 0 {
			return all[i], all
		}
	}
	c.t.Fatalf("the report lacks %s: %+v", what, all)
	return found, nil
}

func (c cluster) callN1(profile string) api.LogClient { return c.callNode(profile, "n1") }

func (c cluster) callNode(profile, name string) api.LogClient {
	dir := filepath.Dir(profile)
	credentials, err := enrol.Load(enrol.Files{
		Root: filepath.Join(dir, "root.pem"), Certificate: filepath.Join(dir, "certificate.pem"), Key: filepath.Join(dir, "key.pem"),
	})
	check(c.t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}}
	c.t.Cleanup(web.CloseIdleConnections)
	n, err := c.Node(name)
	check(c.t, err)
	return api.NewLogClient(web, n.ClientURL)
}

func (c cluster) fetchFirstReceipt() {
	n1 := c.callN1(c.ProfilePath())
	var err error
	for ctx := deadline(c.t); ctx.Err() == nil; time.Sleep(api.RepeatEvery) {
		if _, err = n1.Receipt(ctx, &api.ReceiptRequest{}); err == nil {
			return
		}
	}
	c.t.Fatal(err)
}

func TestAccessSaysWhoWasGivenAPatientEvenAfterANodeIsErased(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 1, Scoped: 2, DieWithParent: true})
	treating, other := c.Scoped()[0], c.Scoped()[1]
	c.runWith(treating.Profile, "5 mg\n", "append --key ann").exits(cli.ExitDone)
	c.runWith(other.Profile, "10 mg\n", "append --key bob").exits(cli.ExitDone)
	c.runWith(other.Profile, "", "read --fresh --raw").exits(cli.ExitDone).prints("10 mg\n")
	c.runWith(treating.Profile, "", "read --fresh --raw").exits(cli.ExitDone).prints("5 mg\n")
	c.fetchFirstReceipt()
	for kind, hospital := range map[admin.DisclosureKind]string{
		admin.DisclosedByRead: treating.Hospital, admin.PatientGained: treating.Hospital,
		admin.DisclosedByReceipt: "hospital-01", admin.HoldsEverything: "hospital-02",
	} {
		_, all := c.awaitDisclosure("ann", string(kind), func(d admin.Disclosure) bool { return d.Kind == kind && d.Hospital == hospital })
		if slices.ContainsFunc(all, func(d admin.Disclosure) bool { return d.Hospital == other.Hospital && d.Kind != admin.RecordsMissing }) {
			t.Fatalf("%s was given nothing of ann: %+v", other.Hospital, all)
		}
	}

	operator, err := c.OperatorFor(other.Hospital)
	check(t, err)
	for _, profile := range []string{other.Profile, operator} {
		c.runWith(profile, "", "access --key bob").exits(cli.ExitDone)
		c.runWith(profile, "", "access --key ann").exits(cli.ExitFailed, "not among your hospital's patients").prints("")
		c.runWith(profile, "", "access --key nobody").exits(cli.ExitFailed, "not among your hospital's patients").prints("")
	}
	c.run("", "access").exits(cli.ExitUsage, "--key")

	c.runWith(other.Profile, "", "lookup ann --user dr-a --purpose emergency").exits(cli.ExitDone)
	isLookup := func(d admin.Disclosure) bool {
		return d.Hospital == other.Hospital && d.User == "dr-a" && d.Purpose == "emergency" && d.OutOfScope
	}
	given, _ := c.awaitDisclosure("ann", "the lookup", func(d admin.Disclosure) bool { return isLookup(d) && d.Node != other.Node })
	giver, err := c.Node(given.Node)
	check(t, err)
	check(t, c.Kill(giver.Name, other.Node))
	check(t, os.RemoveAll(giver.DataDir))
	c.run("", "member replace "+giver.Name+"=n4").exits(cli.ExitDone)
	c.awaitDisclosure("ann", "the erased node's lookup", func(d admin.Disclosure) bool { return isLookup(d) && d.Node == giver.Name })
	for _, name := range []string{giver.Name, other.Node} {
		c.awaitDisclosure("ann", "a gap of "+name, func(d admin.Disclosure) bool { return d.Kind == admin.RecordsMissing && d.Node == name })
	}
}

func TestAccessOwnsUpToRecordsThatARecoveryMayHaveLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("5 mg\n", "append --key ann").exits(cli.ExitDone)
	restore := c.backup()
	c.run("", "lookup ann --user dr-a --purpose care").exits(cli.ExitDone)
	restore()
	if report := c.run("", "access --key ann").exits(cli.ExitDone).stdout; !strings.Contains(report, "before the log's last recovery") {
		t.Errorf("every disk has lost the lookup, and the report is:\n%s", report)
	}
}

func TestALookupOutOfScopeIsNotAnsweredUntilAnotherNodeHasItsRecord(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	scoped := c.Scoped()[0].Profile
	c.run("5 mg\n", "append --key ann").exits(cli.ExitDone)
	c.runWith(scoped, "", "lookup ann --fresh --node n1 --user dr-a --purpose care").exits(cli.ExitDone)
	check(t, c.Kill("n2", "n3"))
	n1 := c.callN1(scoped)
	for ctx := deadline(t); ; check(t, ctx.Err()) {
		res, err := n1.Lookup(ctx, &api.LookupRequest{Key: "ann", AsOf: "1", User: "dr-b", Purpose: "care"})
		if err == nil {
			t.Fatalf("n1 alone gave %v", res)
		} else if strings.Contains(err.Error(), "could not be recorded") {
			break
		}
	}
}

func TestEachFHIRUserOfAnotherHospitalsPatientIsRecorded(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	full, scoped := c.fhirBridge(c.ProfilePath()).address+"/MedicationRequest", c.fhirBridge(c.Scoped()[0].Profile).address+"/MedicationRequest"
	call := func(user, method, url, body string, status int, holds string) {
		t.Helper()
		a := fhirAnswer{status: http.StatusServiceUnavailable}
		for ctx := deadline(t); a.status == http.StatusServiceUnavailable; {
			a = callFHIR(ctx, &http.Client{Transport: fhirUser(user)}, method, url, body, "")
		}
		if a.status != status || !strings.Contains(a.body, holds) {
			t.Fatalf("%q got %+v, want %d and %s", user, a, status, holds)
		}
	}
	search := scoped + "?patient.identifier=urn:nhs|SECRET-ann"
	call("", http.MethodPost, full, fhirOrder("ann", "1", ""), http.StatusCreated, "")
	call("dr-a", http.MethodGet, search, "", http.StatusOK, `"total":1`)
	call("dr-b", http.MethodGet, search, "", http.StatusOK, `"total":1`)
	call("", http.MethodGet, search, "", http.StatusForbidden, "Kestrel-User")
	call("", http.MethodPost, scoped, fhirOrder("ann", "2", ""), http.StatusCreated, "")
	call("dr-c", http.MethodGet, search, "", http.StatusOK, `"total":2`)
	call("dr-d", http.MethodGet, search, "", http.StatusOK, `"total":2`) // the cached chart now ends in scope
	call("", http.MethodGet, search, "", http.StatusForbidden, "Kestrel-User")
	var first struct{ Key string }
	c.run("", "read --limit 1 --json").decode(&first)
	for _, user := range []string{"dr-a", "dr-b", "dr-c", "dr-d"} {
		c.awaitDisclosure(first.Key, user, func(d admin.Disclosure) bool { return d.User == user && d.Purpose == "FHIR search" && d.OutOfScope })
	}
}

// A fhirUser puts its name on each request.
type fhirUser string

func (u fhirUser) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Kestrel-User", string(u))
	return (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
}

func TestARecordedPurposeCannotPassForAnotherLine(t *testing.T) {
	text := strings.Map(visible, describeDisclosure(admin.Disclosure{Kind: admin.DisclosedByLookup, System: "a\x1b[2J", Purpose: "care\nMISSING"}))
	if strings.ContainsAny(text, "\n\x1b") {
		t.Errorf("printed %q", text)
	}
}

func TestTwoHospitalsSetThePeriodOfAScope(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	for _, days := range []string{"0", "36501", "90d"} {
		c.run("", "scope "+days).exits(cli.ExitUsage, "from 1 to 36500")
	}
	awaitStatus := func(days, asked uint64) {
		t.Helper()
		var status client.Status
		for ctx := deadline(t); status.ScopeDays != days || status.ScopeAskedDays != asked; check(t, ctx.Err()) {
			c.run("", "status --json").decodeStatus(&status)
		}
	}
	c.run("", "scope 90 --json").exits(cli.ExitDone).prints(`{"scope_days":90,"seconded":false}` + "\n")
	awaitStatus(365, 90)
	second, err := c.OperatorFor("hospital-02")
	check(t, err)
	c.runWith(second, "", "scope 90").exits(cli.ExitDone).prints("A scope lasts 90 days.\n")
	awaitStatus(90, 0)
}
