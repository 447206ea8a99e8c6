package setup

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

const (
	rootKeyFile = "root-key.pem"
	// RecoveryKeyFile holds a recovery key that is not split, as a trial's is not.
	RecoveryKeyFile    = "recovery-key.pem"
	recoveryPublicFile = "recovery-public.json"
	issuedDir          = "issued"
)

// A Consortium is the folder that holds the root key, genesis, and a folder
// issued/NAME for every key enrolled.
type Consortium struct {
	dir       string
	authority *enrol.Authority
	cache     issuedCache
}

// Open reads a consortium's folder. It does not run the signer, if the folder names one.
func Open(dir string) (*Consortium, error) { return open(dir, false) }

// OpenToRecover is Open for a folder whose root key may be lost.
func OpenToRecover(dir string) (*Consortium, error) { return open(dir, true) }

func open(dir string, keyMayBeLost bool) (*Consortium, error) {
	const advice = "give the folder that `kestrel consortium found` made"
	root, err := enrol.ReadCertificate(filepath.Join(dir, rootFile))
	if err != nil {
		return nil, inputf("%w: %s", err, advice)
	}
	signer, err := readSigner(dir)
	if err != nil {
		return nil, err
	}
	if signer != nil {
		authority, err := signer.Authority(root)
		return &Consortium{dir: dir, authority: authority}, err
	}
	key, err := enrol.ReadKey(filepath.Join(dir, rootKeyFile))
	if err != nil && !keyMayBeLost {
		return nil, inputf("%w: %s", err, advice)
	}
	return &Consortium{dir: dir, authority: &enrol.Authority{PrivateKey: key, Root: root}}, nil
}

// Authority returns the holder of the root key. What it issues is not recorded in the folder.
func (c *Consortium) Authority() *enrol.Authority { return c.authority }

// RootKey returns the public half of the root key.
func (c *Consortium) RootKey() ledger.Key { return c.authority.Key() }

// Issued returns the folder whose files go back to the holder of the named key.
func (c *Consortium) Issued(name string) string { return filepath.Join(c.dir, issuedDir, name) }

// Enrol grants a request. Granting the same one again renews its certificate.
func (c *Consortium) Enrol(request *enrol.Request, hospital string, rights []string) error {
	id := enrol.Identity{Name: request.Name, Hospital: hospital, Key: request.Key}
	if err := id.SetRights(rights); err != nil {
		return inputError{err}
	}
	switch {
	case request.Node != nil && !id.Node:
		return inputf("the request of %s is a node's: its rights must be node, or node,seat, or node,scoped", id.Name)
	case request.Node == nil && id.Node:
		return inputf("the request of %s is a client's: choose its rights from writer, reader, operator, monitor and auditor", id.Name)
	}
	if err := c.checkUnclaimed(id); err != nil {
		return err
	}
	if err := c.checkTwin(request); err != nil {
		return err
	}
	hosts, err := c.hostsOf(request)
	if err != nil {
		return err
	}
	marks := enrol.Marks{Sealed: id.Node && !id.Scoped && c.mustSeal(), OutlinesOff: id.Seat && exists(filepath.Join(c.dir, outlinesOffFile))}
	grant, err := c.authority.IssueMarked(id, marks, hosts...)
	if err != nil {
		return inputError{err}
	}
	twin, err := c.authority.IssueP256(id, request.P256Key, hosts...)
	if err != nil {
		return inputError{err}
	}
	p256Root, err := enrol.P256Root(grant.Root)
	if err != nil {
		return err
	}
	files := []file{
		{enrol.P256CertificateFile, enrol.EncodeCertificate(twin), public},
		{enrol.P256RootFile, enrol.EncodeCertificate(p256Root), public},
		{certificateFile, enrol.EncodeCertificate(grant.Certificate), public},
		{rootFile, enrol.EncodeCertificate(grant.Root), public},
	}
	if grant.Enrolment != nil {
		files = append(files, jsonFile(enrolmentFile, grant.Enrolment))
	}
	if err := writeFiles(c.Issued(id.Name), append(files, jsonFile(RequestFile, request))...); err != nil {
		return err
	}
	genesis, err := c.Genesis()
	if genesis == nil {
		return err
	}
	return c.complete(id, genesis)
}

// CheckSpelling refuses a hospital that has no key yet, if its name is one slip from that of a hospital that has.
// A misspelt name would count as a hospital of its own, for good, wherever a rule takes two hospitals.
func (c *Consortium) CheckSpelling(hospital string) error {
	holders, err := c.holders()
	if errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(holders, func(h holder) bool { return h.Hospital == hospital }) {
		return nil
	}
	for _, h := range holders {
		if oneSlipApart(h.Hospital, hospital) {
			return inputf("no key is enrolled for %q: did you mean %q? If not, add --new-hospital", hospital, h.Hospital)
		}
	}
	return err
}

// oneSlipApart reports whether two names differ by one letter, or by two that are swapped. Names that differ in a number do not.
func oneSlipApart(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a = a[1:]
		b = b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a = a[:len(a)-1]
		b = b[:len(b)-1]
	}
	swapped := len(a) == 2 && len(b) == 2 && a[0] == b[1] && a[1] == b[0]
	return (len(a) <= 1 && len(b) <= 1 || swapped) && !strings.ContainsAny(a+b, "0123456789")
}

