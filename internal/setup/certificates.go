package setup

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A Certificate describes the latest one that was issued to a name.
type Certificate struct {
	Name     string     `json:"name"`
	Hospital string     `json:"hospital"`
	Rights   []string   `json:"rights"`
	Key      ledger.Key `json:"key"`
	Expires  time.Time  `json:"expires"`
}

// Certificates lists those in a consortium's folder, the soonest to expire first. It does not read the root key.
func Certificates(dir string) ([]Certificate, error) {
	c, err := OpenToRecover(dir)
	if err != nil {
		return nil, err
	}
	holders, err := c.holders()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var list []Certificate
	for _, h := range holders {
		list = append(list, Certificate{h.Name, h.Hospital, h.Rights(), h.Key, h.expires})
	}
	slices.SortStableFunc(list, func(a, b Certificate) int { return a.Expires.Compare(b.Expires) })
	return list, nil
}
