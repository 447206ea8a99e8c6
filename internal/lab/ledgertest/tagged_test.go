package ledgertest

import "testing"

func TestAMessageMayLoseATaggedFieldAndChangeInNoOtherWay(t *testing.T) {
	const first, second = "\x01\x00\x00\x00\x00", "\x02\x00\x00\x00\x01a"
	for again, want := range map[string]bool{
		"body" + first + second: true, "body" + second: true, "body": true,
		"bony": false, "body" + first + second[:5] + "b": false, "body" + "\x03" + first[1:]: false,
	} {
		if got := SameMessage([]byte(again), []byte("body"+first+second)); got != want {
			t.Errorf("%q: %v", again, got)
		}
	}
}
