package recovery

import "path/filepath"

// SetAside lists the folders that applying the plan has set aside from a data folder, in this attempt or an earlier one.
func (p *Plan) SetAside(dir string) ([]string, error) {
	return setAsideBefore(filepath.Clean(dir), p.Era())
}
