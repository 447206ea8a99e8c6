package archive

import (
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
)

// Era 1 goes on from block 7.
func TestAWriteOffCountsOnlyForTheBlocksOfItsEra(t *testing.T) {
	for _, c := range []struct {
		setting string
		forked  bool
		want    disk.Ranges
		ignored bool
	}{
		{"lost=2-5", false, disk.Ranges{{Low: 2, High: 5}}, false},
		{"lost=6-9", false, disk.Ranges{{Low: 6, High: 7}}, true},
		{"lost=8-9", false, nil, true},
		{"from=100", false, disk.Ranges{{Low: 1, High: 7}}, true},
		{"lost=2-5", true, nil, true},
		{"lost=6-9@1", true, disk.Ranges{{Low: 6, High: 9}}, false},
		{"from=9@1", false, disk.Ranges{{Low: 1, High: 8}}, false},
		{"lost=6-9@2", false, nil, true},
	} {
		log, _ := ledgertest.RecoveredFork(c.forked)
		a, err := Open("file:///unused?"+c.setting, log.ID)
		if err != nil {
			t.Fatal(err)
		}
		got, note := a.AllWrittenOff(log.Lineage), a.CheckWriteOffs(log.Lineage, nil)
		if !slices.Equal(got, c.want) || note != nil != c.ignored {
			t.Errorf("%+v writes off %v, with the note %v", c, got, note)
		}
	}
}
