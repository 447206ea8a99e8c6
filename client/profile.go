package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"

	"example.com/kestrel/ledger"
)

// A Profile is what a client needs to find a cluster, trust it and be trusted by it.
type Profile struct {
	Genesis     *ledger.Genesis
	Root        *x509.Certificate // of the root key in Genesis
	Certificate tls.Certificate   // the client's own, with its key
	Enrolment   *ledger.Enrolment // only operators have one; [Client.Vouch] needs it

	// Addresses are "host:port" of some nodes. One that answers is enough.
	Addresses []string
	// CacheFile, if set, is where the members' last known addresses are kept, so
	// that the profile still works when all the nodes that it names are gone.
	CacheFile string
}

// profileFile is a profile's TOML form.
type profileFile struct {
	Genesis     string   `toml:"genesis"`
	Root        string   `toml:"root"`
	Certificate string   `toml:"certificate"`
	Key         string   `toml:"key"`
	Enrolment   string   `toml:"enrolment"`
	Addresses   []string `toml:"addresses"`
}

// LoadProfile reads a profile, in which paths are relative to its own folder:
//
//	genesis     = "genesis.json"
//	root        = "root.crt"
//	certificate = "pharmacy.crt"
//	key         = "pharmacy.key"
//	enrolment   = "enrolment.json" # operators only
//	addresses   = ["log.north.example:7400"]
//
// Its CacheFile is path with ".members" added.
func LoadProfile(path string) (*Profile, error) {
	var f profileFile
	meta, err := toml.DecodeFile(path, &f)
	switch {
	case err != nil:
		return nil, fmt.Errorf("profile %s: %w", path, err)
	case len(meta.Undecoded()) > 0:
		return nil, fmt.Errorf("profile %s: unknown setting %q", path, meta.Undecoded()[0].String())
	case f.Genesis == "" || f.Root == "" || f.Certificate == "" || f.Key == "":
		return nil, fmt.Errorf("profile %s: it must set genesis, root, certificate and key", path)
	}
	p, err := f.load(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	p.CacheFile = path + ".members"
	return p, nil
}

func (f *profileFile) load(dir string) (*Profile, error) {
	var err error
	read := func(name string) []byte {
		if name == "" {
			return nil
		}
		if !filepath.IsAbs(name) {
			name = filepath.Join(dir, name)
		}
		data, readErr := os.ReadFile(name)
		err = errors.Join(err, readErr)
		return data
	}
	genesis, root, certificate := read(f.Genesis), read(f.Root), read(f.Certificate)
	key, enrolment := read(f.Key), read(f.Enrolment)
	if err != nil {
		return nil, err
	}
	p := &Profile{Addresses: f.Addresses}
	if p.Genesis, err = ledger.ParseGenesis(genesis); err != nil {
		return nil, err
	}
	if p.Root, err = parseCertificate(root); err != nil {
		return nil, fmt.Errorf("%s: %w", f.Root, err)
	}
	if p.Certificate, err = tls.X509KeyPair(certificate, key); err != nil {
		return nil, fmt.Errorf("%s and %s: %w", f.Certificate, f.Key, err)
	}
	if enrolment != nil {
		if err := json.Unmarshal(enrolment, &p.Enrolment); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Enrolment, err)
		}
	}
	return p, nil
}

func parseCertificate(data []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(data)
	if block == nil {
		return nil, errors.New("it holds no PEM certificate")
	}
	return x509.ParseCertificate(block.Bytes)
}
