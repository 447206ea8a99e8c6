package hl7

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// undelivered is the two folders of messages that the listener has not taken. A person may move or remove their files at any time.
// Each file is one message, exactly as it is sent. Its name is POSITION-PATIENT.hl7, so names sort in the log's order.
// A link has two patients, with a plus between them.
type undelivered struct {
	waitingDir, givenUpDir string
	unshown                unshown
	patients               map[string]bool   // those with a message in either folder
	firstGivenUp           map[string]string // its name, by patient
	synced                 [2][]string       // the names in each folder when both were last synced
	waiting, givenUp       atomic.Uint64     // how many files each folder has
	retrying               atomic.Uint64     // how many waiting messages are not behind one that is given up
}

func (u *undelivered) open(cursorFile string) error {
	u.waitingDir = cursorFile + ".waiting"
	u.givenUpDir = cursorFile + ".given-up"
	if err := errors.Join(os.MkdirAll(u.waitingDir, 0o700), os.MkdirAll(u.givenUpDir, 0o700), u.unshown.open(cursorFile)); err != nil {
		return err
	}
	if _, err := u.scan(); err != nil {
		return err
	}
	for _, name := range slices.Concat(u.synced[:]...) { // an earlier release's files, or a person's
		if err := u.unshown.add(name); err != nil {
			return err
		}
	}
	return u.sync() // a bridge that was killed may have removed a file, and not synced that
}

func (u *undelivered) sync() error {
	return errors.Join(syncFolder(u.givenUpDir), syncFolder(u.waitingDir))
}

// fileName hashes the key, which may hold any character.
func fileName(e *client.Entry) string {
	return fmt.Sprintf("%016d-%s.hl7", e.Position, hashed(e.Key))
}

func linkFileName(e *client.Entry, link client.Link) string {
	return fmt.Sprintf("%016d-%s+%s.hl7", e.Position, hashed(link.Old), hashed(link.Survivor))
}

func hashed(key string) string {
	hash := sha256.Sum256([]byte(key))
	return hex.EncodeToString(hash[:16])
}

// patientsOf returns a message's patient, or a link's two.
func patientsOf(name string) []string {
	return strings.Split(strings.TrimSuffix(patientOf(name), ".hl7"), "+")
}

func hasPatientIn(set map[string]bool, name string) bool {
	return slices.ContainsFunc(patientsOf(name), func(patient string) bool { return set[patient] })
}

func addPatients(set map[string]bool, name string) {
	for _, patient := range patientsOf(name) {
		set[patient] = true
	}
}

func positionOf(name string) string { return cmp.Or(strings.TrimLeft(piece(name, "-", 0), "0"), "0") }
func patientOf(name string) string  { return piece(name, "-", 1) }

// scan reads both folders again, and returns the names of the waiting messages in order.
func (u *undelivered) scan() ([]string, error) {
	// One folder is read before and after the other, so that a file which a person moves meanwhile is seen somewhere.
	before, errBefore := messagesIn(u.givenUpDir)
	waiting, errWaiting := messagesIn(u.waitingDir)
	givenUp, errAfter := messagesIn(u.givenUpDir)
	if err := cmp.Or(errBefore, errWaiting, errAfter); err != nil {
		return nil, err
	}
	// Later messages go out on the strength of what a person has moved, so a power cut must not move it back.
	if !slices.Equal(u.synced[0], waiting) || !slices.Equal(u.synced[1], givenUp) {
		if err := u.sync(); err != nil {
			return nil, err
		}
		u.synced = [2][]string{waiting, givenUp}
	}
	u.patients = map[string]bool{}
	u.firstGivenUp = map[string]string{}
	for _, name := range slices.Concat(before, givenUp) {
		for _, patient := range patientsOf(name) {
			u.patients[patient] = true
			u.firstGivenUp[patient] = min(name, cmp.Or(u.firstGivenUp[patient], name))
		}
	}
	retrying := uint64(0)
	for _, name := range waiting {
		addPatients(u.patients, name)
		if !u.behindGivenUp(name) {
			retrying++
		}
	}
	u.retrying.Store(retrying)
	u.waiting.Store(uint64(len(waiting)))
	u.givenUp.Store(uint64(len(givenUp)))
	return waiting, nil
}

// behindGivenUp reports whether a message must wait for a person to settle an earlier one of its patient.
func (u *undelivered) behindGivenUp(name string) bool {
	return slices.ContainsFunc(patientsOf(name), func(patient string) bool {
		first, found := u.firstGivenUp[patient]
		return found && first < name
	})
}

// countFrom returns how many messages in the two folders are at or after a position.
func (u *undelivered) countFrom(position ledger.Position) (count int, _ error) {
	waiting, errWaiting := messagesIn(u.waitingDir)
	givenUp, errGivenUp := messagesIn(u.givenUpDir)
	for _, name := range slices.Concat(waiting, givenUp) {
		at, err := strconv.ParseUint(positionOf(name), 10, 64)
		if err != nil || ledger.Position(at) >= position {
			count++
		}
	}
	return count, cmp.Or(errWaiting, errGivenUp)
}

func messagesIn(dir string) (names []string, _ error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), ".hl7") {
			names = append(names, file.Name())
		}
	}
	return names, err
}

// add returns once the message is synced, so the cursor may pass it.
func (u *undelivered) add(name, text string) error {
	if err := u.unshown.add(name); err != nil {
		return err
	}
	addPatients(u.patients, name)
	u.waiting.Add(1)
	if !u.behindGivenUp(name) {
		u.retrying.Add(1)
	}
	return replaceFile(filepath.Join(u.waitingDir, name), []byte(text))
}

// read mends the line ends and the byte order mark that a person's editor may have given a file.
func (u *undelivered) read(name string) (string, error) {
	text, err := os.ReadFile(filepath.Join(u.waitingDir, name)) //nolint:gosec // the name is from that folder
	return withCarriageReturns(strings.TrimPrefix(string(text), byteOrderMark)), err
}

func (u *undelivered) remove(name string) error {
	u.unshown.remove(name)
	if err := os.Remove(filepath.Join(u.waitingDir, name)); err != nil {
		return err
	}
	return syncFolder(u.waitingDir)
}

// giveUp syncs the move. Undone by a power loss, it would send a message that a person has settled.
func (u *undelivered) giveUp(name string) error {
	if err := os.Rename(filepath.Join(u.waitingDir, name), filepath.Join(u.givenUpDir, name)); err != nil {
		return err
	}
	return u.sync()
}
