package blockstore

import (
	"maps"
	"path"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

func chunksOf(contents ...string) (chunks []state.Chunk) {
	for _, content := range contents {
		chunks = append(chunks, state.NewChunk([]byte(content)))
	}
	return chunks
}

func (r *rig) wantChunks(want ...string) {
	r.t.Helper()
	r.settle()
	var got []string
	for _, base := range slices.Collect(maps.Keys(must(r.folder.List(chunksDir)))) {
		got = append(got, string(must(r.folder.Read(path.Join(chunksDir, base), 0, 0, disk.ToEnd))))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		r.t.Errorf("the disk has the chunks %q, want %q", got, want)
	}
}

func TestAChunkIsWrittenOnceAndKeptWhileItIsNeeded(t *testing.T) {
	r := openRig(t, newLog(3), vfs.NewMem())
	r.commit(1, 3)
	r.sync(chain.Write{Snapshot: &state.Snapshot{Height: 2, Chunks: chunksOf("a", "b")}}, chain.Write{Chunks: chunksOf("b", "c", "d")})
	r.wantChunks("a", "b", "c", "d")

	// A mark on the file shows that a checkpoint does not write it again.
	setFile(t, r.fs, chunkFile(chunksOf("c")[0].Hash), []byte("c, marked"))
	r.sync(chain.Write{Snapshot: &state.Snapshot{Height: 3, Chunks: chunksOf("c", "e")}}, chain.Write{Chunks: chunksOf("d")})
	r.wantChunks("c, marked", "d", "e")

	r.scrubAll()
	r.wantChunks("c", "d", "e")
	if found := r.reopen().durable.Snapshot; found == nil || found.Height != 3 || found.Lacks() > 0 {
		t.Errorf("a start finds %+v", found)
	}
}

func TestASnapshotWithADamagedChunkIsNotUsed(t *testing.T) {
	r := openRig(t, newLog(3), vfs.NewMem())
	r.commit(1, 3)
	snapshot := &state.Snapshot{Height: 2, Chunks: chunksOf("a", "b")}
	r.sync(chain.Write{Snapshot: snapshot})
	check(t, r.Close())
	flipBit(t, r.fs, chunkFile(snapshot.Chunks[1].Hash), 0)
	r = openRig(t, r.log, r.fs)
	if r.durable.Snapshot != nil {
		t.Fatal("a start uses it")
	}
	r.sync(chain.Write{Snapshot: snapshot})
	r.wantChunks("a", "b")
}
