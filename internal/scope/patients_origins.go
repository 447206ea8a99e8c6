package scope

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A hole does not count for a hospital that had not written by its end. A new node knows only who has written by now, so it asks older ones.

// writersBy answers another node. The sets tell of the blocks since this one began them.
func (p *Patients) writersBy(ctx context.Context, height ledger.Height) (*api.CopyPatientsResponse, error) {
	v := p.view.Load()
	hole, _ := v.holeBelow(height)
	if v.high < height || v.era != p.era() || min(hole.high, height) > v.origins.tip.Height {
		return nil, ErrIncomplete
	}
	res := &api.CopyPatientsResponse{Writers: slices.Clone(v.origins.hospitals)}
	if height <= v.origins.tip.Height {
		return res, nil
	}
	last, err := p.header(ctx, height)
	if err != nil {
		return nil, err
	}
	runs := slices.DeleteFunc(slices.Clone(v.runs), func(r run) bool { return r.extent().Low > height })
	for _, hospital := range slices.DeleteFunc(hospitalsOf(runs), func(h string) bool { return slices.Contains(res.Writers, h) }) {
		for r, err := range mergedRows(runs, p.parting(), hospital, pack.KeyHash{}) {
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, err
			} else if r.first < last.End() {
				res.Writers = append(res.Writers, hospital)
				break
			}
		}
	}
	return res, nil
}

// narrowOrigins leaves out each hospital that had not written by a height, on the word of this node's own hospital or of two others.
func (p *Patients) narrowOrigins(ctx context.Context, height ledger.Height) error {
	known := p.view.Load().origins
	if known.tip.Height < height {
		return nil
	}
	c := newCopier(&p.config)
	writers, clearedBy := slices.Clone(known.hospitals), map[string]string{}
	for _, m := range c.sources {
		res, err := ask.Within(ctx, wholeWithin, func(ctx context.Context) (*api.CopyPatientsResponse, error) {
			return p.config.Source(m).CopyPatients(ctx, &api.CopyPatientsRequest{WritersBy: uint64(height)})
		})
		if err != nil {
			continue
		}
		speaker := c.speaker(m)
		writers = slices.DeleteFunc(writers, func(hospital string) bool {
			if hospital == state.AnyHospital || lists(res.Writers, hospital) {
				return false
			}
			first := clearedBy[hospital]
			clearedBy[hospital] = speaker.Hospital
			return speaker.Suffices() || speaker.Seconds(first)
		})
	}
	if len(writers) == len(known.hospitals) {
		return nil
	}
	last, err := p.header(ctx, height)
	if err != nil {
		return err
	}
	narrowed := &origins{formatVersion, last.Tip(), writers}
	if err := disk.ReplaceItems(p.config.Folder, originsFile, narrowed); err != nil {
		return err
	}
	p.change(func(v *view) { v.origins = narrowed })
	return nil
}
