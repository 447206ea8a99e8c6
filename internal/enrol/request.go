package enrol

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"strconv"

	"example.com/kestrel/ledger"
)

// requestPrefix differs from the start of every statement and of all that TLS signs.
const requestPrefix = "kestrel request\x01"

// A Request asks for a key to be enrolled. It claims no hospital and no rights:
// whoever enrols it must say those, so that none is granted by an oversight.
type Request struct {
	Name      string           `json:"name"`
	Key       ledger.Key       `json:"key"`
	P256Key   []byte           `json:"p256_key,omitempty"` // its twin, as an uncompressed point
	Node      *NodeRequest     `json:"node,omitempty"`
	Signature ledger.Signature `json:"signature"` // shows that the sender holds the key
}

// A NodeRequest is what genesis and a certificate need to know of a node.
type NodeRequest struct {
	Incarnation   ledger.Incarnation `json:"life,string"`
	PeerAddress   string             `json:"peer_address"`
	ClientAddress string             `json:"client_address"`
}

// NewRequest signs a request. Node is nil unless the key is a node's.
func NewRequest(name string, key ed25519.PrivateKey, twin *ecdsa.PrivateKey, node *NodeRequest) (*Request, error) {
	point, err := twin.PublicKey.Bytes()
	if err != nil {
		return nil, err
	}
	r := &Request{Name: name, Key: ledger.KeyOf(key), P256Key: point, Node: node}
	if err := r.check(); err != nil {
		return nil, err
	}
	r.Signature = ledger.Signature(ed25519.Sign(key, r.message()))
	return r, nil
}

// ParseRequest reads and checks the JSON form of a request.
func ParseRequest(data []byte) (*Request, error) {
	r := new(Request)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("not a request: %w", err)
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	if smallOrder(r.Key) {
		return nil, fmt.Errorf("the request of %s has a key that anyone can sign for: ask for a new one", r.Name)
	}
	if !ed25519.Verify(r.Key[:], r.message(), r.Signature[:]) {
		return nil, fmt.Errorf("the request of %s was changed after it was signed: ask for it again", r.Name)
	}
	return r, nil
}

// smallOrder reports whether key is one of the few points under which signatures
// verify that nobody made. Its holder could disown every statement. X25519 refuses
// just those points, so the key is mapped to that curve: u = (1+y)/(1-y).
func smallOrder(key ledger.Key) bool {
	key[len(key)-1] &= 0x7f // the sign of x
	slices.Reverse(key[:])
	one, y := big.NewInt(1), new(big.Int).SetBytes(key[:])
	prime := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	u := new(big.Int).ModInverse(new(big.Int).Sub(one, y), prime)
	if u == nil { // the identity
		return true
	}
	u.Mod(u.Mul(u, y.Add(y, one)), prime).FillBytes(key[:])
	slices.Reverse(key[:])
	// Both accept any 32 bytes, and every scalar is made a multiple of the small orders.
	point, _ := ecdh.X25519().NewPublicKey(key[:])
	scalar, _ := ecdh.X25519().NewPrivateKey(key[:])
	_, err := scalar.ECDH(point)
	return err != nil
}

// Hosts lists the hosts of a node's addresses.
func (r *Request) Hosts() []string {
	if r.Node == nil {
		return nil
	}
	peer, _, _ := net.SplitHostPort(r.Node.PeerAddress)
	client, _, _ := net.SplitHostPort(r.Node.ClientAddress)
	return slices.Compact([]string{client, peer})
}

func (r *Request) check() error {
	if r.Node == nil {
		return CheckName("name", r.Name)
	}
	return errors.Join(CheckName("name", r.Name), CheckAddress(r.Node.PeerAddress), CheckAddress(r.Node.ClientAddress))
}

func (r *Request) message() []byte { return ledger.Append([]byte(requestPrefix), (*claim)(r)) }

// A claim is a request without its signature.
type claim Request

func (r *claim) Code(c *ledger.Codec) {
	c.String(&r.Name)
	r.Key.Code(c)
	c.Bytes(&r.P256Key)
	ledger.Optional(c, &r.Node)
}

func (n *NodeRequest) Code(c *ledger.Codec) {
	ledger.Uint64(c, &n.Incarnation)
	c.String(&n.PeerAddress)
	c.String(&n.ClientAddress)
}

// CheckAddress requires an address that others can be told to dial.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	switch {
	case err != nil || portErr != nil || number == 0 || len(address) > ledger.MaxStringBytes:
		return fmt.Errorf("the address %q is not HOST:PORT, such as log1.mercy.example:7400", address)
	case host == "" || net.ParseIP(host).IsUnspecified():
		return fmt.Errorf("the address %q cannot be dialled: give a host that other machines can reach", address)
	}
	return nil
}
