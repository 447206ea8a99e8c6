package plant_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/faults/plant"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/checks/each-finding.md.
var withoutFixes = flag.Bool("without-fixes", false, "also run each test without its fix, and require the harm")

// A fix is one for a fault that needs no liar. An attack names its own, in package abuse.
type fix struct {
	name    string
	folder  string // of the test, whose program also runs as its nodes
	test    string // and perhaps a subtest
	harm    string // words of the test's failure
	without []plant.Edit
}

const (
	commands = "cmd/kestrel"
	e2e      = "internal/lab/e2e"
	faults   = "internal/lab/faults"
)

func edit(file, old, with string) []plant.Edit {
	return []plant.Edit{{File: file, Old: old, New: with}}
}

var (
	noLinks = edit("internal/consensus/state/listing.go", "run.Before != 0 &&", "false &&")
	noSkew  = edit("internal/consensus/paxos/clock.go", "case max(millis, other)-min(millis, other) <=", "case true || max(millis, other) <=")
	bridge  = "internal/hl7/"
	history = "internal/history/"
)

var fixes = []fix{
	{"links", e2e, "TestAWriterIsNotSplicedWithItsDeadSelf", `"order morphine" "dispense the last order"`, noLinks},
	{"links-in-append", commands, "TestNoLineLandsWithoutTheLineBeforeIt", "exit code 0, want 2", noLinks},
	{
		"restocking", commands, "TestReplacementsNeverLeaveTheArchiveAsTheOnlyCopy", "0 of 50 orders can be read",
		edit(history+"restock.go", "Low: max(1, ledger.Height(h.stock.from.Load())),", "Low: status.Membership.KeepFrom,"),
	},
	{
		"kept-leaver", commands, "TestALeaverIsKeptWhileSomeBlocksAreInNoStore", "You may switch off n1",
		edit("internal/node/holding.go", "h.Unsure = history.LacksLastCopies()", "h.Unsure = false"),
	},
	{
		"status-of-copies", commands, "TestTheStatusSaysWhatOnlyTheArchiveHasUntilNodesHaveCopiedIt", "the status owns up",
		edit("internal/node/archive_status.go", "uint64(status.ArchiveOnlyBelow())", "uint64(0)"),
	},
	{
		"no-role-without-archive", commands, "TestANodeWithNoAddressForTheArchiveGetsNoRole", "You may switch off n1",
		edit("internal/consensus/state/membership.go", "return r.expectsArchive() && !m.HasArchive", "return false"),
	},
	{
		"archived-is-not-discarded", commands, "TestAnAcceptorThatLosesTheArchivesAddressCallsNothingDiscarded", "have been discarded",
		edit(history+"gone.go", "expiredBelow := membership.Custody.ExpiredBelow", "expiredBelow := membership.Custody.ExpiredBelow\nif h.archive == nil {\nexpiredBelow = membership.KeepFrom\n}"),
	},
	{
		"whole-frames", commands, "TestBridgeNeverTakesPartOfAnOrder", "MSA|AA|m1",
		slices.Concat(
			edit(bridge+"frame.go", `r.ReadSlice('\r')`, "r.ReadSlice(endByte)"),
			edit(bridge+"frame.go", "[]byte(frameEnd))", "[]byte{endByte})"),
			edit(bridge+"frame.go", "if !textFollows(", "if true || !textFollows("),
		),
	},
	{
		"no-training", commands, "TestBridgeNeverTakesPartOfAnOrder", "MSA|AA|m1",
		edit(bridge+"apply.go", "case m.training() && !s.AllowTraining:", "case false:"),
	},
	{
		"own-control-ids", commands, "TestBridgeNeverMakesAListenerDropAnOrder", `the listener has ["warfarin" "do not answer" "morphine"]`,
		edit(bridge+"listener.go", "fields[mshControlID-1] = controlID", ""),
	},
	{
		"listener-must-answer", commands, "TestBridgeNeverMakesAListenerDropAnOrder", "Waiting:2 GivenUp:0 Delivered:3",
		edit(bridge+"listener.go", "mshSequence, mshAcceptAck, mshApplicationAck}", "mshSequence}"),
	},
	{
		"only-one-patient-waits", commands, "TestBridgeNeverLetsOneMessageBlockTheRest", "the lag is {Next:0",
		edit(bridge+"send.go", "return tries < maxTries &&", "return true ||"),
	},
	{
		"holders-that-the-leader-hears", faults, "TestEveryHospitalAppendsLargePacksAcrossCuts/loses_two_links", "receipts, want",
		slices.Concat(
			edit("internal/packer/route/stall.go", "case s.answered:", "case false:"),
			edit("internal/packer/route/route.go", "if i < 0 {\n\t\treturn\n\t}", "if true {\n\t\treturn\n\t}"),
		),
	},
	{
		"fresh-by-way-of-another", faults, "TestAnAcceptorThatCannotReachItsLeaderGivesFreshAnswers", "a new client cannot append",
		edit("internal/server/forward.go", "s.node.Unreachable(leader)", "false"),
	},
	{
		"certificates-in-catching-up", e2e, "TestAnAcceptorThatWasOffServesWhatItMissed", "is larger than configured max",
		edit("internal/store/blockstore/read.go", "return min(a.bytes, a.weight, a.blocks) >= 0", "return a.bytes >= 0"),
	},
	{
		"state-in-parts", e2e, "TestNodesJoinALogWhoseStateIsLargerThanAFrame", "catching up",
		edit("internal/consensus/state/snapshot.go", "candidates := s.Chunks\n", "candidates := s.Chunks\nif true { return s }\n"),
	},
	{
		"older-bodies-are-gone-too", e2e, "TestAResendWhoseBodyIsDiscardedIsAnswered", "is not over",
		edit("internal/holder/duplicates.go", "if t.gone != nil &&", "if false &&"),
	},
	{
		"lookup-keeps-its-place", e2e, "TestAResendFromFarBackInARemoteArchiveIsAnswered", "is not over",
		slices.Concat(
			edit("internal/holder/duplicates.go", "t.kept.resume(asked, t.reached)", ""),
			edit("internal/holder/waypoints.go", "len(k.reads) >= maxSlowReads", "true"),
		),
	},
	{
		"one-takeover", e2e, "TestAReadOutlivesTheNodeThatOvertook", "frozen, after",
		edit("client/sources.go", "!f.tookOver && f.node != r.feeds[0].node", "true"),
	},
	{"wrong-clocks-are-reported", faults, "TestSlowClocksAreReportedAndNotCountedOn", "gave up waiting until the status names", noSkew},
	{"wrong-clocks-do-not-lead", faults, "TestSlowClocksWinNoElection", "outcome unknown", noSkew},
}

