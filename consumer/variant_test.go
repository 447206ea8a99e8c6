package consumer

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

func TestAVariantChangesOnlyOnceNoOtherInstanceRuns(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		wide, narrow := pharmacy, pharmacy
		wide.Variant, narrow.Variant = "wide", "narrow"
		first, second := w.start(wide), w.start(narrow)
		w.load(10 * time.Second)
		if err := second.stop(); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("beside another variant it ends with %v", err)
		}
		first.fail(true, true)
		w.start(narrow)
		w.load(time.Second)
		w.settled()
	})
}

// Release 0a5b7b2's Python takes a record for malformed if an instance has any field but these.
func TestKnownBugAnOldPythonInstanceCannotReadARecordWithAVariant(t *testing.T) {
	story(t, func(t *testing.T, w *world) {
		config := pharmacy
		config.Variant = "wide"
		w.start(config)
		w.order("ann")
		w.settled()
		var written struct{ Instances []json.RawMessage }
		w.do(func() {
			first := w.entries[slices.IndexFunc(w.entries, func(e client.Entry) bool { return IsRecord(&e) })].Payload
			if err := json.Unmarshal(first[len(recordHeader.Find(first)):], &written); err != nil {
				t.Fatal(err)
			}
		})
		strict := json.NewDecoder(bytes.NewReader(written.Instances[0]))
		strict.DisallowUnknownFields()
		knownbug.Expect(t, strict.Decode(new(struct{ ID, Wrote, Due any })), `unknown field "variant"`)
	})
}
