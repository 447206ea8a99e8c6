package index

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/pack"
)

// Pebble takes a bad record for the end of its manifest. The first lists the files, and only the second says which writes they hold.
func TestATableWhoseManifestEndsAfterOneRecordIsRefused(t *testing.T) {
	const headerBytes = 7
	for name, damage := range map[string]func(data []byte, second int) []byte{
		"rotten": func(data []byte, second int) []byte { data[second+headerBytes] ^= 4; return data },
		"cut":    func(data []byte, second int) []byte { return data[:second] },
		"torn":   func(data []byte, _ int) []byte { return append(data, 1, 2, 3) },
	} {
		fs := vfs.NewMem()
		for i := range 2 {
			table, err := openTable(fs, "index")
			check(t, err)
			if i == 0 {
				check(t, table.write([]row{{pack.HashKey("a"), Hit{0, 1}}}, coverage{}, coverage{End: 1}))
				flush(t, table)
			}
			table.close()
		}
		names, err := fs.List("index")
		check(t, err)
		manifest := "index/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") }))
		file, err := fs.Open(manifest)
		check(t, err)
		data, err := io.ReadAll(file)
		check(t, err)
		check(t, file.Close())
		file, err = fs.Create(manifest, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(damage(data, headerBytes+int(binary.LittleEndian.Uint16(data[4:]))))
		check(t, err)
		check(t, file.Close())

		table, err := openTable(fs, "index")
		if err == nil {
			table.close()
		}
		if harmless := name == "torn"; (err == nil) != harmless {
			t.Errorf("with a manifest that is %s, it opens with the error %v", name, err)
		}
	}
}

func TestAnIndexThatHasARowTwiceIsBuiltAgain(t *testing.T) {
	t.Parallel()
	l := newLog(1).grow(3)
	x := start(t, l, Config{})
	x.knows("a", 0)
	truth, err := x.readRange(t.Context(), 0, 1)
	check(t, err)
	x.table.writing.Lock()
	err = x.table.save(truth, x.table.coverage)
	x.table.writing.Unlock()
	check(t, err)
	x.knows("a", 0)
}
