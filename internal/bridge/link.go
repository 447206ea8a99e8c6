package bridge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Review is what both bridges say of a link, and of an undo. The log judges no order by another.
func Review(undo bool) string {
	if undo {
		return "orders since the link may rest on the other patient's, so have a pharmacist review both charts"
	}
	return "the two charts may have orders that conflict, so have a pharmacist review them together"
}

// A LinkLog is what [Linker] needs of the cluster.
type LinkLog interface {
	NoteLog
	Link(context.Context, client.LinkRequest) (*client.LinkResult, error)
	Unlink(context.Context, client.LinkRequest) (*client.LinkResult, error)
}

// A Linker makes and undoes links for senders, who may send a request again at any time.
// The log never makes a link again that was undone. So only an undo needs a note, which ties it to the link that it first met.
type Linker struct{ Log LinkLog }

const (
	undoNote = "undoes"
	// noLink is the note of an undo that met no link. It was refused, so no resend may undo one that is made later.
	noLink = ledger.Position(math.MaxUint64)
)

// ErrLinkedAgain reports the resend of an undo, whose keys have been linked since it first came.
var ErrLinkedAgain = fmt.Errorf("%w: the same request has come before, and the two have been linked since", client.ErrLinkRefused)

// Change links two keys, or undoes their link. The name is the same for every resend of the request.
// A refusal is [client.ErrLinkRefused]. After any other error the change may or may not be in the log.
func (l Linker) Change(ctx context.Context, name string, request client.LinkRequest, undo bool) (result *client.LinkResult, err error) {
	if undo {
		result, err = l.unlink(ctx, name, request)
	} else {
		request.AnyKeys = true // no person has typed them, and a registry's merge may come before the hospital's first order
		result, err = l.Log.Link(ctx, request)
	}
	if errors.Is(err, ErrNoteDiscarded) {
		return nil, fmt.Errorf("%w: %s, so it may be a resend: undo the link with kestrel link undo", client.ErrLinkRefused, err.Error())
	}
	return result, err
}

func (l Linker) unlink(ctx context.Context, name string, request client.LinkRequest) (*client.LinkResult, error) {
	found, err := ChartOf(ctx, l.Log, request.Old, true)
	if err != nil {
		return nil, err
	}
	pair := []client.KeyHash{client.HashKey(request.Old), client.HashKey(request.Survivor)}
	i := slices.IndexFunc(found.Chart.Links, func(l client.ChartLink) bool {
		return slices.Contains(pair, l.Keys[0]) && slices.Contains(pair, l.Keys[1])
	})
	last := client.ChartLink{Position: noLink, Undone: true}
	if i >= 0 {
		last = found.Chart.Links[i]
	}
	name = fmt.Sprintf("%s undoes %x", name, pair)
	book := Notes{Log: l.Log, Window: math.MaxUint64}
	notes, err := book.Of(ctx, name, found.AsOf.Position, false)
	if err == nil && len(notes) == 0 {
		notes, err = book.Add(ctx, name, found.AsOf.Position, Note{Kind: undoNote, Detail: strconv.AppendUint(nil, uint64(last.Position), 10)})
	}
	if err != nil {
		return nil, err
	} else if len(notes) == 0 {
		return nil, fmt.Errorf("%w: the index lacks a note that has just been appended", client.ErrUnavailable)
	}
	met, _ := strconv.ParseUint(string(notes[0].Detail), 10, 64) // a note of another form undoes nothing
	request.MadeAt = new(ledger.Position(met))
	if !last.Undone && (last.Position > *request.MadeAt || *request.MadeAt == noLink) {
		return nil, ErrLinkedAgain
	}
	return l.Log.Unlink(ctx, request)
}

// A ChartLog is what [ChartOf] needs of the cluster.
type ChartLog interface {
	Hospital() string
	Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error)
}

// ChartOf returns a history that has a key's chart, and no entry. It needs no user, and no archive.
func ChartOf(ctx context.Context, log ChartLog, key string, fresh bool) (*client.History, error) {
	return log.Lookup(ctx, key, client.LookupOptions{Fresh: fresh, From: math.MaxUint64, Origin: log.Hospital(), OwnWord: true, AcrossLinks: true})
}

// RefusedWhileLinked is the kind of note on a request that a linked chart has kept out. An undo may take away the entry in its way.
const RefusedWhileLinked = "refused-while-linked"

// NoteRefusalWhileLinked reports whether a refusal by a linked chart is now final. It is if the note has come before any undo:
// a copy that an undo would let in has looked its patient up since, and so sees the note.
// A copy that meets the note cannot tell whether it came in time, so it must be left unsettled, and not refused.
func (n Notes) NoteRefusalWhileLinked(ctx context.Context, log ChartLog, request, key string, asOf, changed ledger.Position) (final bool, _ error) {
	if _, err := n.Add(ctx, request, asOf, Note{Kind: RefusedWhileLinked}); err != nil && !errors.Is(err, ErrNoteDiscarded) {
		return false, err
	}
	now, err := ChartOf(ctx, log, key, true)
	return err == nil && now.Chart.Changed == changed, err
}

// HasKind reports whether one of the notes is of a kind.
func HasKind(notes []Note, kind string) bool {
	return slices.ContainsFunc(notes, func(n Note) bool { return n.Kind == kind })
}
