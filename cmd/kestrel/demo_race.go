//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

const racePatient = "patient-200233"

// A prescriber is one hospital in the race.
type prescriber struct {
	name, drug string
	client     *client.Client
	writer     *client.Writer
	history    *client.History
	receipt    *ledger.Receipt
	err        error
}

// raceForOnePatient has two hospitals decide on the same history, and order at the same moment.
func (d *demo) raceForOnePatient(ctx context.Context) (err error) {
	d.chapter("Two hospitals race for one patient")
	both := []*prescriber{{name: bench.HospitalName(0), drug: "warfarin"}, {name: bench.HospitalName(1), drug: "apixaban"}}
	for _, p := range both {
		profile, err := d.cluster.Profile(p.name)
		if err != nil {
			return err
		}
		if p.client, err = client.Dial(ctx, profile, client.Options{}); err != nil {
			return err
		}
		defer p.client.Close()
		if p.writer, err = p.client.NewWriter(ctx); err != nil {
			return err
		}
		if p.history, err = p.client.Lookup(ctx, racePatient, client.LookupOptions{Fresh: true}); err != nil {
			return err
		}
	}
	d.say("Both look up %s and see no anticoagulant. Each orders one, on condition that nothing has changed since.", racePatient)
	var orders sync.WaitGroup
	for _, p := range both {
		orders.Go(func() { p.receipt, p.err = p.writer.AppendIf(ctx, racePatient, p.history.AsOf, []byte(p.drug)) })
	}
	orders.Wait()
	winner, loser := both[0], both[1]
	if winner.err != nil {
		winner, loser = loser, winner
	}
	refused, ok := errors.AsType[*client.ConditionError](loser.err)
	if winner.err != nil || !ok {
		return errors.Join(errors.New("the race did not have one winner and one refusal"), winner.err, loser.err)
	}
	if err := ledger.NewLineage(loser.client.Genesis()).CheckRefusal(loser.client.RefusalWithLineage(refused.Refusal)); err != nil {
		return err
	}
	d.good("The %s of %s took position %d.", winner.drug, winner.name, winner.receipt.Position)
	d.good("The %s of %s was refused. The refusal names position %d, and verifies against genesis alone.", loser.drug, loser.name, refused.Refusal.Detail)
	history, err := loser.client.Lookup(ctx, racePatient, client.LookupOptions{})
	if err != nil {
		return err
	} else if len(history.Entries) != 1 {
		return fmt.Errorf("%s has %d orders", racePatient, len(history.Entries))
	}
	d.good("It looks again, and finds the patient's one order: %s, from %s.", history.Entries[0].Payload, history.Entries[0].Origin)
	return nil
}
