// Command kestrel-pkcs11 keeps a consortium's root keys in a PKCS #11 token. It is the external signer that `kestrel consortium` runs,
// and is a program of its own because a token's module needs cgo.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/textfile"
)

const usage = `usage: kestrel-pkcs11 TOKEN.toml generate|import|public|sign root|p256-root

  generate  makes the key inside the token, from which it cannot be read
  import    takes the key on standard input, from kestrel consortium export-root
  public    prints the public key
  sign      signs standard input

TOKEN.toml, whose relative paths start from its folder:

  module = "/usr/lib/softhsm/libsofthsm2.so"
  token = "meridian"   # the token's label
  pin_file = "pin"
  prefix = "kestrel"   # of the keys' labels; optional`

func main() {
	args := os.Args[1:]
	if len(args) != 3 || !slices.Contains([]string{"generate", "import", "public", "sign"}, args[1]) ||
		args[2] != enrol.RootKeyName && args[2] != enrol.P256RootKeyName {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	s, err := readSettings(args[0])
	if err == nil {
		err = run(s, args[1], args[2])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "kestrel-pkcs11:", err)
		os.Exit(1)
	}
}

// settings say which token to use.
type settings struct {
	Module  string `toml:"module"`
	Token   string `toml:"token"`
	PINFile string `toml:"pin_file"`
	Prefix  string `toml:"prefix"`

	pin string
}

func readSettings(path string) (*settings, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	s := &settings{Prefix: "kestrel"}
	switch meta, err := textfile.DecodeTOML(text, s); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case len(meta.Undecoded()) > 0:
		return nil, fmt.Errorf("%s: there is no setting %s", path, meta.Undecoded()[0])
	case s.Module == "" || s.Token == "" || s.PINFile == "":
		return nil, fmt.Errorf("%s needs module, token and pin_file", path)
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	for _, named := range []*string{&s.Module, &s.PINFile} {
		if !filepath.IsAbs(*named) {
			*named = filepath.Join(dir, *named)
		}
	}
	pin, err := textfile.Read(s.PINFile)
	if err != nil {
		return nil, err
	}
	s.pin = strings.TrimSpace(string(pin))
	if s.pin == "" { // a wrong PIN counts towards locking the token
		return nil, errors.New(s.PINFile + " is empty")
	}
	return s, nil
}
