package scope

import (
	"cmp"
	"context"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Lasts reports whether a hospital's entry of the given time still grants it a block's entries on the same key.
func Lasts(since uint64, block *ledger.Header, scopes *state.Scopes) bool {
	return since >= horizon(block, scopes)
}

// Treats reports whether a key is a hospital's patient at the end of the log. If so, it applies the limit on gains, as [Patients.Admit] does.
func (p *Patients) Treats(ctx context.Context, hospital string, key pack.KeyHash) (treats bool, _ error) {
	head, _ := p.config.Head()
	var by visit
	err := p.ask(ctx, head.Height, func(v *view) (err error) {
		j := p.judge(v, hospital, head)
		if by, treats, err = j.find(&entryKey{key, true}, head.End()); treats {
			return nil
		}
		return cmp.Or(err, j.doubt)
	})
	if !treats || p.config.Scoped { // a scoped node gives only what its sources have admitted
		return treats, err
	}
	return true, p.gains.admit(hospital, key, by, time.Now())
}
