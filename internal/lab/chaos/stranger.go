package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/tools/historyfile"
	"example.com/kestrel/ledger"
)

// withoutClients keeps all but strangers from some nodes for a while.
//
// A client shows each node the head that it saw last. If the log has forked, that halts
// the cluster, often before anyone has a receipt from the second branch. A stranger has
// seen nothing, so while it is the only caller a fork must get into the record.
func (r *run) withoutClients(nodes []string, do func() error) error {
	r.note("  only strangers reach %v", nodes)
	if err := inOrder(func() error { return r.cluster.Partition(nodes, clients) }, do); err != nil {
		return err
	}
	return errors.Join(r.cluster.SetLink(nodes, clients, faults.Link{}), r.cluster.SetLink(clients, nodes, faults.Link{}))
}

// appendAsStranger offers a node one entry through the bare API, until it has a receipt or the limit has passed.
func (r *run) appendAsStranger(ctx context.Context, node string, limit time.Duration) (acked bool, _ error) {
	hospital := faults.HospitalOf(node) // a node signs only for its own
	profile, err := r.cluster.Profile(hospital)
	if err != nil {
		return false, err
	}
	s := &script{traffic: r.traffic, hospital: hospital, id: "stranger@0"}
	log, err := r.cluster.Stranger(node, profile)
	if err != nil {
		return false, err
	}
	e, known := s.entry(1), s.known.Load()
	request := &api.AppendRequest{Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Payload: e.Payload, WithLineage: true}
	line := check.Line{Op: "append", Entry: historyfile.Name(e), Node: node, Start: r.history.Now(), Error: "unknown"}
	defer func() { line.End = r.history.Now(); r.history.Write(line) }()

	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	answer, err := log.Append(limited, request)
	for ; err != nil; answer, err = log.Append(limited, request) {
		if !sleep(limited, calmRest) {
			r.note("  %s gave a stranger no receipt: %v", node, err)
			return false, ctx.Err()
		}
	}
	receipt := new(ledger.Receipt)
	if err = json.Unmarshal([]byte(answer.GetReceipt()), receipt); err == nil {
		err = ledger.NewLineage(r.genesis).CheckReceipt(receipt)
	}
	if err != nil || historyfile.Name(&receipt.Entry) != line.Entry {
		return false, r.breach(check.Errors, "%s gave a stranger a false receipt: %v", node, err)
	}
	position := uint64(receipt.Position)
	line.Position, line.Error = &position, ""
	if position < known {
		return true, r.breach(check.RealTime, "%s gave a stranger position %d, when the log had %d entries", node, position, known)
	}
	return true, nil
}