// Most of these faults are stalls, and a test that meets one waits out its limit. So with -without-fixes this takes minutes.
func TestEveryFixIsNeeded(t *testing.T) {
	for _, f := range fixes {
		t.Run(f.name, func(t *testing.T) {
			if err := plant.Applies(t.Context(), f.without); err != nil {
				t.Fatal(err)
			}
			test, _, _ := strings.Cut(f.test, "/")
			if !hasTest(t, f.folder, test) {
				t.Fatalf("%s has no %s", f.folder, test)
			}
			if !*withoutFixes {
				return
			}
			t.Parallel()
			args := []string{plant.Module + "/" + f.folder, "-vet=off", "-count=1", "-failfast", "-run", f.test}
			if f.folder == e2e {
				args = append(args, "-long")
			}
			err := plant.Go(t.Context(), f.without, "test", args...)
			if err == nil {
				t.Fatalf("%s passes without the fix", f.test)
			}
			_, failure, failed := strings.Cut(err.Error(), "--- FAIL: "+test)
			if !failed || !strings.Contains(failure, f.harm) {
				t.Fatalf("%s fails, but not with %q: %.2000v", f.test, f.harm, err)
			}
			t.Logf("%.600s", failure)
		})
	}
}

func hasTest(t *testing.T, folder, test string) bool {
	root, err := plant.Root(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	files, err := filepath.Glob(filepath.Join(root, folder, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(files, func(file string) bool {
		source, err := os.ReadFile(file)
		return err == nil && strings.Contains(string(source), "func "+test+"(")
	})
}
