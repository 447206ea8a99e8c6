package setup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

const (
	invitationsDir = "invitations"
	// invitationLifetime is long enough for a hospital to find a time, and bounds the use of a copy that is left in a mailbox.
	invitationLifetime = 7 * 24 * time.Hour
)

// An Invitation lets whoever holds it have one key enrolled, under one name. It is secret until it has been used.
type Invitation struct {
	Name     string    `json:"name"`
	Hospital string    `json:"hospital"`
	Rights   []string  `json:"rights"`
	Expires  time.Time `json:"expires"`
	Secret   string    `json:"secret"`

	Registrar    string     `json:"registrar"`     // its address
	RegistrarKey ledger.Key `json:"registrar_key"` // the key that must answer there
	// With these, a machine that has joined before tells its own registrar from a forger.
	Root        []byte           `json:"root"`        // the root certificate
	Endorsement ledger.Signature `json:"endorsement"` // of RegistrarKey, by the root key

	NodeConfig string `json:"node_config,omitempty"` // a node's first node.toml
}

// ReadInvitation reads an invitation's file.
func ReadInvitation(path string) (*Invitation, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	invitation := new(Invitation)
	err = json.Unmarshal(data, invitation)
	if err != nil || invitation.Secret == "" { // err might quote the secret
		return nil, inputf("%s is not an invitation: `kestrel consortium invite` writes those", path)
	}
	return invitation, nil
}

// InvitationPath returns the file of a name's invitation. The invitation is open for as long as that file is there.
func (c *Consortium) InvitationPath(name string) string {
	return filepath.Join(c.dir, invitationsDir, name+".invitation")
}

// invite writes a member's invitation. If one is open for the same hospital and rights, its copies stay good,
// unless the root key has been replaced: whoever stole the old one may have the invitations too.
func (c *Consortium) invite(d *Description, name string, registrar ledger.Key) (*Invitation, error) {
	endorsement, err := c.authority.Endorse(registrar)
	if err != nil {
		return nil, err
	}
	member := d.Members[name]
	invitation := &Invitation{
		Name: name, Hospital: member.Hospital, Rights: member.Rights,
		Expires: time.Now().Add(invitationLifetime).UTC().Truncate(time.Second), Secret: rand.Text(),
		Registrar: d.Registrar, RegistrarKey: registrar,
		Root: c.authority.Root.Raw, Endorsement: endorsement,
	}
	if member.Node != nil {
		invitation.NodeConfig = d.nodeConfig(name)
	}
	path := c.InvitationPath(name)
	open, err := ReadInvitation(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if open != nil && !open.expired() && open.sameOffer(invitation) {
		invitation.Secret = open.Secret
		invitation.Expires = open.Expires
	}
	f := jsonFile(filepath.Base(path), invitation)
	f.mode = secret
	return invitation, writeFiles(filepath.Dir(path), f)
}

func (i *Invitation) sameOffer(other *Invitation) bool {
	return i.RegistrarKey == other.RegistrarKey && i.Hospital == other.Hospital && slices.Equal(i.Rights, other.Rights)
}

func (i *Invitation) expired() bool { return time.Now().After(i.Expires) }
