package main

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const (
	// maxQueuedReceipts bounds those that wait for the disk, and those that share one sync of their folder.
	maxQueuedReceipts = 1024
	// filesAtOnce lets the file system join the files' syncs.
	filesAtOnce = 64
)

// A receiptQueue saves receipts many at a time, and reports on them in order.
type receiptQueue struct {
	client  *client.Client
	dir     string
	waiting chan queuedReceipt
	drained chan struct{}
}

type queuedReceipt struct {
	receipt *ledger.Receipt
	saved   func(error)
}

// newReceiptQueue makes the folder. If none is named, the queue saves nothing.
func newReceiptQueue(c *client.Client, dir string) (*receiptQueue, error) {
	q := &receiptQueue{c, dir, make(chan queuedReceipt, maxQueuedReceipts), make(chan struct{})}
	if dir != "" {
		if err := makeFolder(dir); err != nil {
			return nil, cli.Exit(cli.ExitUsage, err)
		}
	}
	go q.run()
	return q, nil
}

// add has saved called once the receipt is durable, or has failed. A nil receipt only waits its turn.
func (q *receiptQueue) add(receipt *ledger.Receipt, saved func(error)) {
	if q.dir == "" {
		saved(nil)
		return
	}
	q.waiting <- queuedReceipt{receipt, saved}
}

// flush returns when the receipts so far have been reported on.
func (q *receiptQueue) flush() {
	reached := make(chan struct{})
	q.add(nil, func(error) { close(reached) })
	<-reached
}

// close returns when every receipt has been reported on.
func (q *receiptQueue) close() {
	close(q.waiting)
	<-q.drained
}

func (q *receiptQueue) run() {
	defer close(q.drained)
	for first := range q.waiting {
		batch := []queuedReceipt{first}
		for range len(q.waiting) {
			batch = append(batch, <-q.waiting)
		}
		q.save(batch)
	}
}

// save writes nothing that could not be verified against genesis alone.
func (q *receiptQueue) save(batch []queuedReceipt) {
	failures := make([]error, len(batch))
	var files errgroup.Group
	files.SetLimit(filesAtOnce)
	if trial("256") {
		files.SetLimit(256)
	}
	var shared *sharedLineage
	for i, r := range batch {
		if r.receipt == nil {
			continue
		}
		if !shared.fits(r.receipt) || trial("unshared") {
			if shared, failures[i] = shareLineage(q.client, r.receipt); failures[i] != nil {
				continue
			}
		}
		lineage := shared
		files.Go(func() error {
			failures[i] = lineage.writeReceipt(q.dir, r.receipt)
			return nil
		})
	}
	_ = files.Wait() // each has a failure of its own
	trialSync(q.dir, batch)
	unsynced := syncPath(q.dir)
	for i, r := range batch {
		r.saved(cmp.Or(failures[i], unsynced))
	}
}
