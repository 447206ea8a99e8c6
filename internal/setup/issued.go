package setup

import (
	"crypto"
	"os"
	"path/filepath"
	"sync"

	"example.com/kestrel/internal/enrol"
)

// An issuedCache spares a program that enrols a thousand keys from parsing all the earlier ones for each.
type issuedCache struct {
	keys    sync.Map // by name, which keeps its key for good
	holders sync.Map // of cachedHolder, by name
}

type cachedHolder struct {
	holder
	request os.FileInfo // each enrolment replaces this file, last
}

// issuedKey returns the key in a name's certificate.
func (c *Consortium) issuedKey(name string) (crypto.PublicKey, error) {
	if key, ok := c.cache.keys.Load(name); ok {
		return key, nil
	}
	certificate, err := enrol.ReadCertificate(filepath.Join(c.Issued(name), certificateFile))
	if err != nil {
		return nil, err
	}
	c.cache.keys.Store(name, certificate.PublicKey)
	return certificate.PublicKey, nil
}

// issuedHolder is holder, unless the name has not been enrolled again since it was last read.
func (c *Consortium) issuedHolder(name string) (holder, error) {
	request, err := os.Stat(filepath.Join(c.Issued(name), RequestFile))
	if err != nil {
		return holder{}, err
	}
	if value, ok := c.cache.holders.Load(name); ok {
		if cached := value.(cachedHolder); os.SameFile(cached.request, request) && cached.request.ModTime().Equal(request.ModTime()) {
			return cached.holder, nil
		}
	}
	h, err := c.holder(name)
	if err == nil {
		c.cache.holders.Store(name, cachedHolder{h, request})
	}
	return h, err
}
