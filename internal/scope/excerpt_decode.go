package scope

import (
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// DecodeExcerpt returns the entries that a scoped node has stored in place of a pack's body. It verifies none.
func DecodeExcerpt(body []byte) ([]pack.Proved, error) {
	var x excerpt
	err := ledger.Unmarshal(body, &x)
	return x.entries, err
}
