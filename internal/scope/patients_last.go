package scope

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// After lost disks, one hospital may be alone in having the sets of blocks whose outlines are gone. Nothing can confirm that copy.
// It is taken once every other seated node has said that it lacks those sets for good. A node that is silent, or still reading,
// may have a copy that differs, so it is awaited. The last copy fills only the hole, and replaces nothing that the node has.

var (
	errLacks  = errors.New("it has no sets of patients for that block")
	errNotYet = errors.New("it is still reading its sets of patients")
)

// A refusal is a source's last word on the sets through some block. It stands while the source is silent.
type refusal struct {
	through ledger.Height
	err     error
}

// A lastCopy finds whether the sources' answers for one page show that only one hospital has it.
type lastCopy struct {
	holder   *state.Member
	page     *copyPage
	rivalled bool     // two hospitals have a page
	doubted  bool     // a seated node refused, and did not say that it lacks the sets
	silent   []string // seated nodes that have yet to say
}

// notePage passes over a scoped node, since sets of its own making could grant it every patient.
func (l *lastCopy) notePage(m *state.Member, page *copyPage) {
	switch {
	case m.Scoped:
	case l.page == nil:
		l.holder, l.page = m, page
	case l.holder.Enrolment.Hospital != m.Enrolment.Hospital:
		l.rivalled = true
	}
}

func (l *lastCopy) noteFailure(m *state.Member, err error) {
	switch {
	case !m.Seated() || errors.Is(err, errLacks):
	case err == nil || refusesForGood(err):
		l.doubted = true
	default:
		l.silent = append(l.silent, m.Name())
	}
}

// refusesForGood reports whether a source's error is one that no release should wait out. A node that is busy or starting may yet give a page.
// One of release 0a5b7b2 says only that its sets are incomplete.
func refusesForGood(err error) bool {
	code := connect.CodeOf(err)
	passing := code == connect.CodeUnavailable || code == connect.CodeResourceExhausted || code == connect.CodeDeadlineExceeded
	return errors.Is(err, errLacks) || connect.IsWireError(err) && (!passing || strings.Contains(err.Error(), ErrIncomplete.Error()))
}

// keepsNone reports whether this node has no sets, and no reason to begin them.
func (p *Patients) keepsNone() bool {
	if p.needed() {
		return false
	}
	files, err := p.config.Folder.List(runsDir)
	return err == nil && len(files) == 0
}
