package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A Drill does the work of a restore from one archive, up to the signature. It holds no key, so it can begin no era,
// and it only reads the archive. The log may be running meanwhile.
type Drill struct {
	Genesis  *ledger.Genesis
	Archive  string   // the URL of one store
	Evidence Evidence // of how far the log has got, and on which branch
	Receipts []NamedReceipt
	Search   Search

	// Scratch is where a node's data folder is written, and then removed. Empty means the system's folder for temporary files.
	Scratch string
	// Settle is how long uploads that are under way get to arrive. A running log uploads its last segments in any order.
	Settle time.Duration
}

// A NamedReceipt is a verified receipt's place in the log, and the name of its file.
type NamedReceipt struct {
	Name     string
	Position ledger.Position
	Block    ledger.Header
}

// A Drilled says what a restore from the archive would keep and lose.
type Drilled struct {
	Base     ledger.Header   // the last block that it would keep
	KnownEnd ledger.Position // the log is proved to have had this many entries; never less than the base's end
	Entries  uint64          // that were read and verified
	Bytes    uint64          // of their payloads
	Holes    []Hole
	Receipts []ReceiptFate // in the order given

	Refusal error // why a restore would need --declare-lost, or nil
	Forked  bool
	Damage  Damage

	Finding, Writing, Reading time.Duration // the base, a node's folder, and every entry
}

// A Hole is some blocks below the base that the archive cannot give.
type Hole struct {
	Blocks      blockstore.Range
	From, Until ledger.Position // their entries are from the first up to, and not including, the second
	// WrittenOff says that the log or the archive's address has let the blocks go, so the archive does not owe them.
	WrittenOff bool
}

// A ReceiptFate is what a restore would do with a receipt's entry.
type ReceiptFate string

// Only the first three are no fault of the archive's.
const (
	Restored        ReceiptFate = "restored"
	WrittenOff      ReceiptFate = "written_off"
	AlreadyOrphaned ReceiptFate = "already_orphaned" // an earlier recovery gave it up
	BeyondTheEnd    ReceiptFate = "beyond_the_end"
	InAHole         ReceiptFate = "in_a_hole"
	OnAnotherBranch ReceiptFate = "on_another_branch"
)

// IsLoss reports whether the log has the entry, and a restore would not.
func (f ReceiptFate) IsLoss() bool { return f != Restored && f != WrittenOff && f != AlreadyOrphaned }

// Lost returns how many entries a restore is known to lose.
func (d *Drilled) Lost() uint64 {
	lost := uint64(d.KnownEnd - d.Base.End())
	for _, hole := range d.Holes {
		if !hole.WrittenOff {
			lost += uint64(hole.Until - hole.From)
		}
	}
	return lost
}

// Run fails only if there is no restore to report on, or the archive cannot be asked.
func (d *Drill) Run(ctx context.Context) (*Drilled, error) {
	s, draft, result, err := d.findBase(ctx)
	if err != nil {
		return nil, err
	}
	if unsettled := result.KnownEnd > result.Base.End() || result.Refusal != nil; unsettled && d.Settle > 0 {
		known := result.KnownEnd // what the log commits from now on is no loss
		await.Sleep(ctx, d.Settle)
		if s, draft, result, err = d.findBase(ctx); err != nil {
			return nil, err
		}
		result.KnownEnd = max(known, result.Base.End())
	}
	began := time.Now()
	if err := d.writeFolder(&draft.Plan); err != nil {
		return nil, fmt.Errorf("writing a node's folder: %w", err)
	}
	result.Writing = time.Since(began)

	began = time.Now()
	scan := newScan(s, draft, d.Receipts)
	if err := scan.run(ctx, result); err != nil {
		return nil, fmt.Errorf("the archive: %w", err)
	}
	result.Reading = time.Since(began)
	for _, r := range d.Receipts {
		result.Receipts = append(result.Receipts, scan.fateOf(r, result))
	}
	return result, nil
}

// findBase drafts a recovery as `kestrel consortium recover` would. Survivors with no folder need no closing.
func (d *Drill) findBase(ctx context.Context) (*Survivors, *Draft, *Drilled, error) {
	began := time.Now()
	s, err := Open(ctx, d.Genesis, nil, []string{d.Archive})
	if err != nil {
		return nil, nil, nil, err
	}
	s.Given, s.Search = d.Evidence, d.Search
	result := new(Drilled)
	draft, err := s.Draft(ctx, false)
	if errors.Is(err, ErrNoBase) {
		result.Refusal = err
		draft, err = s.Draft(ctx, true)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	result.Base, result.Forked, result.Damage = *draft.Base(), draft.Forked, draft.Damage
	result.KnownEnd = max(result.Base.End(), s.Top.End(), draft.Proved.End())
	result.Finding = time.Since(began)
	return s, draft, result, nil
}

// writeFolder writes what `kestrel node recover` would, but for the hard state. With none, the folder has no seat and is in no new era.
func (d *Drill) writeFolder(p *Plan) (err error) {
	if d.Scratch != "" {
		if err := os.MkdirAll(d.Scratch, 0o700); err != nil {
			return err
		}
	}
	dir, err := os.MkdirTemp(d.Scratch, "kestrel-drill-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	f, err := openFolder(dir, d.Genesis.ID())
	if err != nil {
		return err
	}
	if err := errors.Join(p.write(f), f.closePacks(), f.Store.Close()); err != nil {
		return err
	}
	return readFolder(dir, d.Genesis.ID(), func(f *folder) error {
		if top := f.Inventory().Top; top != p.Base().Tip() {
			return fmt.Errorf("it opens at block %d, and the base is block %d", top.Height, p.Base().Height)
		}
		return nil
	})
}
