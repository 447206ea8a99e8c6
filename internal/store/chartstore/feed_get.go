package chartstore

import (
	"bytes"
	"cmp"

	"example.com/kestrel/ledger"
)

// Entries visits each entry of a fed store's blocks above one height, up to another. It stops after the block that takes it past maxBytes,
// and returns the last block that it has visited. Visit must not keep its arguments.
func (s *Store) Entries(after, through ledger.Height, maxBytes int, visit func(*ledger.Header, ledger.Position, *ledger.Entry)) (last ledger.Header, err error) {
	err = s.readFed(after, through, func(r *reader) (err error) {
		e := storedEntry{Receipt: new(ledger.Receipt)}
		for found := r.records.SeekGE(keyOf(after+1, 0, headerRecord)); found && err == nil; found = r.records.Next() {
			switch height, position, kind := r.at(); {
			case kind == headerRecord && (height > through || maxBytes <= 0):
				return nil
			case kind == headerRecord && height != max(after, last.Height)+1:
				return errMalformed
			case kind == headerRecord:
				err = ledger.Unmarshal(r.records.Value(), &last)
			case kind == entryRecord:
				*e.Receipt = ledger.Receipt{}
				if err = ledger.Unmarshal(r.records.Value(), &e); err == nil {
					visit(&last, position, &e.Entry)
				}
			}
			maxBytes -= len(r.records.Value())
		}
		if last.Height == 0 {
			err = cmp.Or(err, errMalformed)
		}
		return err
	})
	return last, err
}

// Receipts returns those of the first of some entries of a fed store, up to about maxBytes. The rows are in order.
// The receipts are in groups. Each receipt's commit is the end of that of its group's first.
func (s *Store) Receipts(rows []Row, maxBytes int) (groups [][]ledger.Receipt, err error) {
	if len(rows) == 0 {
		return nil, nil
	}
	err = s.readFed(rows[0].Height-1, rows[len(rows)-1].Height, func(r *reader) error {
		var writeEnd ledger.Height
		for _, row := range rows {
			if maxBytes <= 0 {
				break
			} else if row.Height > writeEnd {
				var err error
				if writeEnd, err = r.readCommit(row.Height); err != nil {
					return err
				}
				groups, maxBytes = append(groups, nil), maxBytes-ledger.Size(&r.commit)
			}
			r.commit.Proposals = r.commit.Proposals[row.Height-r.commit.Proposals[0].Height:]
			value := r.seek(keyOf(row.Height, row.Position, entryRecord))
			receipt, err := r.receipt(row.Height, row.Position, value)
			if err != nil {
				return err
			}
			groups[len(groups)-1], maxBytes = append(groups[len(groups)-1], receipt), maxBytes-len(value)
		}
		return nil
	})
	return groups, err
}

// readCommit makes the reader's commit that of a block, and returns the last block of the write that has it.
// It is most of a lookup's cost, so it seeks once for each block, and decodes only the signature of a block's fedRecord.
func (r *reader) readCommit(height ledger.Height) (writeEnd ledger.Height, _ error) {
	var earlier []ledger.Proposal
	for ; ; height++ {
		var block ledger.Proposal
		if !r.records.SeekGE(keyOf(height, 0, headerRecord)) || ledger.Unmarshal(r.records.Value(), &block.Header) != nil || block.Height != height {
			return 0, errMalformed
		}
		kind := headerRecord
		for kind != commitRecord && kind < fedRecord && r.records.Next() {
			_, _, kind = r.at()
		}
		if !r.records.Valid() || !bytes.Equal(r.records.Key(), keyOf(height, 0, kind)) {
			return 0, errMalformed
		} else if kind == commitRecord {
			r.commit = ledger.Commit{}
			if err := ledger.Unmarshal(bytes.Clone(r.records.Value()), &r.commit); err != nil || len(r.commit.Proposals) == 0 {
				return 0, errMalformed
			}
			r.commit.Proposals = append(earlier, r.commit.Proposals...)
			return height, nil
		} else if kind != fedRecord || copy(block.Signature[:], r.records.Value()) < len(block.Signature) {
			return 0, errMalformed
		}
		earlier = append(earlier, block)
	}
}
