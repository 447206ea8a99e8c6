package client

import (
	"context"
	"io"
	"maps"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// An audit is decided only if hashes join all its commits. A node's answer to Head has the headers that do so.

// headerRecord returns a bundle of headers with no signatures and no votes. Each counts only by its hash.
func headerRecord(headers []*ledger.Header) []byte {
	commit := new(ledger.Commit)
	for _, h := range headers {
		commit.Proposals = append(commit.Proposals, ledger.Proposal{Header: *h})
	}
	return audit.AppendRecord(nil, audit.Record{Commit: commit})
}

// addDescent writes the headers that join a verified head to the commits that were asked about. The sample has been linked with them.
func (s *savedEvidence) addDescent(seen *kept.Sample, head *ledger.Commit, descent [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to == nil || s.err != nil || len(descent) == 0 && len(seen.Commits) < 2 {
		return
	}
	linked := seen.Headers.Ancestry(tipOf(head).Hash)
	maps.Copy(linked, seen.Headers.Ancestry(tipOf(seen.Highest).Hash))
	var headers []*ledger.Header
	for _, c := range append([]*ledger.Commit{kept.Last(head)}, seen.Commits...) { // the file lacks those that an earlier process kept
		headers = append(headers, &c.Proposals[0].Header)
	}
	for _, encoded := range descent {
		if h := new(ledger.Header); ledger.Unmarshal(encoded, h) == nil && linked[h.Hash()] {
			delete(linked, h.Hash())
			headers = append(headers, h)
		}
	}
	s.write(headerRecord(headers))
}

// descentBlocks is few enough that a node gives the whole descent between them.
const descentBlocks = 16

// Descent writes to w, as a bundle that nothing has verified, the headers by which the log joins the given blocks.
// If one of them is not on the log, it writes what the log has in its place. It is how an auditor mends an [audit.Break].
func (c *Client) Descent(ctx context.Context, blocks []ledger.Header, w io.Writer) error {
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	for some := range slices.Chunk(blocks, descentBlocks) {
		request := &api.HeadRequest{Confirm: api.Confirm_CONFIRM_AS_KNOWN}
		for i := range some {
			request.Seen = append(request.Seen, ledger.Marshal(&some[i]))
		}
		a := pick(ctx, c.nodes, anyNode, func(ctx context.Context, n *node) ([]byte, error) {
			res, err := n.link().Head(ctx, request)
			if err != nil {
				return nil, callError(err)
			}
			var headers []*ledger.Header
			if head := new(ledger.Commit); ledger.Unmarshal(res.GetCommit(), head) == nil && kept.IsWhole(head) {
				headers = append(headers, &kept.Last(head).Proposals[0].Header)
			}
			for _, encoded := range res.GetDescent() {
				headers = append(headers, new(ledger.Header))
				if err := ledger.Unmarshal(encoded, headers[len(headers)-1]); err != nil {
					return nil, err
				}
			}
			return append(res.GetExhibit(), headerRecord(headers)...), nil
		})
		if a.err != nil {
			return a.err
		}
		if _, err := w.Write(a.value); err != nil {
			return err
		}
		dog.feed()
	}
	return nil
}
