package setup

import (
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/node/config"
)

func TestANodeThatIsEnrolledAfterARestoreGaveUpTheSealMustSeal(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		w, l, keychain := newWorld(t), ledgertest.New(1, 3, 0), new(archive.Keychain)
		l.Append("kept")
		if sealed { // only a survivor's log key shows that a later block sealed the archive
			keychain.AddRing(logkey.Ring{}.With(false, logkey.New()))
		}
		_, err := w.sign(keychain.Apply(t.Context()), l, Restoration{})
		w.must(err)
		w.node("later", "st-luke")
		w.must(Deliver(w.Issued("later"), w.path("later")))
		node, err := config.Load(w.path("later", ConfigFile))
		if w.must(err); node.Credentials.IsSealed() != sealed {
			t.Errorf("the seal was given up: %v, and the newcomer must seal: %v", sealed, node.Credentials.IsSealed())
		}
	}
}
