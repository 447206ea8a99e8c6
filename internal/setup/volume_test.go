package setup

import (
	"testing"

	"example.com/kestrel/internal/volume"
)

func TestANodeThatRequiresEncryptionIsNotSetUpWithoutIt(t *testing.T) {
	w := newWorld(t)
	blind := volume.Sys(t.TempDir())
	f := settings("n1")
	f.EncryptedVolume = "yes"
	w.refuses(initNode(blind, w.path("n1"), "n1", f), `"required"`)
	f.EncryptedVolume = volume.Required
	w.refuses(initNode(blind, w.path("n1"), "n1", f), "encrypted volume")
	if exists(w.path("n1")) {
		t.Error("a refused node has a folder")
	}
	f.EncryptedVolume = volume.Declared
	w.must(initNode(blind, w.path("n1"), "n1", f))
}
