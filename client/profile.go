package client

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// A Profile is what a client needs to find a cluster, trust it and be trusted by it.
type Profile struct {
	Genesis     *ledger.Genesis
	Root        *x509.Certificate // of the root key in Genesis, or of one that a recovery has named
	Certificate *x509.Certificate // the client's own, which names its hospital and rights
	Key         ed25519.PrivateKey
	Enrolment   *ledger.Enrolment // only operators have one, and sign with it

	// Charter, if set, is an anchored charter. The client then begins with that round's acceptors, and not with the founders.
	Charter *ledger.Charter

	// Addresses are "host:port" of some nodes. One that answers is enough.
	Addresses []string
	// CacheFile, if set, is where the members' last known addresses are kept, so
	// that the profile still works when all the nodes that it names are gone.
	CacheFile string
	// LineageDir, if set, is a folder for the charters that clients have verified, so that none is fetched twice.
	// Those before an anchor are copied there in the background, since an audit may need any of them.
	// What is there is trusted as genesis is.
	LineageDir string
	// KeptDir, if set, is a folder for the commits that nodes of two hospitals have not yet confirmed, and for the
	// highest one, with the newest charters. If a node has lied, that is the evidence for `kestrel audit`. It holds no patient data, takes under 10 MB
	// for each running client, and may be shared. Without it a client still confirms, but forgets all when it ends.
	KeptDir string
	// CertificateFile, if set, is read for each new connection, so that a
	// certificate that is renewed there needs no restart.
	CertificateFile string
}

// profileFile is a profile's TOML form.
type profileFile struct {
	Genesis     string   `toml:"genesis"`
	Root        string   `toml:"root"`
	Certificate string   `toml:"certificate"`
	Key         string   `toml:"key"`
	Enrolment   string   `toml:"enrolment"`
	Addresses   []string `toml:"addresses"`
	Kept        string   `toml:"kept"`
}

// LoadProfile reads a profile, in which paths are relative to its own folder:
//
//	genesis     = "genesis.json"
//	root        = "root.pem"
//	certificate = "certificate.pem"
//	key         = "key.pem"
//	enrolment   = "enrolment.json" # operators only
//	addresses   = ["log.north.example:7400"]
//	kept        = "/var/lib/pharmacy/kestrel" # optional
//
// Its Charter is the file of path with ".charter" added, if there is one.
// Its CacheFile is path with ".members" added. Unless it sets kept, its KeptDir is path with ".kept" added.
// Its LineageDir is inside its KeptDir, so that an audit of that one folder has every charter that the commits need.
func LoadProfile(path string) (*Profile, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	var f profileFile
	meta, err := textfile.DecodeTOML(text, &f)
	switch {
	case err != nil:
		return nil, fmt.Errorf("profile %s: %w", path, err)
	case len(meta.Undecoded()) > 0:
		return nil, fmt.Errorf("profile %s: unknown setting %q", path, meta.Undecoded()[0].String())
	case f.Genesis == "" || f.Root == "" || f.Certificate == "" || f.Key == "":
		return nil, fmt.Errorf("profile %s: it must set genesis, root, certificate and key", path)
	}
	p, err := f.load(filepath.Dir(path))
	if err == nil {
		p.Charter, err = loadCharter(path + ".charter")
	}
	if err != nil {
		return nil, fmt.Errorf("profile %s: %w", path, err)
	}
	p.CacheFile = path + ".members"
	p.KeptDir = cmp.Or(p.KeptDir, path+".kept")
	log := p.Genesis.ID()
	p.LineageDir = filepath.Join(p.KeptDir, fmt.Sprintf("lineage-%x", log[:8]))
	return p, nil
}

func (f *profileFile) load(dir string) (*Profile, error) {
	in := func(name string) string {
		if name == "" || filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(dir, name)
	}
	data, err := textfile.Read(in(f.Genesis))
	if err != nil {
		return nil, err
	}
	genesis, err := ledger.ParseGenesis(data)
	if err != nil {
		return nil, err
	}
	c, err := enrol.Load(enrol.Files{Root: in(f.Root), Certificate: in(f.Certificate), Key: in(f.Key), Enrolment: in(f.Enrolment)})
	if err != nil {
		return nil, err
	}
	return &Profile{
		Genesis: genesis, Root: c.Root, Certificate: c.Certificate, Key: c.PrivateKey, Enrolment: c.Enrolment,
		Addresses: f.Addresses, CertificateFile: in(f.Certificate), KeptDir: in(f.Kept),
	}, nil
}

func (p *Profile) credentials() (*enrol.Credentials, error) {
	if p.Genesis == nil || p.Root == nil || p.Certificate == nil || len(p.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("it needs a genesis, a root, a certificate and a key")
	}
	c, err := enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate, Enrolment: p.Enrolment})
	if err != nil {
		return nil, err
	}
	c.RenewFrom(p.CertificateFile)
	return c, p.Genesis.Check()
}

// addresses lists everywhere that a node may be found.
func (p *Profile) addresses() []string {
	cached, _ := os.ReadFile(p.CacheFile) // the cache is only a hint
	addresses := slices.Concat(strings.Fields(string(cached)), p.Addresses)
	for _, f := range p.Genesis.Founders {
		addresses = append(addresses, f.ClientAddress)
	}
	return addresses
}

// saveCache writes the cache file, if it can: a profile may well be read-only. It waits for no sync. So it writes over
// the old list and never shortens the file, since a power cut would leave a new or a truncated file empty.
func saveCache(path string, addresses []string) {
	old, _ := os.ReadFile(path)
	if path == "" || slices.Equal(strings.Fields(string(old)), addresses) {
		return
	}
	text := strings.Join(addresses, "\n") + "\n"
	text += strings.Repeat("\n", max(0, len(old)-len(text)))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if (errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist)) && os.Remove(path) == nil { // another user's, as after sudo
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		_, _ = file.WriteString(text) // in one call, as many processes may share one profile
		_ = file.Close()
	}
}
