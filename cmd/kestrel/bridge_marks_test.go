package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/hl7"
)

// The cursor passes messages that the listener is never shown: under a filter that is later taken off, and by an operator's hand.
func TestADeliveredMarkCoversNothingThatTheCursorPassedOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in := c.inbound(c.ProfilePath())
	marks := make(chan string, 100)
	cursor := filepath.Join(t.TempDir(), "cursor")
	to := []string{"--cursor", cursor, "--annotate", "--deliver", listen(t, func(message string) string {
		_, place, _ := strings.Cut(message, "\rZKR|")
		marks <- strings.Split(place, "|")[1]
		return "AA"
	})}
	sent := uint64(0)
	order := func(kind, id, patient string, more ...string) {
		wantAck(t, in.insist(hl7Message(kind, id, patient, more...)), "\rMSA|AA|")
		sent++
	}
	deliverOne := func(filter ...string) (mark string) {
		out := c.bridge(c.ProfilePath(), append(filter, to...)...)
		defer out.kill()
		out.reaches(hl7.Lag{Next: sent, Delivered: 1})
		return <-marks
	}

	order("RDE", "warfarin", "ann")
	order("RDS", "dispensed", "bob")
	deliverOne("--type", "RDS")
	editCursor(t, cursor, "from", sent) // to go on under another filter
	order("RDE", "ibuprofen", "ann")
	wantAck(t, in.insist(hl7Message("RDE", "heparin", "ann", "ZKC|"+deliverOne())), "\rMSA|AE|", "\rZKW|0|")

	// A restart that changes nothing costs no mark.
	order("RDE", "insulin", "cy")
	if mark := deliverOne(); mark != "H4-2" {
		t.Fatalf("the mark is %s", mark)
	}
	order("RDE", "warfarin", "cy", "ZKC|H4-2")

	editCursor(t, cursor, "next_position", sent)
	order("RDE", "ibuprofen", "cy")
	wantAck(t, in.insist(hl7Message("RDE", "heparin", "cy", "ZKC|"+deliverOne())), "\rMSA|AE|", "never delivered")
}

func TestADeliveredMarkCoversNothingThatAScopedKeyPassedOver(t *testing.T) {
	t.Parallel()
	c := startScopedCluster(t)
	own, other := c.inbound(c.scoped.Profile), c.inbound(c.ProfilePath())
	marks := make(chan string, 100)
	to := []string{"--cursor", filepath.Join(t.TempDir(), "cursor"), "--annotate", "--deliver", listen(t, func(message string) string {
		if _, place, isLast := strings.Cut(message, "\rZKR|2|"); isLast {
			marks <- strings.Split(place, "|")[0]
		}
		return "AA"
	})}
	wantAck(t, other.insist(hl7Message("RDE", "unseen", "ann")), "\rMSA|AA|")
	wantAck(t, own.insist(hl7Message("RDE", "own", "ann")), "\rMSA|AA|")
	scoped := c.bridge(c.scoped.Profile, to...)
	scoped.reaches(hl7.Lag{Next: 2, Delivered: 1})
	scoped.kill()

	wantAck(t, other.insist(hl7Message("RDE", "seen", "ann")), "\rMSA|AA|")
	c.bridge(c.ProfilePath(), to...).reaches(hl7.Lag{Next: 3, Delivered: 1})
	wantAck(t, other.insist(hl7Message("RDE", "blind", "ann", "ZKC|"+<-marks)), "\rMSA|AE|", "never delivered", "\rZKW|0|")
}

func TestAConsumersMarkCoversNothingThatWasMovedAwayFromItsCursor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in, marks, cursor := c.inbound(c.ProfilePath()), make(chan string, 100), filepath.Join(t.TempDir(), "cursor")
	to := []string{"--cursor", cursor, "--annotate", "--deliver", listen(t, func(message string) string {
		_, place, _ := strings.Cut(message, "\rZKR|")
		if strings.HasPrefix(place, "0|") {
			return "AE"
		}
		marks <- strings.Split(place, "|")[1]
		return "AA"
	})}
	wantAck(t, in.insist(hl7Message("RDE", "unseen", "ann")), "\rMSA|AA|")
	out := c.bridge(c.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 1, Waiting: 1})
	out.kill()
	check(t, os.RemoveAll(cursor+".waiting"))

	wantAck(t, in.insist(hl7Message("RDE", "seen", "ann")), "\rMSA|AA|")
	c.bridge(c.ProfilePath(), append(to, "--consumer", "pharmacy")...)
	await(t, "the second message is delivered", func() bool { return len(marks) > 0 })
	wantAck(t, in.insist(hl7Message("RDE", "blind", "ann", "ZKC|"+<-marks)), "\rMSA|AE|", "never delivered")
}

func TestADeliveredMarkCoversNothingThatAnUnknownKeyPassed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in, marks, cursor := c.inbound(c.ProfilePath()), make(chan string, 100), filepath.Join(t.TempDir(), "cursor")
	to := []string{"--cursor", cursor, "--annotate", "--deliver", listen(t, func(message string) string {
		if _, place, isLast := strings.Cut(message, "\rZKR|1|"); isLast {
			marks <- strings.Split(place, "|")[0]
		}
		return "AA"
	})}
	wantAck(t, in.insist(hl7Message("RDE", "first", "ann")), "\rMSA|AA|")
	out := c.bridge(c.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 1, Delivered: 1})
	out.kill()
	saved, err := os.ReadFile(cursor)
	check(t, err)
	check(t, os.WriteFile(cursor, []byte(strings.Replace(string(saved), `,"key":"whole-log"`, "", 1)), 0o600)) // as 0a5b7b2 writes it, with either key

	wantAck(t, in.insist(hl7Message("RDE", "second", "ann")), "\rMSA|AA|")
	c.bridge(c.ProfilePath(), to...).reaches(hl7.Lag{Next: 2, Delivered: 1})
	if mark := <-marks; mark != "H2-1" {
		t.Fatalf("the mark is %s", mark)
	}
}

func TestAMessageThatWasMovedAwayFailsNoOtherPatientsMarkAtAConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in, marks, cursor := c.inbound(c.ProfilePath()), make(chan string, 100), filepath.Join(t.TempDir(), "cursor")
	to := []string{"--cursor", cursor, "--annotate", "--deliver", listen(t, func(message string) string {
		if strings.Contains(message, "\rZKR|1|") {
			return "AE"
		}
		if _, place, isLast := strings.Cut(message, "\rZKR|2|"); isLast {
			marks <- strings.Split(place, "|")[0]
		}
		return "AA"
	})}
	wantAck(t, in.insist(hl7Message("RDE", "first", "ann")), "\rMSA|AA|")
	wantAck(t, in.insist(hl7Message("RDE", "unseen", "bob")), "\rMSA|AA|")
	out := c.bridge(c.ProfilePath(), to...)
	out.reaches(hl7.Lag{Next: 2, Waiting: 1, Delivered: 1})
	out.kill()
	check(t, os.RemoveAll(cursor+".waiting"))

	wantAck(t, in.insist(hl7Message("RDE", "second", "ann")), "\rMSA|AA|")
	c.bridge(c.ProfilePath(), append(to, "--consumer", "pharmacy")...)
	await(t, "the last message is delivered", func() bool { return len(marks) > 0 })
	wantAck(t, in.insist(hl7Message("RDE", "third", "ann", "ZKC|"+<-marks)), "\rMSA|AA|")
}
