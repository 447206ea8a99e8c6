package archive

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A writeOff is one `lost=` or `from=` of an address. Each names the era in which it was chosen, since a later era uses heights again.
type writeOff struct {
	setting string // as it was given
	blocks  disk.Range
	era     uint64
	isFrom  bool
}

// eraSign parts a setting's heights from its era. With no era, it is of era 0.
const eraSign = "@"

// LostSetting returns the setting that writes off some blocks of an era's log.
func LostSetting(blocks disk.Range, era uint64) string {
	setting := fmt.Sprintf("lost=%d-%d", blocks.Low, blocks.High)
	if era > 0 {
		setting += fmt.Sprint(eraSign, era)
	}
	return setting
}

func parseWriteOff(name, value string) (w writeOff, err error) {
	w = writeOff{setting: name + "=" + value, isFrom: name == "from"}
	heights, era, hasEra := strings.Cut(value, eraSign)
	if hasEra {
		if w.era, err = strconv.ParseUint(era, 10, 64); err != nil {
			return w, fmt.Errorf("the %s in %s must be followed by the number of an era", eraSign, name)
		}
	}
	if w.isFrom {
		from, err := strconv.ParseUint(heights, 10, 64)
		if err != nil || from > maxHeight {
			return w, errors.New("from must be the height of a block, in digits alone, such as 12000")
		}
		w.blocks = disk.Range{Low: 1, High: ledger.Height(max(from, 1) - 1)}
		return w, nil
	}
	lost := &w.blocks
	_, _ = fmt.Sscanf(heights, "%d-%d", &lost.Low, &lost.High) // what does not parse does not print the same
	if heights != fmt.Sprintf("%d-%d", lost.Low, lost.High) || lost.High > maxHeight || lost.Len() == 0 {
		return w, errors.New("lost must be the heights of the first block and the last, such as 1200-1350")
	}
	return w, nil
}

// kept returns those of the blocks that the latest era has taken over from the setting's own.
func (w writeOff) kept(lineage *ledger.Lineage) disk.Range {
	if w.era > lineage.Latest() || lineage.MostSurvived(w.era) == 0 {
		return disk.Range{Low: 1}
	}
	kept := w.blocks
	for _, recovery := range lineage.Recoveries() {
		if recovery.Era() > w.era {
			kept.High = min(kept.High, recovery.Base.Height)
		}
	}
	return kept
}

// WrittenOff returns the height below which the address writes the archive off, and the blocks that it writes off besides.
func (a *Archive) WrittenOff(lineage *ledger.Lineage) (from ledger.Height, lost disk.Ranges) {
	from = 1
	for _, w := range a.writeOffs {
		if kept := w.kept(lineage); w.isFrom {
			from = kept.High + 1
		} else {
			lost = lost.With(kept)
		}
	}
	return from, lost
}

// AllWrittenOff is [Archive.WrittenOff] as one set.
func (a *Archive) AllWrittenOff(lineage *ledger.Lineage) disk.Ranges {
	from, lost := a.WrittenOff(lineage)
	return lost.With(disk.Range{Low: 1, High: from - 1})
}

// CheckWriteOffs names a setting that is ignored for some blocks, since it is of another era. It passes over the blocks that are given.
func (a *Archive) CheckWriteOffs(lineage *ledger.Lineage, recorded disk.Ranges) error {
	for _, w := range a.writeOffs {
		if ignored := recorded.With(w.kept(lineage)).Holes(w.blocks); len(ignored) > 0 {
			return fmt.Errorf("%s in the archive's address is of era %d, so it is ignored for %v: take it out, or end it with %s%d if this era has lost them",
				w.setting, w.era, ignored[0], eraSign, lineage.Latest())
		}
	}
	return nil
}
