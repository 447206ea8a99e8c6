package client

import (
	"context"
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
)

// pagedAccess has one lookup on each of its pages.
type pagedAccess struct {
	api.AccessClient
	pages int
}

func (a pagedAccess) Disclosures(_ context.Context, req *api.DisclosuresRequest) (*api.DisclosuresResponse, error) {
	page := &api.DisclosuresResponse{Disclosures: []*api.Disclosure{{Kind: "lookup", User: fmt.Sprint(len(req.After))}, {Kind: "holds"}}}
	if len(req.After)+1 < a.pages {
		page.Next = make([]byte, len(req.After)+1)
	}
	return page, nil
}

func TestDisclosuresComeFromEveryPage(t *testing.T) {
	all, err := allDisclosures(t.Context(), pagedAccess{pages: 3}, "ann", func() {})
	if lines := joinDisclosures(map[string]*api.DisclosuresResponse{"north": all}); err != nil || len(lines) != 4 {
		t.Errorf("three lookups and a holder give %v, %v", lines, err)
	}
	if _, err := allDisclosures(t.Context(), pagedAccess{pages: 1 << 30}, "ann", func() {}); err == nil {
		t.Error("endless pages give no error")
	}
}
