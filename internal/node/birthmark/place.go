package birthmark

import (
	"errors"
	"os"
	"path/filepath"
)

// A Place is where a node keeps a birthmark, and the files that it speaks for.
type Place struct {
	Dir    string
	Prefix string // of the files' names
}

// Path returns that of the birthmark.
func (p Place) Path() string { return filepath.Join(p.Dir, p.Prefix+name) }

// Outside returns a node's places outside its data folder: that of its configuration, which may be read-only
// or made anew at each start, and then the one beside the data folder.
func Outside(home, data string) []Place {
	places := []Place{{Dir: home}}
	data = filepath.Clean(data)
	if filepath.Dir(data) != filepath.Clean(home) {
		places = append(places, Place{filepath.Dir(data), filepath.Base(data) + "."})
	}
	return places
}

// Adopt removes those of a node's birthmarks that are copies, once its files are known not to be old.
func Adopt(home, data string) (err error) {
	for _, place := range append(Outside(home, data), Place{Dir: data}) {
		if Judge(place.Path()) == Copy {
			err = errors.Join(err, os.Remove(place.Path()))
		}
	}
	return err
}
