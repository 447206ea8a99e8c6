package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Read sends one block at a time, and a heartbeat while there is none. With a hook on spans it sends no selections.
func (n *fakeNode) Read(ctx context.Context, request *api.ReadRequest, stream *connect.ServerStream[api.ReadResponse]) error {
	n.do(func() { n.read = true })
	if request.GetSinceUnixMs() > 0 {
		return stream.Send(n.seek(request.GetSinceUnixMs()))
	}
	from := ledger.Position(request.GetFrom())
	stop := from + ledger.Position(cmp.Or(request.GetLimit(), 1<<60))
	for height, reached := ledger.Height(1), ledger.Position(0); reached < stop; {
		beat, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		idle := n.await(beat, func() bool { return height <= n.readable().Head().Height }) != nil
		cancel()
		var err error
		head, hook := n.readable().Head(), n.onPage
		response := &api.ReadResponse{End: uint64(head.End())}
		if !idle {
			switch reached = n.readable().Block(height).End(); {
			case reached <= from:
			case request.GetOrigin() != "" || request.GetSelections() && n.onSpan == nil:
				response.Selection = n.selection(height, from, stop)
			default:
				response.Span, err = n.span(height)
			}
			height++
		}
		n.mu.Unlock()
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		} else if !idle && reached <= from {
			continue
		}
		if hook != nil {
			hook(response)
		}
		if err := stream.Send(response); err != nil {
			return err
		} else if !idle {
			n.do(func() { n.served++ })
		}
	}
	return nil
}

func (n *fakeNode) seek(unixMilli uint64) *api.ReadResponse {
	n.mu.Lock()
	defer n.mu.Unlock()
	response := new(api.ReadResponse)
	for _, b := range n.readable().Blocks {
		if b.Time < unixMilli+n.clockError {
			response.Before = ledger.Marshal(n.readable().Commit(b.Height, b.Height))
		}
	}
	return response
}

// selection selects every entry of a block that is between two positions.
func (n *fakeNode) selection(height ledger.Height, from, stop ledger.Position) *api.Selection {
	b, s := n.readable().Block(height), &api.Selection{Commit: ledger.Marshal(n.readable().Commit(height, height))}
	packs := map[int]*api.SelectedPack{}
	for position := max(from, b.First); position < min(stop, b.End()); position++ {
		listing, index := b.Find(position)
		if packs[listing] == nil {
			packs[listing] = &api.SelectedPack{Placement: ledger.Marshal(ledger.NewPackTree(b.Packs).Place(listing))}
			s.Packs = append(s.Packs, packs[listing])
		}
		entries, tree, err := pack.Open(&b.Packs[listing].Pack)
		check(n.t, err)
		var path []byte
		for _, hash := range tree.Path(int(index)) {
			path = append(path, hash[:]...)
		}
		p := packs[listing]
		p.Indexes, p.Entries, p.Paths = append(p.Indexes, index), append(p.Entries, bytes.Clone(entries[index])), append(p.Paths, path)
	}
	if n.onSelection != nil && height == 4 {
		n.onSelection(s)
	}
	return s
}

func (n *fakeNode) span(height ledger.Height) ([]byte, error) {
	encoded, span := ledger.Marshal(n.readable().Span(height, height)), new(ledger.Span)
	if n.onSpan == nil {
		return encoded, nil
	}
	check(n.t, ledger.Unmarshal(encoded, span))
	if err := n.onSpan(span); err != nil || len(span.Blocks) == 0 {
		return nil, err
	}
	return ledger.Marshal(span), nil
}
