package hl7

import (
	"context"
	"encoding/hex"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Nodes keep digests across upgrades. If this changes, an old digest no longer matches its resend.
func TestDigestsAreAsNodesHaveStoredThem(t *testing.T) {
	message := []byte("MSH|^~\\&|CPOE|NORTH|||20270104||RDE^O11|17|P|2.5\rPID|||ann\rORC|CA|7^WARD\rORC|RE|8\rORC|NW\rOBR|1||9\r")
	const want = "02154b9b978ae15f07deeacb834f9cc66f74815568496302c35409a5a0026768d80585d6146941eb5300000002018f95b2a1beb39a8179a99485c9b7cc8c804f000000000081daf3f3fdc487ac1900"
	const wantWord = "00808080a08080808002808080808080808002e4febe9cfdad808002d8eac6f986bfe7aa030092858080808080b90286808080a083af9103808080b0e080808102808080808080808002" +
		"008cb3f58ed9f0fb80028080808080cbd89003808080808080808002808880808080808002008080808080808081028080808080400000" // and the gist
	stored := Digest(message, true)
	if got := hex.EncodeToString(earlierDigest(stored)); got != want {
		t.Errorf("without its word, the digest is %s", got)
	}
	if got := hex.EncodeToString(stored[len(want)/2:]); got != wantWord {
		t.Errorf("the digest's word is %s", got)
	}
	if foreign, other := Digest(message, false), Digest([]byte("MSH is low"), true); string(foreign) != "\x01\x03" || string(earlierDigest(foreign)) != "\x01" || other != nil {
		t.Errorf("another hospital's is %x, and that of other text %x", foreign, other)
	}
}

func FuzzAStoredDigestKeepsItsWord(f *testing.F) {
	f.Add("202701041130-0500", "ORC|NW|7^WARD|8|||||6&X^5|20270104\rORC|XO|9\rORC|CA||3")
	f.Add("", "NTE|1")
	f.Add("00010101+0000", "ORC|XO")
	f.Fuzz(func(t *testing.T, sent, segments string) {
		m := messageIn([]byte("MSH|^~\\&|CPOE|NORTH|||" + sent + "||RDE|17|P|2.5\r" + segments))
		if m == nil || m.code() != "RDE" {
			return
		}
		made := digestOf(m)
		read := readDigest(made.stored())
		if read == nil || len(read.controls) != len(made.controls) || !reflect.DeepEqual(read.word.instructions, made.word.instructions) && len(made.word.instructions) > 0 {
			t.Fatalf("%+v is read as %+v", made.word, read)
		}
		if len(made.word.instructions) > 0 && !reflect.DeepEqual(read.word, made.word) {
			t.Errorf("%+v is read as %+v", made.word, read.word)
		}
		var old digest // as a bridge of 55d34d04 reads it
		check(t, ledger.Unmarshal(made.stored()[1:], &old))
		for _, carrier := range old.controls[len(made.controls):] {
			if carrier.cancels || slices.ContainsFunc(made.controls, carrier.sameOrder) {
				t.Errorf("the carrier %+v names an order", carrier)
			}
		}
	})
}

// digestedStay is longStay, with all of the history only in an archive that is away, and a node that has its digests.
func digestedStay(origin string, messages int) *server {
	s, slow := longStay(origin, messages)
	x := &slow.fakeIndex
	x.archivedTo, x.digestedTo = ledger.Position(messages), ledger.Position(messages)
	s.index, s.Logger = x, slog.New(slog.DiscardHandler)
	s.entryAt = func(ctx context.Context, _ ledger.Position) (*client.Entry, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s
}

// Each message goes once to a bridge that has just started.
func TestNoNewOrderWaitsForTheArchive(t *testing.T) {
	for _, c := range []struct {
		origin, frame, want string
	}{
		{"north", withID(5000), "|appended at position 600"},
		{"north", withID(5000) + "ZKC|H600", "|appended at position 600"},
		{"south", withID(5000) + "ZKC|H600", "|appended at position 600"},
		{"south", withID(5000) + "ZKC|599", "ZKW|599|600|south"},
		{"north", withID(3) + "NTE|other", "for a different message, at position 3"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := digestedStay(c.origin, 600)
			began := time.Now()
			if got := resend(t, s, c.frame, 1); !strings.Contains(got, c.want) || time.Since(began) > 0 {
				t.Errorf("after %v the answer is %q, want %q", time.Since(began), got, c.want)
			}
		})
	}
}

func TestAFalseDigestDoesNotPassForAReceipt(t *testing.T) {
	s := digestedStay("north", 5)
	for payload, want := range map[string]string{withID(3): "MSA|AA", withID(4): "MSA|AR"} {
		s.entryAt = func(context.Context, ledger.Position) (*client.Entry, error) {
			return &client.Entry{Entry: ledger.Entry{Origin: "north", Key: "ann", Payload: []byte(payload)}}, nil
		}
		if got := resend(t, s, withID(3), 1); !strings.Contains(got, want) {
			t.Errorf("the answer is %q, want %q", got, want)
		}
	}
}

func TestNoResendIsAcknowledgedUntilItsFirstCopyIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := digestedStay("north", 5)
		wants := func(frame, status, why string) {
			t.Helper()
			got := resend(t, s, frame, 1)
			if strings.Count(got, "MSA|"+status) != strings.Count(frame, "MSH|") || !strings.Contains(got, why) {
				t.Errorf("the answer is %q, want %s and %q", got, status, why)
			}
		}
		wants(withID(3), "AR", "could not be read")
		wants(batchOf(withID(1), withID(2), withID(3)), "AR", "could not be read")
		s.entryAt = func(context.Context, ledger.Position) (*client.Entry, error) { return nil, &client.GoneError{First: 5} }
		wants(withID(3), "AR", "position 3, which the log has discarded")
		s.entryAt = func(ctx context.Context, _ ledger.Position) (*client.Entry, error) {
			time.Sleep(s.Timeout / 2)
			return &client.Entry{Entry: ledger.Entry{Origin: "north", Key: "ann", Payload: []byte(withID(3))}}, ctx.Err()
		}
		wants(withID(3), "AA", "already appended at position 3")
	})
}

// earlierDigest returns what a node of 55d34d04 keeps in place of a digest.
func earlierDigest(stored []byte) []byte {
	if d := readDigest(stored); d != nil {
		d.word, d.gist = nil, nil
		return d.stored()
	}
	return stored[:min(len(stored), 1)]
}
