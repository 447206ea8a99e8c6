package server

import (
	"bytes"
	"context"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// An entry does not show its writer's rights, so a consumer cannot check them. The node that takes the entry does.

func mayWriteRecords(ctx context.Context) bool { return caller(ctx).Reader || caller(ctx).Node }

func checkRecordKey(ctx context.Context, key string) error {
	if mayWriteRecords(ctx) || !strings.HasPrefix(key, api.RecordKeyPrefix) {
		return nil
	}
	return connect.NewError(connect.CodePermissionDenied, api.ErrRecordKey)
}

// checkRecordKeys takes encoded entries. One that is malformed is left for the packer to refuse.
func checkRecordKeys(ctx context.Context, entries [][]byte) error {
	const throughKeyBytes = 5 * ledger.MaxStringBytes // the key is an entry's fourth string
	if mayWriteRecords(ctx) {
		return nil
	}
	for _, encoded := range entries {
		if !bytes.Contains(encoded[:min(len(encoded), throughKeyBytes)], []byte(api.RecordKeyPrefix)) {
			continue
		}
		var e ledger.Entry
		_ = ledger.Unmarshal(encoded, &e)
		if err := checkRecordKey(ctx, e.Key); err != nil {
			return err
		}
	}
	return nil
}

// checkPackedKeys leaves a malformed pack for the holder to refuse.
func checkPackedKeys(ctx context.Context, req *api.PackStreamRequest) error {
	p := &ledger.Pack{Body: req.Body}
	if mayWriteRecords(ctx) || len(p.Body) == 0 || ledger.Unmarshal(req.Header, &p.PackHeader) != nil {
		return nil //nolint:nilerr // see above
	}
	entries, _ := pack.Unpack(p)
	return checkRecordKeys(ctx, entries)
}
