package server_test

import (
	"context"
	"log/slog"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func (s *rosterScene) folder(on vfs.FS) disk.Folder {
	return disk.Folder{FS: on, Dir: "data", Log: s.ID}
}

func (s *rosterScene) save(on vfs.FS) {
	ctx, cancel := context.WithCancel(s.Context())
	cancel()
	s.roster.KeepSaved(ctx, s.folder(on), slog.New(slog.DiscardHandler))
}

func (s *rosterScene) restart(on vfs.FS) {
	s.roster = server.NewRoster(s.Lineage, func() []follow.Contact { return nil })
	s.roster.Load(s.folder(on), slog.New(slog.DiscardHandler))
}

func TestASavedRosterGivesNoSayToALeaverOrABarredKey(t *testing.T) {
	s := newRosterScene(t)
	s.Command(ledger.Replacing("n2=n4"))
	s.Reconcile()
	s.roster.Seat(new(s.Head().Header))
	s.hear(2, 0)
	s.hear(3, 0)
	mem := vfs.NewMem()
	s.save(mem)
	for _, crashed := range mem.CrashesDuring(func() { s.save(mem) }) {
		s.restart(crashed)
		s.want("on the file's word alone")
		s.hear(0)
		s.hear(1)
		s.hear(2)
		s.want("on the word of a barred key, a leaver and one acceptor")
		s.hear(3)
		s.want("on the word of two acceptors", 3, 2)
	}
}

func TestADamagedRosterFileGivesNoFalseAddress(t *testing.T) {
	s := newRosterScene(t)
	moved := s.Genesis.Founders[1].NodeInfo()
	moved.Serial++
	moved.ClientAddress = "moved.invalid:1"
	s.roster.Hear(s.Seat(0).Node, []*api.Member{{NodeInfo: ledger.Marshal(new(moved.Sign(s.ID, s.Nodes[1].Private)))}})
	s.hear(2)
	mem := vfs.NewMem()
	s.save(mem)
	address := func() string {
		s.restart(mem)
		s.hear(0)
		s.hear(2)
		return s.roster.Contacts()[1].ClientAddress
	}
	if got := address(); got != moved.ClientAddress {
		t.Fatalf("after a restart the node is at %q", got)
	}

	folder := s.folder(mem)
	sound, err := folder.Read("roster", 0, 0, disk.ToEnd)
	if err != nil {
		t.Fatal(err)
	}
	old := s.Genesis.Founders[1].ClientAddress
	for at := 0; at < len(sound); at += 7 {
		sound[at] ^= 1
		if err := folder.Replace("roster", sound); err != nil {
			t.Fatal(err)
		}
		sound[at] ^= 1
		if got := address(); got != moved.ClientAddress && got != old {
			t.Errorf("with byte %d damaged, the node is at %q", at, got)
		}
	}

	forged := append(ledger.Marshal(new(moved.Sign(s.ID, s.Nodes[0].Private))), make([]byte, 1+len(ledger.Hash{}))...)
	if err := disk.ReplaceItems(folder, "roster", disk.Raw(forged)); err != nil {
		t.Fatal(err)
	}
	if got := address(); got != old {
		t.Errorf("on another key's word, the node is at %q", got)
	}
}

// The recovery may have given up the block that barred it. If not, two hospitals soon say so again.
func TestANewEraLiftsTheBarFromASpareToo(t *testing.T) {
	s := newRosterScene(t)
	spare := s.Seat(3).Node
	s.hear(0, 3)
	s.hear(1, 3)
	group := s.Group(0, 1, 2)
	s.Open(s.ByRecovery(nil, s.Seat(1), group, group))
	s.roster.Seat(new(s.Head().Header))
	s.hear(2, 3)
	if s.roster.Barred(spare) {
		t.Error("it is barred on one hospital's word in the new era")
	}
	s.hear(0, 3)
	if !s.roster.Barred(spare) {
		t.Error("it is not barred on two hospitals' word")
	}
}
