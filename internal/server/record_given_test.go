package server_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func startRecordingWards(t *testing.T) *wards {
	w := startRecorder(t, vfs.NewMem())
	w.first = w.add(wardOrders...)
	return w
}

// startRecorder starts an acceptor that is the only keeper of its records, unless the settings are adjusted.
func startRecorder(t *testing.T, files *vfs.Mem, adjust ...func(*disclosure.Config)) *wards {
	w := new(wards)
	w.node = start(t, w.equip, func(c *server.Config) {
		n := c.Node.(*node)
		member := n.leader.Enrol(ledger.RoleNode, "n1")
		c.Credentials.Seat = true
		c.Credentials = n.credentialsOf(member.Private, c.Credentials.Identity)
		c.Credentials.Enrolment = &member.Enrolment
		self := c.Credentials.Key
		config := disclosure.Config{
			LogTime:     func() uint64 { return 0 },
			Credentials: c.Credentials, Lineage: c.Lineage, Folder: disk.Folder{FS: files, Dir: "data", Log: c.Lineage.ID()},
			Keepers:         func() []disclosure.Member { return []disclosure.Member{{Key: self}} },
			Group:           func() disclosure.Group { return disclosure.Group{self} },
			Succession:      func() disclosure.Succession { return disclosure.Succession{Groups: []disclosure.Group{{self}}} },
			MustAnnounce:    func() bool { return true },
			Keeps:           func() bool { return true },
			DiscardedBefore: func(context.Context) uint64 { return 0 },
			Room:            func() headroom.Level { return headroom.Ample },
			Dial:            func(disclosure.Member) (api.AccessClient, func()) { return noRecords{}, func() {} },
		}
		for _, change := range adjust {
			change(&config)
		}
		c.Disclosures = disclosure.New(config)
	})
	return w
}

type noRecords struct{ api.AccessClient }

func (noRecords) FlushRecords(context.Context, *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	return new(api.FlushRecordsResponse), nil
}

// linesOf returns what the records say was given to a system.
func (w *wards) linesOf(system string, patients ...string) (lines []*api.Disclosure) {
	for _, key := range patients {
		officer := w.keyAt(w.url, "north", "reader")
		res, err := api.NewAccessClient(officer.http, w.url).Disclosures(w.Context(), &api.DisclosuresRequest{Key: key})
		w.must(err)
		lines = append(lines, slices.DeleteFunc(res.Disclosures, func(d *api.Disclosure) bool { return d.System != system })...)
	}
	return lines
}

func TestEveryCallThatGivesAClientAnOrderIsRecorded(t *testing.T) {
	w := startRecordingWards(t)
	ofPatients := []string{secrets[0], secrets[1], secrets[3]}
	gave := map[string]bool{}
	for _, call := range everyCall() {
		name := path.Base(call)
		for i, request := range append(slices.Clip(w.prying()[name]), new(api.HeadRequest)) {
			id := enrol.Identity{Name: fmt.Sprint("system-", len(gave), "-", i), Hospital: "south", Writer: true, Reader: true, Operator: true}
			if name == "Trace" {
				id.Name = "ward" // it may ask only about its own entries
			}
			answer := w.with(enroltest.Credentials(w, w.authority, id), true).rawAnswer(call, request)
			if slices.ContainsFunc(ofPatients, func(secret string) bool { return holds(answer, secret) }) {
				if gave[fmt.Sprint(name, i)] = true; len(w.linesOf(id.Name, "ann", "bob")) == 0 {
					t.Errorf("%s %v gave an order, and left no record", name, request)
				}
			}
		}
	}
	for _, name := range []string{"Read", "ReadPage", "Lookup", "Receipt", "Trace"} {
		if !gave[name+"0"] {
			t.Errorf("%s gave no order", name)
		}
	}
}

