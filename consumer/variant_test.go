package consumer

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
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
func TestAnOldPythonInstanceCanReadARecordWithAVariant(t *testing.T) {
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
		if err := strict.Decode(new(struct{ ID, Wrote, Due any })); err != nil {
			t.Error(err)
		}
	})
}

// writeAsTheLastRelease appends the next record as an instance of 55d34d04 would, which knows variants only inside instances.
func (m *machine) writeAsTheLastRelease(variant string) {
	s := newStore(m, pharmacy.Name)
	if _, err := s.find(m.t.Context(), 0); err != nil {
		m.t.Fatal(err)
	}
	next := s.current.successor(s.asOf)
	next.remove("old")
	for i := range next.Instances {
		next.Instances[i].Variant = ""
	}
	next.Instances = append(next.Instances, member{ID: "old", Wrote: next.Revision, Variant: variant})
	text, err := json.Marshal(next)
	if err != nil {
		m.t.Fatal(err)
	}
	m.add("north", pharmacyKey, append([]byte("kestrel-consumer/1 "), text...))
}

func TestNoInstanceRunsBesideAnotherVariantOfTheLastRelease(t *testing.T) {
	for variant, refused := range map[string]bool{"wide": false, "narrow": true} {
		story(t, func(t *testing.T, w *world) {
			config := pharmacy
			config.Variant = "wide"
			m := w.start(config)
			for range 3 {
				m.writeAsTheLastRelease(variant)
				time.Sleep(700 * time.Millisecond)
			}
			if err := m.stop(); errors.Is(err, client.ErrInvalid) != refused {
				t.Errorf("beside the variant %s it ends with %v", variant, err)
			}
		})
	}
}
