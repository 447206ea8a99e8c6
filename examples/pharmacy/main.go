// Pharmacy orders, cancels and dispenses drugs on a Kestrel log. However many hospitals run it at once, no patient
// gets two drugs of one class, and no order is both cancelled and dispensed. docs/use/conditions.md explains it.
//
//	pharmacy order PATIENT DRUG
//	pharmacy cancel PATIENT DRUG
//	pharmacy dispense PATIENT DRUG
//
// KESTREL_PROFILE names the hospital's profile.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// classes has the drugs that must not be combined. Any other drug is a class of its own.
var classes = map[string]string{"warfarin": "anticoagulant", "apixaban": "anticoagulant", "heparin": "anticoagulant"}

// An event is the payload of one entry. The entry's key is the patient.
type event struct {
	Action string `json:"action"`
	Drug   string `json:"drug"`
}

// A chart has the last action on each of a patient's drugs.
type chart map[string]string

func readChart(history *client.History) (chart, error) {
	c, uncancelled := chart{}, map[string]int{} // linked keys may each have had an order for one drug
	for _, entry := range history.Entries {
		if _, isLink := entry.LinkHalf(); isLink {
			continue
		}
		var e event
		if err := json.Unmarshal(entry.Payload, &e); err != nil {
			return nil, fmt.Errorf("the entry at position %d cannot be read, so nothing is safe to decide: %w", entry.Position, err)
		}
		c[e.Drug] = e.Action
		uncancelled[e.Drug] += map[string]int{"order": 1, "cancel": -1}[e.Action]
		if e.Action == "cancel" && uncancelled[e.Drug] > 0 {
			c[e.Drug] = "order"
		}
	}
	return c, nil
}

// allows is all of the pharmacy's rules. It need not think about other hospitals.
func (c chart) allows(e event) error {
	switch e.Action {
	case "order":
		for drug, last := range c {
			if last != "cancel" && (drug == e.Drug || classes[drug] != "" && classes[drug] == classes[e.Drug]) {
				return fmt.Errorf("the patient already has %s", drug)
			}
		}
	case "cancel", "dispense":
		if last := c[e.Drug]; last != "order" {
			return fmt.Errorf("there is no open order for %s: its last action is %q", e.Drug, last)
		}
	default:
		return errors.New("the action must be order, cancel or dispense")
	}
	return nil
}

// record appends the event if the patient's chart allows it at the very position that it takes.
func record(ctx context.Context, w *client.Writer, patient string, e event) (*ledger.Receipt, error) {
	user := cmp.Or(os.Getenv("USER"), "pharmacy") // a scoped key must say who reads another hospital's orders, and why
	return w.UpdateAs(ctx, user, "pharmacy "+e.Action, patient, 0, func(history *client.History) ([]byte, error) {
		c, err := readChart(history)
		if err == nil {
			err = c.allows(e)
		}
		if err != nil {
			return nil, err
		}
		return json.Marshal(e)
	})
}

func run(ctx context.Context, profilePath, action, patient, drug string) (*ledger.Receipt, error) {
	profile, err := client.LoadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, profile, client.Options{Timeout: time.Minute})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	w, err := c.NewWriter(ctx)
	if err != nil {
		return nil, err
	}
	return record(ctx, w, patient, event{action, drug})
}

func main() {
	if len(os.Args) != 4 {
		fmt.Fprintln(os.Stderr, "usage: pharmacy order|cancel|dispense PATIENT DRUG")
		os.Exit(2)
	}
	receipt, err := run(context.Background(), os.Getenv("KESTREL_PROFILE"), os.Args[1], os.Args[2], os.Args[3])
	if err != nil {
		fmt.Fprintln(os.Stderr, "pharmacy:", err)
		os.Exit(1)
	}
	fmt.Println("recorded at position", receipt.Position)
}