func TestAKeyThatMayOnlyWriteIsToldOfAConflictAndGivenNoEntry(t *testing.T) {
	w := startWards(t)
	c := w.keyAt(w.url, "south", "writer")
	for _, leak := range w.leaks(c) {
		t.Errorf("it got its own system's order from %s", leak)
	}
	res, err := c.log.Trace(t.Context(), w.prying()["Trace"][0].(*api.TraceRequest))
	if w.must(err); !slices.Equal(res.Conflicting, []uint64{0}) || !slices.Equal(res.Untraceable, []uint64{0}) || len(res.Acknowledgements) > 0 {
		t.Errorf("it is told %v", res)
	}
}

func TestANodeThatCannotBeginItsRecordsGivesNoOrder(t *testing.T) {
	files := vfs.NewMem()
	files.Intercept(func(string) error { return syscall.EROFS })
	w := startRecorder(t, files)
	w.first = w.list(wardOrders...)
	w.curl().post("Log/Head", `{"fresh":true}`, 200)
	c := w.keyAt(w.url, "south", "reader,writer")
	for _, leak := range w.leaks(c) {
		t.Errorf("it gave an order by %s", leak)
	}
	c.post("Log/Lookup", `{"key":"ann"}`, 503, "cannot write its records of access")
	files.Intercept(nil)
	c.post("Log/Lookup", `{"key":"ann"}`, 200)
}

func TestALookupOfOwedEntriesIsNotOutOfScopeWhileGainsAreHeldBack(t *testing.T) {
	w := startRecordingWards(t)
	w.tooFast.Store(4)
	w.keyAt(w.url, "north", "reader,scoped").post("Log/Lookup", `{"key":"ann","from":1,"user":"nurse","purpose":"round"}`, 200, `"position":"4"`)
	if lines := w.linesOf("ward", "ann"); len(lines) != 1 || lines[0].OutOfScope {
		t.Errorf("the records say %v", lines)
	}
}

func TestTheLogIsNotHealthyWhileAMemberLacksItsHospitalsEntries(t *testing.T) {
	w := startRecordingWards(t)
	n3 := w.with(w.credentialsOf(w.leader.Enrol(ledger.RoleNode, "n3").Private, enrol.Identity{Name: "n3", Hospital: "east", Node: true}), true)
	tell := func(trouble api.Trouble) {
		_, err := api.NewAccessClient(n3.http, w.url).KeepRecords(t.Context(), &api.KeepRecordsRequest{Trouble: trouble})
		w.must(err)
	}
	tell(api.Trouble_TROUBLE_ENTRIES)
	w.curl().post("Log/Status", `{}`, 200, `"healthy":false`, "n3 cannot get all of its hospital's entries")
	tell(api.Trouble_TROUBLE_NONE)
	if status := w.curl().post("Log/Status", `{}`, 200); strings.Contains(status.text, "n3 cannot") {
		t.Errorf("afterwards the status is %s", status.text)
	}
}

func TestTheNeighboursThatComeInAPackAreRecorded(t *testing.T) {
	w := startRecordingWards(t)
	answer := w.keyAt(w.url, "south", "reader").rawAnswer(api.LogReadProcedure, &api.ReadRequest{Spans: true, From: 4, Limit: 1})
	if !holds(answer, secrets[3]) || len(w.linesOf("ward", "bob")) != 1 {
		t.Errorf("that bob's order came with ann's is %v, and his records are %v", holds(answer, secrets[3]), w.linesOf("ward", "bob"))
	}
}

func TestAKeyBeyondItsAllowanceOfRecordsIsBusyAndIsGivenNothing(t *testing.T) {
	w := startRecorder(t, vfs.NewMem(), func(c *disclosure.Config) { c.KeyBytes = 1 })
	w.first = w.add(wardOrders...)
	c := w.keyAt(w.url, "south", "reader,writer")
	c.post("Log/Lookup", fmt.Sprintf(`{"key":"ann","user":"%0200d","purpose":"round"}`, 1), 200)
	c.post("Log/Lookup", `{"key":"ann"}`, 429, "allowance of records")
	for _, leak := range w.leaks(c) {
		t.Errorf("it gave an order by %s", leak)
	}
	w.keyAt(w.url, "east", "reader").post("Log/Lookup", `{"key":"ann"}`, 200)
}
