package server

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

// The root key's signature does not cover bytes that are added after it.
func TestPaddingsOfOneCertificateAreRememberedOnce(t *testing.T) {
	credentials := enroltest.Credentials(t, enroltest.Authority(t), enrol.Identity{Name: "n1", Hospital: "north", Node: true})
	s := &rights{host: &host{credentials: credentials}}
	for serial := range uint64(10) {
		content := binary.BigEndian.AppendUint64(slices.Clone(credentials.Certificate.Raw[4:]), serial) // after the tag and the length
		padded := append(binary.BigEndian.AppendUint16([]byte{0x30, 0x82}, uint16(len(content))), content...)
		_, _ = s.vet(base64.StdEncoding.EncodeToString(padded)) // it may be taken or refused
	}
	remembered := 0
	for range s.vetted.Range {
		remembered++
	}
	if remembered > 1 {
		t.Errorf("one certificate is remembered %d times", remembered)
	}
}
