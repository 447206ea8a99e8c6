package setup

import (
	"fmt"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/node/birthmark"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// scopedRecoveryFile is a recovery with no entries in it, which is all that a scoped node may be sent.
const scopedRecoveryFile = "scoped-" + recoveryFile

// RecoverNode applies a recovery to a stopped node, whose key is in keyDir. No entry of the recovery reaches a scoped node's folder.
func RecoverNode(plan *recovery.Plan, n *config.Node, keyDir string, history ...string) (recovery.Outcome, error) {
	if n.Credentials.Scoped && plan.HasOutlinesOff() {
		return recovery.Outcome{}, inputf("outlines are off, so %s, which is scoped, takes no recovery: erase this file, and start the node", n.Name)
	} else if n.Credentials.Scoped && len(history) > 0 {
		return recovery.Outcome{}, inputf("%s is scoped, so it takes no other node's history: leave out --history", n.Name)
	} else if n.Credentials.Scoped {
		plan = withoutEntries(plan)
	} else if !n.GatewayOnly && plan.IsOutlinesOnly(n.Genesis) {
		return recovery.Outcome{}, inputf("this is the copy for scoped nodes, which has no entries, and %s is not scoped: ask the registrar for "+recoveryFile, n.Name, plan.Era())
	}
	keys, err := logkey.Load(disk.Folder{FS: vfs.OS{}, Dir: n.DataDir}) // the folder may be about to be set aside
	if err != nil {
		return recovery.Outcome{}, err
	}
	outcome, err := plan.Apply(n.Genesis, n.Credentials.Key, n.DataDir, keyDir, history...)
	if err == nil {
		err = AddLogKeys(n, keys.With(true, plan.Keys...))
	}
	if err == nil {
		err = inherit(plan, n, history)
	}
	if err == nil && !outcome.Already { // nothing is newer than a new era
		err = birthmark.Adopt(keyDir, n.DataDir)
	}
	return outcome, err
}

// outlinesWereOff reports whether outlines were off in any block or era that a recovery may give up.
func outlinesWereOff(later []*state.Membership, eras signedEras) bool {
	off := slices.ContainsFunc(later, func(m *state.Membership) bool { return m.OutlinesOff })
	for _, era := range eras {
		off = off || state.EndsOutlines(era.Changes)
	}
	return off
}

func withoutEntries(plan *recovery.Plan) *recovery.Plan {
	outlines := func(spans []ledger.Span) (stripped []ledger.Span) {
		for _, span := range spans {
			span.Blocks = slices.Clone(span.Blocks)
			for i, b := range span.Blocks {
				span.Blocks[i] = b.Outline()
			}
			stripped = append(stripped, span)
		}
		return stripped
	}
	stripped := *plan
	stripped.Spans, stripped.Earlier = outlines(plan.Spans), outlines(plan.Earlier)
	stripped.Keys = nil
	return &stripped
}

// writeScopedRecovery writes the scoped nodes' copy of a plan, if any is enrolled, and returns its name.
// With outlines off there is none. A light node has no blocks of its own, and learns of an era as a client does.
func (c *Consortium) writeScopedRecovery(plan *recovery.Plan) (path string, _ error) {
	holders, err := c.holders()
	if err != nil || plan.HasOutlinesOff() || !slices.ContainsFunc(holders, func(h holder) bool { return h.Node && h.Scoped }) {
		return "", err
	}
	name := fmt.Sprintf(scopedRecoveryFile, plan.Era())
	return filepath.Join(c.dir, name), writeFiles(c.dir, file{name, ledger.Marshal(withoutEntries(plan)), secret})
}
