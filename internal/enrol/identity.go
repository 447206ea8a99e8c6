// Package enrol says who holds a key, and what the holder may do.
//
// Every node, hospital system and operator makes an Ed25519 key where it will
// be used, and sends a [Request] to the consortium. The [Authority], which
// holds the root key, answers with a [Grant]. Key and grant together are
// [Credentials].
//
// A grant's X.509 certificate opens connections, and expires. Its subject holds
// the name (CN), the hospital (O) and the rights (OU). Nodes and operators also
// get a [ledger.Enrolment], which backs what they sign, for ever, though an operator's
// requests end with its certificate. A writer signs packs, and its enrolment is inside its certificate (writer.go).
// Each key also has a P-256 twin, for TLS with programs that lack Ed25519 (p256.go).
package enrol

import (
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"example.com/kestrel/ledger"
)

// An Identity is what the root key says of another key.
type Identity struct {
	Name     string
	Hospital string
	Key      ledger.Key

	Node     bool // may join the cluster and serve clients
	Seat     bool // a node that may be a spare, an acceptor or a matchmaker
	Writer   bool // may append, with its hospital as the origin and its name as the system
	Reader   bool // may read
	Operator bool // may change the members, revoke keys and vouch for disks
	Monitor  bool // may see the status and the metrics, as the others may, and nothing of any patient
	Auditor  bool // may do what a monitor may, fetch evidence and report proofs, and see nothing of any patient
	Scoped   bool // a node or a reader that is given only its hospital's patients' entries, and others by a recorded lookup
}

// IdentityOf reads a certificate that the caller has verified against the root.
func IdentityOf(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	key, ok := keyOf(certificate)
	if !ok || len(subject.Organization) != 1 {
		return Identity{}, fmt.Errorf("the certificate of %q lacks an Ed25519 key or a hospital", subject.CommonName)
	}
	id := Identity{Name: subject.CommonName, Hospital: subject.Organization[0], Key: key}
	if err := id.SetRights(subject.OrganizationalUnit); err != nil {
		return Identity{}, fmt.Errorf("the certificate of %q: %w", id.Name, err)
	}
	if id.Node && certificate.PublicKeyAlgorithm != x509.Ed25519 {
		return Identity{}, fmt.Errorf("the certificate of %q is a twin, which cannot speak for a node", id.Name)
	}
	return id, nil
}

func (id *Identity) rights() map[string]*bool {
	return map[string]*bool{
		"node": &id.Node, "seat": &id.Seat, "scoped": &id.Scoped,
		"writer": &id.Writer, "reader": &id.Reader, "operator": &id.Operator, "monitor": &id.Monitor, "auditor": &id.Auditor,
	}
}

// Rights lists the identity's rights by name, in order.
func (id Identity) Rights() []string {
	var names []string
	for name, held := range id.rights() {
		if *held {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// LosesRightsTo reports whether a key's renewed identity may do less than this one in some way.
func (id Identity) LosesRightsTo(renewed Identity) bool {
	dropped := slices.ContainsFunc(id.Rights(), func(right string) bool { return right != "scoped" && !slices.Contains(renewed.Rights(), right) })
	return dropped || renewed.Scoped && !id.Scoped && (id.Reader || id.Node)
}

// SetRights gives the identity the named rights.
func (id *Identity) SetRights(names []string) error {
	rights := id.rights()
	for _, name := range names {
		held, ok := rights[name]
		if !ok {
			return fmt.Errorf("%q is no right: choose from node, seat, scoped, writer, reader, operator, monitor and auditor", name)
		}
		*held = true
	}
	return nil
}

func (id Identity) check() error {
	switch client := id.Writer || id.Reader || id.Operator || id.Monitor || id.Auditor; {
	case id.Seat && !id.Node:
		return errors.New("only a node can have the right to a seat: give node,seat")
	case id.Scoped && (id.Seat || !id.Node && !id.Reader):
		return errors.New("only a reader, or a node with no right to a seat, can be scoped")
	case !id.Node && !client:
		return errors.New("no rights are given: choose from node, seat, scoped, writer, reader, operator, monitor and auditor")
	case id.Node && client:
		return errors.New("a node's key may have no other right than seat or scoped: give its hospital's systems keys of their own")
	}
	return errors.Join(CheckName("name", id.Name), CheckName("hospital", id.Hospital))
}

// role is what the identity's enrolment says, or empty if it needs none.
func (id Identity) role() ledger.Role {
	switch {
	case id.Node:
		return ledger.RoleNode
	case id.Operator:
		return ledger.RoleOperator
	default:
		return ""
	}
}

// Names become file names, command arguments and metric labels, and must not
// pass for one another in a verdict, so they are plain.
var plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// CheckName requires a usable name of a key or a hospital. What says which, for the error.
func CheckName(what, name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("the %s %q must be 1 to 63 lower-case letters, digits, dots, dashes or underscores, starting with a letter or digit", what, name)
	}
	return nil
}
