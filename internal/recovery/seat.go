package recovery

import (
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A node that has lost its disk, and whose key has come from a backup, cannot tell whether it has had a seat. So it does not look for
// a sign that it has, but for one that it has not: a ticket, which it makes before the era is signed and destroys as it takes the seat.

// DrawSeat draws a seat for a node to have in the next recovery, and leaves its ticket in keyDir. It returns NAME=SEAT, for the registrar.
func DrawSeat(name, keyDir string) (string, error) {
	incarnation := enrol.NewIncarnation()
	return fmt.Sprintf("%s=%016x", name, uint64(incarnation)), touch(ticketPath(keyDir, incarnation))
}

// ParseSeat reads what [DrawSeat] returned.
func ParseSeat(drawn string) (name string, _ ledger.Incarnation, _ error) {
	name, digits, _ := strings.Cut(drawn, "=")
	incarnation, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || len(digits) != 16 {
		return "", 0, fmt.Errorf("%q names no seat: run `kestrel node draw-seat` on %s, and give the NAME=SEAT that it prints", drawn, name)
	}
	return name, ledger.Incarnation(incarnation), nil
}

func ticketPath(keyDir string, incarnation ledger.Incarnation) string {
	return filepath.Join(keyDir, fmt.Sprintf("seat-%016x.drawn", uint64(incarnation)))
}
