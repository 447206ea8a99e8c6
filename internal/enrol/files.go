package enrol

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"

	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// Keys and certificates are kept in the forms that curl and openssl read.
const (
	keyBlock         = "PRIVATE KEY"
	certificateBlock = "CERTIFICATE"
)

// Files are the paths of one set of credentials. Enrolment may be empty.
type Files struct{ Root, Certificate, Key, Enrolment string }

// Load reads and checks credentials.
func Load(files Files) (*Credentials, error) {
	key, err := ReadKey(files.Key)
	if err != nil {
		return nil, err
	}
	var grant Grant
	if grant.Root, err = ReadCertificate(files.Root); err != nil {
		return nil, err
	}
	if grant.Certificate, err = ReadCertificate(files.Certificate); err != nil {
		return nil, err
	}
	if files.Enrolment != "" {
		if grant.Enrolment, err = ReadEnrolment(files.Enrolment); err != nil {
			return nil, err
		}
	}
	credentials, err := NewCredentials(key, grant)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", files.Certificate, err)
	}
	credentials.files = files
	credentials.RenewFrom(files.Certificate)
	return credentials, nil
}

// EncodeKey returns a key as PKCS #8, which is what ReadKey reads.
func EncodeKey(key crypto.Signer) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // only an unknown type of key fails
	}
	return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der})
}

// ReadKey reads a private key.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	parsed, err := readPEM(path, keyBlock, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s holds a key that is not Ed25519", path)
	}
	return key, nil
}

// ReadP256Key reads the twin of a key.
func ReadP256Key(path string) (*ecdsa.PrivateKey, error) {
	parsed, err := readPEM(path, keyBlock, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s holds a key that is not P-256", path)
	}
	return key, nil
}

// EncodeCertificate returns what ReadCertificate reads.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.Raw})
}

// ReadCertificate reads a certificate, and does not verify it.
func ReadCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, certificateBlock, x509.ParseCertificate)
}

// ParseCertificate is ReadCertificate for a file's contents.
func ParseCertificate(data []byte) (*x509.Certificate, error) {
	return parsePEM("the certificate", data, certificateBlock, x509.ParseCertificate)
}

// ReadEnrolment reads the JSON form of an enrolment, and does not verify it.
func ReadEnrolment(path string) (*ledger.Enrolment, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	enrolment := new(ledger.Enrolment)
	if err := json.Unmarshal(data, enrolment); err != nil {
		return nil, fmt.Errorf("%s is not an enrolment: %w", path, err)
	}
	return enrolment, nil
}

func readPEM[T any](path, kind string, parse func([]byte) (T, error)) (value T, err error) {
	data, err := textfile.Read(path)
	if err != nil {
		return value, err
	}
	return parsePEM(path, data, kind, parse)
}

func parsePEM[T any](name string, data []byte, kind string, parse func([]byte) (T, error)) (value T, err error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != kind {
		return value, fmt.Errorf("%s does not begin with a PEM %s", name, kind)
	}
	if value, err = parse(block.Bytes); err != nil {
		return value, fmt.Errorf("%s: %w", name, err)
	}
	return value, nil
}
