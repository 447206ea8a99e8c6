package hl7

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/ledger"
)

// A merge is never appended. It becomes a link between two keys, which has no demographics, and which can be undone.

const (
	// maxPairs bounds the commits that one message costs.
	maxPairs = 16
	// evnOperator is the field of EVN that names who made the change.
	evnOperator = 5
)

// A merge is what an A40, A47, A24 or A37 asks for.
type merge struct {
	pairs []pair
	undo  bool
}

type pair struct{ old, survivor string }

func (m message) isMerge() bool {
	return m.code() == "ADT" && slices.Contains([]string{"A40", "A47", "A24", "A37"}, m.trigger())
}

// mergeIn reads each MRG with the PID before it, or in an A24 and an A37 each two PID segments.
func (in Inbound) mergeIn(m message) (*merge, error) {
	found := &merge{undo: m.trigger() == "A37"}
	second := "MRG"
	if found.undo || m.trigger() == "A24" {
		second = "PID"
	}
	errShape := fmt.Errorf("an %s needs 1 to %d pairs of a PID and then a %s", m.trigger(), maxPairs, second)
	pid, paired := "", true
	for _, segment := range m {
		switch name := piece(segment, "|", 0); {
		case name == segment, name != "PID" && name != "MRG":
		case name == "PID" && paired:
			pid, paired = segment, false
		case name != second || pid == "" || len(found.pairs) == maxPairs:
			return nil, errShape
		default:
			p, err := in.pairOf(pid, segment)
			if err != nil {
				return nil, fmt.Errorf("pair %d: %w", len(found.pairs)+1, err)
			}
			found.pairs, paired = append(found.pairs, p), true
		}
	}
	if !paired || len(found.pairs) == 0 {
		return nil, errShape
	}
	return found, nil
}

// pairOf takes the survivor's PID, and the old patient's MRG or PID. The survivor's may list the old identifier too.
func (in Inbound) pairOf(pid, other string) (p pair, err error) {
	field, olds := "PID-3", piece(other, "|", 3)
	if strings.HasPrefix(other, "MRG") {
		field, olds = "MRG-1", piece(other, "|", 1)
	}
	keyIn := func(identifiers string) (string, error) {
		return message{"PID|||" + identifiers}.patient(in.Authority, in.IdentifierType)
	}
	if p.old, err = keyIn(olds); err != nil {
		return p, fmt.Errorf("%s. Only identifiers that the hospitals share are linked", strings.ReplaceAll(err.Error(), "PID-3", field))
	}
	survivors := strings.Split(piece(pid, "|", 3), "~")
	if p.survivor, err = keyIn(strings.Join(survivors, "~")); err != nil {
		p.survivor, err = keyIn(strings.Join(unlessAll(survivors, func(identifier string) bool { return piece(identifier, "^", 0) == p.old }), "~"))
	}
	assigner := func(identifiers string) string { return piece(piece(identifiers, "~", 0), "^", 3) }
	if err == nil && in.Authority == "" && assigner(olds) != assigner(survivors[0]) {
		err = fmt.Errorf("the first identifiers in PID-3 and in the other patient's %s have different assigning authorities, so one may be the hospital's own", field)
	}
	return p, err
}

// A pairAnswer is the fate of one pair.
type pairAnswer struct {
	result  *client.LinkResult // nil if it is refused, or its two keys are the same
	refusal error
}

// takeMerge tries every pair, in order. After an error any of them may or may not be in the log, and a resend changes none twice.
func (s *server) takeMerge(ctx context.Context, o order) (answer, error) {
	if a, err := s.answerMergeEcho(ctx, o); a != nil || err != nil {
		return *cmp.Or(a, new(answer)), err
	}
	request := client.LinkRequest{User: recordable(o.operator()), Reason: recordable("HL7 " + o.trigger() + " " + o.header(mshControlID))}
	var fates []pairAnswer
	for _, p := range o.merge.pairs {
		var fate pairAnswer
		if p.old != p.survivor {
			request.Old, request.Survivor = p.old, p.survivor
			timed, cancel := s.timed(ctx)
			fate.result, fate.refusal = s.linker.Change(timed, o.noteName(), request, o.merge.undo)
			cancel()
		} else if o.merge.undo {
			fate.refusal = fmt.Errorf("%w: both patients have one identifier, and their entries cannot be told apart", client.ErrLinkRefused)
		}
		if fate.refusal != nil && !errors.Is(fate.refusal, client.ErrLinkRefused) {
			return answer{}, fate.refusal
		}
		fates = append(fates, fate)
	}
	return o.merge.answer(fates), nil
}

// answer is AA only if every pair stands as asked.
func (m *merge) answer(fates []pairAnswer) answer {
	a, texts, changed := answer{status: "AA"}, make([]string, len(fates)), false
	done := map[bool]string{false: "linked", true: "unlinked"}[m.undo]
	for i, f := range fates {
		switch {
		case f.refusal != nil:
			a.status, a.code = "AE", codeLocked
			texts[i] = "not " + done + strings.TrimPrefix(f.refusal.Error(), client.ErrLinkRefused.Error()) + adviceOn(f.refusal)
		case f.result == nil:
			texts[i] = "both have one shared identifier, so there is nothing to link"
		case f.result.Already:
			texts[i], changed = fmt.Sprintf("already %s at position %d", done, f.result.Position), true
		default:
			texts[i], changed = fmt.Sprintf("%s at position %d", done, f.result.Position), true
		}
		if len(fates) > 1 {
			texts[i] = "pair " + strconv.Itoa(i+1) + ": " + texts[i]
		}
	}
	if changed { // a resend asks too, since the first answer may be lost
		texts = append(texts, bridge.Review(m.undo))
	}
	a.text = strings.Join(texts, "; ")
	return a
}

func adviceOn(refusal error) string {
	switch {
	case errors.Is(refusal, client.ErrLinkUndone):
		return ": if they are one patient after all, run kestrel link --again"
	case errors.Is(refusal, bridge.ErrLinkedAgain):
		return ": to undo that link too, send a new control id"
	}
	return ""
}

// answerMergeEcho answers a delivered A24 or A37 that has come back, and returns nil for any other message. It must not undo a later link.
func (s *server) answerMergeEcho(ctx context.Context, o order) (*answer, error) {
	position, ok := o.deliveredFrom()
	if !ok || len(o.merge.pairs) != 1 {
		return nil, nil
	}
	ctx, cancel := s.timed(ctx)
	defer cancel()
	if end, err := s.index.End(ctx, true); err != nil || position >= end {
		return nil, err
	}
	link, err := s.linkAt(ctx, position)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEchoUnread, err)
	} else if link == nil || link.Undo != o.merge.undo || o.merge.pairs[0] != (pair{link.Old, link.Survivor}) {
		return nil, nil
	}
	return &answer{status: "AA", text: fmt.Sprintf("delivered from the log, and already appended at position %d", link.Position)}, nil
}

// readLinkAt returns nil if the bridge's key is given no link at a position.
func (s *server) readLinkAt(ctx context.Context, position ledger.Position) (*client.Link, error) {
	e, err := s.entryAt(ctx, position)
	if errors.Is(err, errNotOwed) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if _, isHalf := e.LinkHalf(); !isHalf {
		return nil, nil
	}
	link, err := s.Client.ReadLink(ctx, *e)
	return &link, err
}

// operator names the sending system, and the person who made the change, if the message says.
func (m message) operator() string {
	for _, evn := range m.segments("EVN") {
		if id := piece(piece(evn, "|", evnOperator), "^", 0); id != "" {
			return id + ", by " + m.user()
		}
	}
	return m.user()
}
