package logkey

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"io"

	"github.com/minio/sio"
)

// Content is sealed in the format DARE 2.0: AES-256-GCM in chunks, each of which can be opened alone.
const (
	chunkBytes       = 1 << 16
	chunkExtraBytes  = 32
	sealedChunkBytes = chunkBytes + chunkExtraBytes
)

// An ObjectKey seals one object.
type ObjectKey struct{ key [32]byte }

// For derives the key of the object that has a head and a kind. A change to either makes the content fail to open.
func (k Key) For(head []byte, kind string) ObjectKey {
	return ObjectKey{[32]byte(must(hkdf.Key(sha256.New, k[:], head, "kestrel archive object "+kind, 32)))}
}

func (k ObjectKey) config() sio.Config {
	return sio.Config{MinVersion: sio.Version20, MaxVersion: sio.Version20, CipherSuites: []byte{sio.AES_GCM}, Key: k.key[:]}
}

// SealedBytes returns the size of some content once it is sealed.
func SealedBytes(content uint64) uint64 {
	return content + (content+chunkBytes-1)/chunkBytes*chunkExtraBytes
}

// ContentBytes is the inverse of [SealedBytes].
func ContentBytes(sealed uint64) uint64 {
	return sealed - min(sealed, (sealed+sealedChunkBytes-1)/sealedChunkBytes*chunkExtraBytes)
}

// Seal returns a head, followed by some content in its sealed form.
func (k ObjectKey) Seal(head, content []byte) []byte {
	object := bytes.NewBuffer(append(make([]byte, 0, uint64(len(head))+SealedBytes(uint64(len(content)))), head...))
	w := must(sio.EncryptWriter(object, k.config()))
	must(w.Write(content))
	must(0, w.Close())
	return object.Bytes()
}

// Open returns the whole content. It fails if any byte has changed, or the end is cut off.
func (k ObjectKey) Open(sealed []byte) ([]byte, error) {
	return sio.DecryptBuffer(make([]byte, 0, len(sealed)), sealed, k.config())
}

// Chunks returns where the chunks lie that hold a run of some content, whose whole size is given. The run must be within the content.
func Chunks(offset, length, content uint64) (sealedOffset, sealedLength uint64) {
	first, end := offset/chunkBytes, (offset+length+chunkBytes-1)/chunkBytes
	return first * sealedChunkBytes, min(end*sealedChunkBytes, SealedBytes(content)) - first*sealedChunkBytes
}

// OpenRun returns a run of the content, given the bytes that [Chunks] names for it.
func (k ObjectKey) OpenRun(chunks []byte, offset, length uint64) ([]byte, error) {
	config := k.config()
	config.SequenceNumber = uint32(offset / chunkBytes) //nolint:gosec // no object has 2^48 bytes
	opened := make([]byte, offset%chunkBytes+length)
	if _, err := io.ReadFull(must(sio.DecryptReader(bytes.NewReader(chunks), config)), opened); err != nil {
		return nil, err
	}
	return bytes.Clone(opened[offset%chunkBytes:]), nil // so that a small pack does not keep a chunk in memory
}
