package hl7

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// An engine may pass a delivered message on to a bridge. That echo has the delivering bridge's control id, so no digest knows it for a resend.
// But it names its entry, in that id or in a ZKR segment.

var deliveryIDForm = regexp.MustCompile(`^(\d+)-[A-Z2-7]+$`)

var errEchoUnread = errors.New("this seems to be a delivered message, and its entry could not be read, which may need the archive: see kestrel status")

// hasDeliveryID reports whether a message's control id has the form of a delivered one.
func (m message) hasDeliveryID() bool {
	id := m.header(mshControlID)
	return len(id) == controlIDLetters && deliveryIDForm.MatchString(id)
}

// deliveredFrom returns the position of the entry that a message may have been delivered as.
func (m message) deliveredFrom() (_ ledger.Position, ok bool) {
	digits := ""
	if m.hasDeliveryID() {
		digits = piece(m.header(mshControlID), "-", 0)
	} else if places := m.segments("ZKR"); len(places) > 0 {
		digits = piece(places[len(places)-1], "|", 1)
	}
	position, err := strconv.ParseUint(digits, 10, 64)
	return ledger.Position(position), err == nil
}

// answerEcho answers an order that is a delivered message, and returns nil for any other.
// A reply of another type, such as a dispense, may keep the order's control id.
func (s *server) answerEcho(ctx context.Context, o order, history *history) (*answer, error) {
	position, ok := o.deliveredFrom()
	if !ok || position >= history.asOf.Position || o.firstCopy(history) != nil {
		return nil, nil
	}
	if may, err := s.mayRepeat(ctx, o, history, position); err != nil {
		return nil, fmt.Errorf("%w: %w", errEchoUnread, err)
	} else if !may {
		return nil, nil
	}
	e, err := s.entryAt(ctx, position)
	switch {
	case errors.Is(err, errNotOwed): // so it was not delivered here
		return nil, nil
	case errors.As(err, new(*client.GoneError)):
		return nil, fmt.Errorf("%w: this seems to have been delivered from position %d, which the log has discarded, so a person must settle it: "+
			"if it is new, give it another control id and no ZKR", client.ErrIncomplete, position)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errEchoUnread, err)
	}
	payload := bytes.TrimPrefix(e.Payload, []byte(byteOrderMark))
	original, malformed := parse(payload)
	switch {
	case malformed != nil || original.code() != o.code():
	case slices.Equal(original.body(), o.body()):
		return new(accept("delivered from the log, and already appended", history.asOf.Era, position, e.Origin)), nil
	case o.header(mshControlID) == deliveryID(e):
		return new(refuse(codeDuplicate, "the entry at position %d was delivered under this control id, and this message differs from it: "+
			"if it is new, give it a control id of its own", position)), nil
	}
	return nil, nil
}

// mayRepeat is false if the index shows that an order is no echo of the entry at a position. The order then needs neither that entry nor the archive.
func (s *server) mayRepeat(ctx context.Context, o order, history *history, position ledger.Position) (bool, error) {
	mayBe := func(original class) bool {
		difference := original ^ o.digest.class()
		return difference == 0 || difference == cancelling && o.hasDeliveryID()
	}
	if i := slices.IndexFunc(history.entries, func(e earlier) bool { return e.position == position && e.digest != nil }); i >= 0 {
		return mayBe(history.entries[i].digest.class()), nil
	}
	found, err := s.index.Lookup(ctx, o.key, client.LookupOptions{From: position, Before: position + 1, OwnWord: true, Briefs: client.BriefDigests, AcrossLinks: true, ChartAt: history.asOf.Position})
	if errors.As(err, new(*client.ScopeError)) { // only a read shows whether it was delivered
		return true, nil
	} else if err != nil {
		return false, err
	}
	return found.CompleteFrom > position || len(found.Entries) > 0 || slices.ContainsFunc(found.Briefs, func(b client.Brief) bool {
		hasClass := len(b.Digest) > 1 && b.Digest[0] == foreignDigest
		return len(b.Digest) > 0 && (!hasClass || mayBe(class(b.Digest[1])))
	}), nil
}

// body returns the segments that delivery and routing leave as they are.
func (m message) body() []string {
	return slices.DeleteFunc(slices.Clone(m[1:]), func(segment string) bool { return piece(segment, "|", 0) == "ZKR" })
}
