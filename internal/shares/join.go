package shares

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Join returns the secret that the shares at some paths open. A folder stands for its files whose names end in .HOLDS.share.
// It refuses if any share is bad, repeated, or of another key or split, and names each such file, so that no custodian's loss goes unseen.
// The caller must compare the secret with the public key that it trusts.
func Join(holds string, paths []string) ([]byte, Label, error) {
	files, err := expand(holds, paths)
	if err != nil {
		return nil, Label{}, err
	}
	var faults []error
	var sound []held
	for _, path := range files {
		switch s, err := Read(path); {
		case err != nil:
			faults = append(faults, err)
		case s.Holds != holds:
			faults = append(faults, fmt.Errorf("%s: it is a share of the %q key, not of the %s key", path, s.Holds, holds))
		default:
			sound = append(sound, held{s, path})
		}
	}
	some, strays := ofOneSplit(sound)
	faults = append(faults, strays...)
	if len(faults) > 0 {
		return nil, Label{}, errors.Join(faults...)
	}
	if first := some[0]; len(some) < first.Need {
		return nil, Label{}, fmt.Errorf("the %s key needs %d shares, and has %d: its custodians are %s", holds, first.Need, len(some), strings.Join(first.Custodians, ", "))
	}
	secret, err := open(some)
	if err != nil {
		return nil, Label{}, fmt.Errorf("the shares do not open the %s key: %w", holds, err)
	}
	return secret, some[0].Label, nil
}

// A held share is one with the file that it came from.
type held struct {
	Share
	path string
}

// ofOneSplit returns the distinct shares of the split that most files are of, and an error for each other file.
func ofOneSplit(all []held) (some []Share, strays []error) {
	var usual held
	count := map[string]int{}
	for _, h := range all {
		count[h.Fingerprint]++
		if count[h.Fingerprint] > count[usual.Fingerprint] {
			usual = h
		}
	}
	firstAt := map[int]string{}
	for _, h := range all {
		switch first, repeated := firstAt[h.Number]; {
		case h.Public != usual.Public:
			strays = append(strays, fmt.Errorf("%s: it is a share of another key than %s is, made for %q", h.path, usual.path, h.Log))
		case h.Fingerprint != usual.Fingerprint:
			strays = append(strays, fmt.Errorf("%s: it is from another split than %s, and shares of two splits do not combine", h.path, usual.path))
		case repeated:
			strays = append(strays, fmt.Errorf("%s: it repeats the share of %s, which %s holds", h.path, h.Custodian(), first))
		default:
			firstAt[h.Number] = h.path
			some = append(some, h.Share)
		}
	}
	return some, strays
}

// In returns the paths of a folder's shares of one key.
func In(dir, holds string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		// macOS writes a hidden twin of each file to a memory stick.
		if name := entry.Name(); strings.HasSuffix(name, "."+holds+".share") && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths, err
}

// expand replaces each folder with its shares, and returns at least one path.
func expand(holds string, paths []string) (files []string, _ error) {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			files = append(files, path)
			continue
		}
		inside, err := In(path, holds)
		if err != nil {
			return nil, err
		}
		if len(inside) == 0 {
			return nil, fmt.Errorf("%s has no file whose name ends in .%s.share", path, holds)
		}
		files = append(files, inside...)
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no share of the %s key was given", holds)
	}
	return files, nil
}
