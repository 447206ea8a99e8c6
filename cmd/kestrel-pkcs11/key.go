//go:build cgo

package main

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"

	"github.com/miekg/pkcs11"

	"example.com/kestrel/internal/enrol"
)

// These are of PKCS #11 version 3.0, which the library does not name.
const (
	keyTypeEdwards      = 0x40
	mechanismEdwardsGen = 0x1055
	mechanismEdDSA      = 0x1057
)

// An algorithm is a kind of key, in the token's numbers.
type algorithm struct {
	keyType, generate, sign uint
	curve                   asn1.ObjectIdentifier
	pointBytes              int
}

var algorithms = map[string]algorithm{
	enrol.RootKeyName:     {keyTypeEdwards, mechanismEdwardsGen, mechanismEdDSA, asn1.ObjectIdentifier{1, 3, 101, 112}, ed25519.PublicKeySize},
	enrol.P256RootKeyName: {pkcs11.CKK_EC, pkcs11.CKM_EC_KEY_PAIR_GEN, pkcs11.CKM_ECDSA, asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7}, 65},
}

// A key is the public and the private object that have one label.
type key struct {
	token
	label     string
	algorithm algorithm
}

var attribute = pkcs11.NewAttribute

func (k key) named(class uint) []*pkcs11.Attribute {
	return []*pkcs11.Attribute{attribute(pkcs11.CKA_CLASS, class), attribute(pkcs11.CKA_LABEL, k.label)}
}

func (k key) objects(class uint) ([]pkcs11.ObjectHandle, error) {
	if err := k.FindObjectsInit(k.session, k.named(class)); err != nil {
		return nil, err
	}
	found, _, err := k.FindObjects(k.session, 2)
	return found, errors.Join(err, k.FindObjectsFinal(k.session))
}

func (k key) object(class uint) (pkcs11.ObjectHandle, error) {
	switch found, err := k.objects(class); {
	case err != nil:
		return 0, err
	case len(found) == 0:
		return 0, errors.New("there is no such key: generate or import it")
	case len(found) > 1:
		return 0, errors.New("several keys have that label")
	default:
		return found[0], nil
	}
}

// templates describes a new pair of objects, whose private key can only sign. It refuses a label that is in use.
func (k key) templates() (public, private []*pkcs11.Attribute, curve *pkcs11.Attribute, _ error) {
	for _, class := range []uint{pkcs11.CKO_PRIVATE_KEY, pkcs11.CKO_PUBLIC_KEY} {
		if found, err := k.objects(class); err != nil {
			return nil, nil, nil, err
		} else if len(found) > 0 {
			return nil, nil, nil, errors.New("it exists, and a key is never overwritten: choose another prefix")
		}
	}
	both := []*pkcs11.Attribute{attribute(pkcs11.CKA_KEY_TYPE, k.algorithm.keyType), attribute(pkcs11.CKA_TOKEN, true), attribute(pkcs11.CKA_ID, k.label)}
	oid, err := asn1.Marshal(k.algorithm.curve)
	curve = attribute(pkcs11.CKA_EC_PARAMS, oid)
	public = append(append(k.named(pkcs11.CKO_PUBLIC_KEY), both...), curve, attribute(pkcs11.CKA_VERIFY, true))
	private = append(append(k.named(pkcs11.CKO_PRIVATE_KEY), both...), attribute(pkcs11.CKA_SIGN, true), attribute(pkcs11.CKA_DERIVE, false),
		attribute(pkcs11.CKA_PRIVATE, true), attribute(pkcs11.CKA_SENSITIVE, true), attribute(pkcs11.CKA_EXTRACTABLE, false))
	return public, private, curve, err
}

func (k key) generate() error {
	public, private, _, err := k.templates()
	if err == nil {
		_, _, err = k.GenerateKeyPair(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(k.algorithm.generate, nil)}, public, private)
	}
	return err
}

// load imports a private key in PEM.
func (k key) load(text []byte) error {
	value, point, err := k.parse(text)
	if err != nil {
		return err
	}
	wrapped, err := asn1.Marshal(point)
	if err != nil {
		return err
	}
	public, private, curve, err := k.templates()
	if err == nil {
		_, err = k.CreateObject(k.session, append(private, curve, attribute(pkcs11.CKA_VALUE, value)))
	}
	if err == nil {
		_, err = k.CreateObject(k.session, append(public, attribute(pkcs11.CKA_EC_POINT, wrapped)))
	}
	return err
}

func (k key) parse(text []byte) (value, point []byte, _ error) {
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, nil, errors.New("standard input holds no PEM private key")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, nil, err
	}
	if private, ok := parsed.(ed25519.PrivateKey); ok && k.algorithm.keyType == keyTypeEdwards {
		return private.Seed(), private[ed25519.SeedSize:], nil
	}
	if private, ok := parsed.(*ecdsa.PrivateKey); ok && k.algorithm.keyType == pkcs11.CKK_EC && private.Curve == elliptic.P256() {
		value, valueErr := private.Bytes()
		point, pointErr := private.PublicKey.Bytes()
		return value, point, errors.Join(valueErr, pointErr)
	}
	return nil, nil, errors.New("standard input holds another kind of key: root is Ed25519, and p256-root is P-256")
}

func (k key) public() ([]byte, error) {
	object, err := k.object(pkcs11.CKO_PUBLIC_KEY)
	if err != nil {
		return nil, err
	}
	values, err := k.GetAttributeValue(k.session, object, []*pkcs11.Attribute{attribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, err
	}
	// Tokens differ in whether they wrap the point as a DER string, whose head is then two bytes.
	point := values[0].Value
	if len(point) == k.algorithm.pointBytes+2 {
		point = point[2:]
	}
	if len(point) != k.algorithm.pointBytes {
		return nil, fmt.Errorf("it is of another kind, with a point of %d bytes", len(point))
	}
	var public any = ed25519.PublicKey(point)
	if k.algorithm.keyType == pkcs11.CKK_EC {
		public, err = ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
		if err != nil {
			return nil, err
		}
	}
	der, err := x509.MarshalPKIXPublicKey(public)
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}), err
}

func (k key) sign(message []byte) ([]byte, error) {
	object, err := k.object(pkcs11.CKO_PRIVATE_KEY)
	if err != nil {
		return nil, err
	}
	if err := k.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(k.algorithm.sign, nil)}, object); err != nil {
		return nil, err
	}
	signature, err := k.Sign(k.session, message)
	if err != nil || k.algorithm.keyType == keyTypeEdwards {
		return signature, err
	}
	half := len(signature) / 2 // a token gives the two numbers side by side
	return asn1.Marshal(struct{ R, S *big.Int }{new(big.Int).SetBytes(signature[:half]), new(big.Int).SetBytes(signature[half:])})
}