// checkUnclaimed keeps a name with one key and hospital for good, and a key with one name, because
// verdicts and the record of operators' actions go by name.
func (c *Consortium) checkUnclaimed(id enrol.Identity) error {
	earlier, err := c.holder(id.Name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return c.checkKeyIsNew(id)
	case err != nil:
		return err
	case earlier.Key != id.Key:
		return inputf("the name %s belongs to another key, of %s: make a request with a new name", id.Name, earlier.Hospital)
	case earlier.Hospital != id.Hospital:
		return inputf("%s belongs to %s: for another hospital, make a new key with a new name", id.Name, earlier.Hospital)
	case id.Operator && !earlier.Operator: // its hospital may have revoked it, which holds against any key but an operator's
		return inputf("%s is no operator, and a renewal cannot make it one: make a new key with a new name", id.Name)
	}
	return earlier.checkKeepsRights(id)
}

// checkKeepsRights refuses a renewal that would only seem to take a right away. A node that is never shown the new certificate goes by the old.
func (h holder) checkKeepsRights(renewed enrol.Identity) error {
	if !h.LosesRightsTo(renewed) || time.Now().After(h.expires) {
		return nil
	}
	return inputf("a renewal cannot take rights from %[1]s, whose certificate gives it %[2]s until %[3]s: "+
		"enrol a new key under a new name, and then run kestrel revoke on issued/%[1]s/certificate.pem; or renew it with those rights",
		h.Name, strings.Join(h.Rights(), ","), h.expires.Format(time.DateOnly))
}

// checkKeyIsNew reads only certificates. Reading holders would verify every request, for each new name.
func (c *Consortium) checkKeyIsNew(id enrol.Identity) error {
	entries, err := os.ReadDir(filepath.Join(c.dir, issuedDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() || entry.Name() == id.Name {
			continue
		}
		key, err := c.issuedKey(entry.Name())
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case ed25519.PublicKey(id.Key[:]).Equal(key):
			return inputf("the key of %s is enrolled as %s: make a new key", id.Name, entry.Name())
		}
	}
	return nil
}

// A holder is an enrolled key.
type holder struct {
	enrol.Identity
	request *enrol.Request
	issued  time.Time // its certificate
	expires time.Time
}

func (c *Consortium) holder(name string) (holder, error) {
	request, err := ReadRequest(filepath.Join(c.Issued(name), RequestFile))
	if err != nil {
		return holder{}, err
	}
	certificate, err := enrol.ReadCertificate(filepath.Join(c.Issued(name), certificateFile))
	if err != nil {
		return holder{}, err
	}
	id, err := enrol.IdentityOf(certificate)
	return holder{id, request, certificate.NotBefore, certificate.NotAfter}, err
}

func (c *Consortium) holders() ([]holder, error) {
	entries, err := os.ReadDir(filepath.Join(c.dir, issuedDir))
	if err != nil {
		return nil, err
	}
	var holders []holder
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		switch h, err := c.issuedHolder(entry.Name()); {
		case err == nil:
			holders = append(holders, h)
		case !errors.Is(err, fs.ErrNotExist): // an enrolment that is cut short has no request
			return nil, err
		}
	}
	return holders, nil
}

// complete adds what a holder can be given only once there is a genesis.
func (c *Consortium) complete(id enrol.Identity, genesis *ledger.Genesis) error {
	files := []file{jsonFile(GenesisFile, genesis)}
	if !id.Node {
		profile, err := c.profile(id)
		if err != nil {
			return err
		}
		files = append(files, file{ProfileFile, profile, public})
		charter, err := os.ReadFile(filepath.Join(c.dir, lastAnchorFile))
		if err == nil {
			files = append(files, file{charterFile, charter, public})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	} else if !id.Scoped {
		archiveKey, err := c.firstArchiveKey(genesis)
		if err != nil {
			return err
		}
		files = append(archiveKey, files...) // no node can start before it has genesis
	}
	return writeFiles(c.Issued(id.Name), files...)
}

const profileText = `# The profile of %s, of %s. Name it with --profile or KESTREL_PROFILE.
# Relative paths start from this file's folder.
key = %q
genesis = %q
root = %q
certificate = %q
%s
# Nodes to try first. One that answers is enough: it tells of the others.
addresses = %s
`

func (c *Consortium) profile(id enrol.Identity) ([]byte, error) {
	holders, err := c.holders()
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(holders, func(a, b holder) int { return b.issued.Compare(a.issued) }) // most of the earlier ones are gone
	var near, far []string
	for _, h := range holders {
		switch {
		case !h.Node:
		case h.Hospital == id.Hospital:
			near = append(near, h.request.Node.ClientAddress)
		case !h.Scoped: // a scoped node serves only its own hospital
			far = append(far, h.request.Node.ClientAddress)
		}
	}
	enrolled := slices.Concat(near, far)
	moved := slices.DeleteFunc(c.lastAddresses(), func(address string) bool { return slices.Contains(enrolled, address) })
	addresses, err := config.Value(slices.Concat(near, moved, far))
	var enrolment string
	if id.Operator {
		enrolment = fmt.Sprintf("enrolment = %q\n", enrolmentFile)
	}
	return fmt.Appendf(nil, profileText, id.Name, id.Hospital, keyFile, GenesisFile, rootFile, certificateFile, enrolment, addresses), err
}
