package logkey

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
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

// Seal overwrites a buffer that ends in some content, so that it ends in the sealed form, and returns that.
// The buffer must have [SealedBytes] at least. A second buffer would cost half as much again as the cipher does.
func (k ObjectKey) Seal(buffer []byte, contentBytes int) []byte {
	sealed := buffer[uint64(len(buffer))-SealedBytes(uint64(contentBytes)):] //nolint:gosec // not negative
	// The writer holds each chunk apart while it seals it, and so never overtakes the content.
	w := must(sio.EncryptWriter(bytes.NewBuffer(sealed[:0]), k.config()))
	must(w.Write(buffer[len(buffer)-contentBytes:]))
	must(0, w.Close())
	return sealed
}

// Open overwrites sealed content with the content, and returns that. It fails if any byte has changed, or the end is cut off.
func (k ObjectKey) Open(sealed []byte) ([]byte, error) {
	r := must(sio.DecryptReader(bytes.NewReader(sealed), k.config())) // which also holds each chunk apart
	content := sealed[:ContentBytes(uint64(len(sealed)))]
	if _, err := io.ReadFull(r, content); err != nil {
		return nil, err
	} else if n, err := r.Read(make([]byte, 1)); n > 0 || !errors.Is(err, io.EOF) {
		return nil, errors.Join(errors.New("the content does not end with its last chunk"), err)
	}
	return content, nil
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
