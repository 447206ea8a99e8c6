package rehearsal

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/tools/bench"
)

// settleSeconds is how long after its release a replacement is still blamed for what writers feel.
const settleSeconds = 3

// A Report is the figures of a whole rehearsal.
type Report struct {
	*bench.Sum
	Replacements []Replacement `json:"replacements"`
	Healthy      bool          `json:"healthy"` // at the end
	Problems     []string      `json:"problems"`
	Silent       []string      `json:"silent_replicas"`

	Usage map[string]*Usage `json:"usage"` // by role
	Archive

	missing error
}

// Gather adds up the results that the machines have left, anywhere below a folder.
func (p *Plan) Gather(dir string) (*Report, error) {
	var desk Desk
	var shares []*bench.Result
	var usages []*Usage
	var archives []*Archive
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		var into any
		switch name := filepath.Base(path); {
		case name == deskFile:
			into = &desk
		case strings.HasPrefix(name, "hospital-") && filepath.Ext(name) == ".json":
			shares = append(shares, new(bench.Result))
			into = shares[len(shares)-1]
		case strings.HasPrefix(name, usagePrefix):
			usages = append(usages, new(Usage))
			into = usages[len(usages)-1]
		case strings.HasPrefix(name, archivePrefix):
			archives = append(archives, new(Archive))
			into = archives[len(archives)-1]
		default:
			return err
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, json.Unmarshal(data, into))
	})
	if err != nil || len(shares) == 0 {
		return nil, errors.Join(err, fmt.Errorf("no hospital's results could be read below %s", dir))
	}
	r := &Report{Sum: bench.Add(shares, len(p.Hospitals)), Replacements: desk.Replacements, Usage: byRole(usages), Archive: joinArchives(archives)}
	if len(shares) != len(p.Hospitals) || desk.Last == nil {
		r.missing = fmt.Errorf("there are results from %d of %d hospitals, and from the desk: %v", len(shares), len(p.Hospitals), desk.Last != nil)
	} else {
		r.Healthy, r.Problems, r.Silent = desk.Last.Healthy, desk.Last.Problems, desk.Last.SilentReplicas
	}
	for i := range r.Replacements {
		swap := &r.Replacements[i]
		from, to := max(0, int(swap.AtS)-1), int(swap.AtS+swap.ReleasedMS/1000)+settleSeconds
		if windows := r.Windows[min(from, len(r.Windows)):min(to, len(r.Windows))]; len(windows) > 0 {
			swap.WorstWindowRatio = slices.Min(windows)
		}
		for _, s := range r.Series[min(from, len(r.Series)):min(to+1, len(r.Series))] {
			swap.WorstSecondP99MS = max(swap.WorstSecondP99MS, s.P99MS)
		}
	}
	return r, nil
}

// Err is nil only if every machine reported, every append was right, and every replacement finished.
func (r *Report) Err() error {
	err := errors.Join(r.missing, r.Sum.Err())
	for _, swap := range r.Replacements {
		if swap.Failure != "" {
			err = errors.Join(err, fmt.Errorf("the replacement at %.0f s: %s", swap.AtS, swap.Failure))
		}
	}
	return err
}
