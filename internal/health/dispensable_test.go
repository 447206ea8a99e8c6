package health

import (
	"strings"
	"testing"

	"example.com/kestrel/admin"
)

// seatedAs returns a leader's status of the acceptors a, b, c and so on. Each is sound, copying, restarted, down or barred.
func seatedAs(tolerates int, states ...string) *admin.Status {
	s := &admin.Status{Tolerates: tolerates}
	for i, state := range states {
		name := "abcde"[i : i+1]
		s.Acceptors = append(s.Acceptors, name)
		s.Members = append(s.Members, admin.Member{
			Name: name, Acceptor: true, Matchmaker: true, Standing: "serving", Barred: state == "barred",
			Heartbeat: &admin.Heartbeat{Alive: state != "down", Current: state != "restarted", Whole: state != "copying"},
		})
	}
	s.Matchmakers = s.Acceptors
	s.Members = append(s.Members, admin.Member{Name: "leaver", Standing: "leaving"}, admin.Member{Name: "spare", Standing: "serving"})
	return s
}

func TestANodeIsRevocableOnlyIfTheRestAreAQuorumWithWholeCopies(t *testing.T) {
	for _, c := range []struct {
		status        *admin.Status
		name, refusal string
	}{
		{seatedAs(1, "sound", "sound", "sound"), "a", ""},
		{seatedAs(0, "down", "sound", "sound"), "a", ""},
		{seatedAs(0, "restarted", "sound", "sound"), "a", ""},
		{seatedAs(1, "copying", "sound", "sound"), "a", ""},
		{seatedAs(-1, "sound", "down", "down"), "spare", ""},
		{seatedAs(1, "sound", "copying", "copying"), "a", "may need the copy"},
		{seatedAs(0, "down", "copying", "copying"), "a", "may need the copy"},
		{seatedAs(1, "sound", "copying", "copying"), "leaver", "may need the copy"},
		{seatedAs(0, "sound", "sound", "sound"), "a", "would stop"},
		{seatedAs(1, "sound", "barred", "down", "sound", "sound"), "a", "would stop"},
		{seatedAs(-1, "sound", "sound", "sound"), "a", "only the leader can say"},
	} {
		err := CheckRevocable(c.status, c.name)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s of %+v: got %v, want %q", c.name, c.status.Members, err, c.refusal)
		}
	}
}

func TestForceLeavesAQuorumAndOneCopy(t *testing.T) {
	if err := CheckRest(seatedAs(-1, "sound", "sound", "copying"), "a", 1); err != nil {
		t.Error(err)
	}
	for _, s := range []*admin.Status{seatedAs(-1, "sound", "copying", "copying"), seatedAs(-1, "sound", "sound", "restarted")} {
		if CheckRest(s, "a", 1) == nil {
			t.Errorf("a may go from %+v", s.Members)
		}
	}
}

func TestNoFullReplicaIsRevocableWhileTheArchiveIsFailing(t *testing.T) {
	s := seatedAs(1, "sound", "sound", "sound")
	s.Members = append(s.Members, admin.Member{Name: "full", Replica: true, Standing: "serving"}, admin.Member{Name: "scoped", Replica: true, Scoped: true, Standing: "serving"})
	if err := CheckRevocable(s, "full"); err != nil {
		t.Errorf("with a sound archive: %v", err)
	}
	s.Problems = []string{archiveFault}
	if full, scoped := CheckRevocable(s, "full"), CheckRevocable(s, "scoped"); full == nil || scoped != nil {
		t.Errorf("the full replica got %v, and the scoped one %v", full, scoped)
	}
}
