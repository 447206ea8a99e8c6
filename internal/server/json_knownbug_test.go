package server_test

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// The node keeps the commit. If its disk goes before a second hospital has the block, the reader has nothing to show an audit.
func TestKnownBugAPlainJSONReaderHoldsNoEvidence(t *testing.T) {
	n := start(t)
	pharmacy := n.curl()
	pharmacy.post("Log/Append", order(1, "one"), 200)
	var page api.ReadResponse
	n.must(protojson.Unmarshal([]byte(pharmacy.post("Log/ReadPage", `{"fresh":true}`, 200).text), &page))
	var broken error
	if len(page.Entries) > 0 && page.Span == nil && page.Selection == nil && page.Proved == nil {
		broken = errors.New("the answer has an entry, and no commit")
	}
	knownbug.Expect(t, broken, "no commit")
}
