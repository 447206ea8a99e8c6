package pack

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"

	"example.com/kestrel/ledger"
)

var (
	key     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	lineage = ledger.NewLineage(&ledger.Genesis{Root: ledger.KeyOf(key)})
)

func header(role ledger.Role) ledger.PackHeader {
	return ledger.PackHeader{Signer: ledger.Enrolment{Role: role, Name: "ward", Hospital: "mercy", Key: ledger.KeyOf(key)}.Sign(key)}
}

func sample(payload []byte) (entries [][]byte) {
	for sequence := range uint64(3) {
		e := ledger.Entry{Origin: "mercy", System: "ward", Writer: "w@7", Sequence: sequence + 1, Key: "p", Condition: &ledger.Mark{Position: 5}, Payload: payload}
		entries = append(entries, ledger.Marshal(&e))
	}
	return entries
}

func mustMake(t testing.TB, role ledger.Role, entries [][]byte) *ledger.Pack {
	t.Helper()
	p, _, err := Make(lineage.ID(), key, header(role), entries, nil)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// resign makes the header agree with the summary and the body, as a corrupt packer would.
func resign(p *ledger.Pack) {
	p.SummaryHash, p.BodyHash = sha256.Sum256(p.Summary), sha256.Sum256(p.Body)
	p.PackHeader = p.Sign(lineage.ID(), key)
}

func TestOnlyWhatShrinksIsCompressed(t *testing.T) {
	noise := make([]byte, 20_000)
	rand.Read(noise)
	for shrinks, payload := range map[bool][]byte{true: bytes.Repeat([]byte("5 mg"), 5000), false: noise} {
		entries := sample(payload)
		p := mustMake(t, ledger.RoleWriter, entries)
		opened, _, err := Open(p)
		if err != nil || Check(lineage, p) != nil || !slices.EqualFunc(opened, entries, bytes.Equal) || (p.Body[0] == compressed) != shrinks {
			t.Errorf("shrinks %v: %d bytes, %v", shrinks, len(p.Body), err)
		}
	}
}

func TestASummaryMustDescribeItsEntries(t *testing.T) {
	for name, c := range map[string]struct {
		role  ledger.Role
		sound bool
		alter func(*Summary)
	}{
		"untouched":             {ledger.RoleWriter, true, func(*Summary) {}},
		"other sequence":        {ledger.RoleNode, false, func(s *Summary) { s.Runs[0].First++ }},
		"other writer":          {ledger.RoleNode, false, func(s *Summary) { s.Runs[0].Writer = HashWriter("x@7") }},
		"other date":            {ledger.RoleNode, false, func(s *Summary) { s.Runs[0].Writer.Date++ }},
		"other system":          {ledger.RoleNode, false, func(s *Summary) { s.Systems[0] = "pharmacy" }},
		"short":                 {ledger.RoleNode, false, func(s *Summary) { s.Runs[0].Count-- }},
		"other link":            {ledger.RoleNode, false, func(s *Summary) { s.Runs[0].Adds++ }},
		"other key":             {ledger.RoleNode, false, func(s *Summary) { s.Keys[1].Hash[0]++ }},
		"condition dropped":     {ledger.RoleNode, false, func(s *Summary) { s.Keys[1].Kind = Keyed }},
		"mark moved back":       {ledger.RoleNode, false, func(s *Summary) { s.Keys[1].Mark.Position-- }},
		"a node moves a mark":   {ledger.RoleNode, true, func(s *Summary) { s.Keys[1].Mark.Position++ }},
		"a writer moves a mark": {ledger.RoleWriter, false, func(s *Summary) { s.Keys[1].Mark.Position++ }},
	} {
		p := mustMake(t, c.role, sample([]byte("5 mg")))
		s, _ := ParseSummary(p)
		c.alter(s)
		p.Summary = ledger.Marshal(s)
		if resign(p); (Check(lineage, p) == nil) != c.sound {
			t.Errorf("%s: %v", name, Check(lineage, p))
		}
	}
}

func TestARunHoldsOnlyEntriesThatFollowEachOther(t *testing.T) {
	entries := sample([]byte("5 mg"))
	second := ledger.WriterLink(0).Add(ledger.LeafHash(entries[0]))
	third := second.Add(ledger.LeafHash(entries[1]))
	for name, c := range map[string]struct {
		from          int
		links, before []ledger.WriterLink // of the entries, and of their runs
	}{
		"true links":            {0, []ledger.WriterLink{0, second, third}, []ledger.WriterLink{0}},
		"from the second":       {1, []ledger.WriterLink{second, third}, []ledger.WriterLink{second}},
		"no links":              {1, []ledger.WriterLink{0, 0}, []ledger.WriterLink{0}},
		"another predecessor":   {0, []ledger.WriterLink{0, second, 7}, []ledger.WriterLink{0, 7}},
		"a link behind no link": {1, []ledger.WriterLink{0, third}, []ledger.WriterLink{0, third}},
	} {
		p, _, err := MakeLinked(lineage.ID(), key, header(ledger.RoleNode), entries[c.from:], c.links, nil)
		if err != nil {
			t.Fatal(err)
		}
		s, _ := ParseSummary(p)
		same := slices.EqualFunc(s.Runs, c.before, func(r Run, link ledger.WriterLink) bool { return r.Before == link })
		if err := Check(lineage, p); err != nil || !same {
			t.Errorf("%s: the runs are %+v: %v", name, s.Runs, err)
		}
	}
}

func TestNoOneSignsForAnotherHospitalOrSystem(t *testing.T) {
	for _, c := range []struct {
		role           ledger.Role
		name, hospital string
		sound          bool
	}{{ledger.RoleNode, "n1", "mercy", true}, {ledger.RoleNode, "ward", "other", false}, {ledger.RoleWriter, "kiosk", "mercy", false}} {
		p := mustMake(t, ledger.RoleNode, sample([]byte("5 mg")))
		p.Signer = ledger.Enrolment{Role: c.role, Name: c.name, Hospital: c.hospital, Key: ledger.KeyOf(key)}.Sign(key)
		if resign(p); (Check(lineage, p) == nil) != c.sound {
			t.Errorf("%+v: %v", c, Check(lineage, p))
		}
	}
	p := mustMake(t, ledger.RoleNode, sample([]byte("5 mg")))
	if p.Number++; Check(lineage, p) == nil {
		t.Error("a pack with a bad signature passes")
	}
}

func TestABodyMustBeTheOneUnderTheRoot(t *testing.T) {
	p := mustMake(t, ledger.RoleNode, sample([]byte("10 mg")))
	p.Body = encodeBody(sample([]byte("99 mg")))
	if resign(p); Check(lineage, p) == nil {
		t.Error("readers and receipts would show different entries")
	}
}

func TestASmallBodyCannotUnpackBeyondItsHeader(t *testing.T) {
	p := mustMake(t, ledger.RoleNode, sample([]byte("5 mg")))
	p.Body = append([]byte{compressed}, s2.Encode(nil, make([]byte, 64<<20))...)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, p.Bytes = range []uint64{ledger.MaxPackBytes, 64 << 20} {
		if _, _, err := Open(p); err == nil {
			t.Error("it opens")
		}
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1<<20 {
		t.Errorf("it cost %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
}

func TestAPackHasOnlyItsEntriesKeys(t *testing.T) {
	p := mustMake(t, ledger.RoleNode, sample([]byte("5 mg")))
	for key, want := range map[string]bool{"p": true, "q": false, "w@7": false} { // the writer's hash is in the summary too
		if has, err := HasKey(p, HashKey(key)); has != want || err != nil {
			t.Errorf("key %q: got %v, %v", key, has, err)
		}
	}
	p.Summary = nil
	if _, err := HasKey(p, HashKey("q")); err == nil {
		t.Error("a pack was ruled out without its summary")
	}
}

func TestWriterDates(t *testing.T) {
	for id, want := range map[string]uint64{"a@17": 18, "a@b@0": 1, "a": 0, "a@": 0, "a@-1": 0, "a@1x": 0, "a@" + strings.Repeat("9", 20): 0} {
		if got := HashWriter(id).Date; got != want {
			t.Errorf("%q: got %d", id, got)
		}
	}
}

func FuzzPack(f *testing.F) {
	for _, payload := range [][]byte{{1}, bytes.Repeat([]byte("5 mg"), 50)} {
		f.Add(ledger.Marshal(mustMake(f, ledger.RoleNode, sample(payload))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p := new(ledger.Pack)
		if ledger.Unmarshal(data, p) != nil {
			return
		}
		if s, err := ParseSummary(p); err == nil && !bytes.Equal(ledger.Marshal(s), p.Summary) {
			t.Error("a summary has two encodings")
		}
		resign(p)
		_ = Check(lineage, p)
	})
}
