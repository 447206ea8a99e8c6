package upload

import (
	"bytes"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Programs of protocol version 8 refuse a notice with any further byte.
func TestOnlyTheNoticesOfOtherStoresNameTheirStore(t *testing.T) {
	version8 := []byte{1, 0, 0, 0, 0, 0} // ready, with no claims and no certificate
	for _, store := range []string{state.MainStore, "second"} {
		frame := ledger.Marshal(&notice{Store: store, Ready: true})
		var got notice
		if err := ledger.Unmarshal(frame, &got); err != nil || got.Store != store || !IsNotice(frame) {
			t.Errorf("a notice of %s is read as %+v: %v", store, got, err)
		}
		if !bytes.HasPrefix(frame, version8) || (len(frame) == len(version8)) != (store == state.MainStore) {
			t.Errorf("a notice of %s is %x", store, frame)
		}
	}
}
