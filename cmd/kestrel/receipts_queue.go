package main

import (
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// maxQueuedReceipts bounds those that wait for the disk, and those that share one sync of their folder.
const maxQueuedReceipts = 1024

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
		for range min(len(q.waiting), maxOpenReceipts()-1) {
			batch = append(batch, <-q.waiting)
		}
		q.save(batch)
	}
}

func (q *receiptQueue) save(batch []queuedReceipt) {
	receipts := make([]*ledger.Receipt, len(batch))
	for i, r := range batch {
		receipts[i] = r.receipt
	}
	for i, err := range saveReceipts(q.dir, receipts, q.client.StandAlone) {
		batch[i].saved(err)
	}
}
