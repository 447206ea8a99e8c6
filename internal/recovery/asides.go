package recovery

import "path/filepath"

// SetAside lists the folders that applying the plan has set aside from a data folder, in this attempt or an earlier one.
func (p *Plan) SetAside(dir string) ([]string, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	return setAsideBefore(dir, p.Era())
}
