package server_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func TestAKeyThatMayNotReadWritesNoConsumersRecord(t *testing.T) {
	n := start(t)
	credentials := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "kiosk", Hospital: "north", Writer: true})
	kiosk := n.with(credentials, true)
	const key = api.RecordKeyPrefix + "north pharmacy"
	const request = `{"writer":"w","sequence":1,"key":"` + key + `","payload":"eA=="}`
	kiosk.post("Log/Append", request, 403, "right reader")
	kiosk.post("Log/AppendBatch", `{"entries":[`+request+`]}`, 403, "right reader")
	n.grpc().post("Log/Append", request, 200)

	record := ledger.Entry{Origin: "north", System: "kiosk", Writer: "w", Sequence: 1, Key: key, Payload: []byte("x")}
	stream, err := kiosk.log.AppendStream(t.Context())
	n.must(err)
	_ = stream.Send(&api.AppendStreamRequest{Entries: [][]byte{ledger.Marshal(&record)}})
	for err == nil {
		_ = stream.CloseRequest()
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a stream ends with %v", err)
	}

	packs, err := kiosk.dialPacks()
	n.must(err)
	n.must(packs.Send(n.pack(credentials, 1, record)))
	for err == nil {
		_, err = packs.Receive()
	}
	if !strings.Contains(err.Error(), "right reader") {
		t.Errorf("a pack stream ends with %v", err)
	}
}
