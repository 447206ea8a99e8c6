package server

import (
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

// maxPlainBytes keeps a page of decoded entries under the 4 MiB that gRPC clients expect. One block can hold twice that.
const maxPlainBytes = 3 << 20

// fitting returns how many entries, with their receipts if there are any, go in one page. The first always does.
func fitting(entries []*api.Entry, receipts []string) int {
	const fieldBytes = 4 // a tag and a length
	bytes := 0
	for i, e := range entries {
		bytes += fieldBytes + proto.Size(e)
		if i < len(receipts) {
			bytes += fieldBytes + len(receipts[i])
		}
		if bytes > maxPlainBytes && i > 0 {
			return i
		}
	}
	return len(entries)
}

// cutPage shortens a page to what fits, and returns the rest as another page, or nil.
func cutPage(page *api.ReadResponse) (rest *api.ReadResponse) {
	n := fitting(page.GetEntries(), nil)
	if n == len(page.GetEntries()) {
		return nil
	}
	rest = &api.ReadResponse{
		From: page.Entries[n].Position, Next: page.Next, End: page.End, Entries: page.Entries[n:],
		Leaving: page.Leaving, Era: page.Era, LastBlock: page.LastBlock, Scope: page.Scope, Whole: page.Whole,
	}
	page.Next = rest.From
	page.Entries = page.Entries[:n]
	return rest
}

// inPieces returns a function that sends a page as several, if it does not fit in one.
func inPieces(send func(*api.ReadResponse) error) func(*api.ReadResponse) error {
	return func(page *api.ReadResponse) (err error) {
		for page != nil && err == nil {
			rest := cutPage(page)
			err = send(page)
			page = rest
		}
		return err
	}
}

// cutLookup shortens a page of a lookup to what fits. It is then not the last, and so has no mark.
func cutLookup(page *api.LookupResponse) {
	n := fitting(page.GetEntries(), page.GetReceipts())
	if n == len(page.GetEntries()) {
		return
	}
	page.AsOf = ""
	page.Next = page.Entries[n].Position
	page.Entries = page.Entries[:n]
	page.Receipts = page.Receipts[:min(n, len(page.Receipts))]
}
