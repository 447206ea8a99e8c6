package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/kestrel/ledger"
)

// A RoundID is a short hash of a [ledger.Round]. The zero value stands for a round that is not known.
type RoundID uint64

func idOfRound(round ledger.Round) RoundID {
	sum := sha256.Sum256(ledger.Marshal(&round))
	return RoundID(binary.BigEndian.Uint64(sum[:]) | 1)
}

// A Leg is how far a reader had got in the blocks of one round.
type Leg struct {
	Landmark
	Round RoundID `json:"round,omitempty"`
}

// A Journey is a reader's legs in its last [MaxLegs] rounds, oldest first. After a restore it shows exactly how much of what was read is kept.
type Journey []Leg

// MaxLegs bounds a [Journey], whose JSON then takes under 2.5 KB.
const MaxLegs = 16

// After returns the journey of a reader that has gone on to read the given entries. It does not change j.
func (j Journey) After(entries []Entry) Journey {
	j = slices.Clone(j)
	for i := range entries {
		leg := Leg{entries[i].Landmark(), entries[i].Round}
		if last := len(j) - 1; last >= 0 && j[last].Round == leg.Round {
			j = j[:last]
		}
		j = append(j, leg)
	}
	return j[max(0, len(j)-MaxLegs):]
}

// KeptOf returns the part of an earlier era's journey that the log still has. The reader goes on from its end.
//
// It is [Client.Survived], but for a leg that goes beyond a recovery's base and is of the base's own round. One round's blocks form one chain,
// so that leg is kept as far as the base. That rests on the round's leader: if it signed two branches, and the recovery did not know, entries are skipped.
func (c *Client) KeptOf(ctx context.Context, era uint64, journey Journey) (Journey, error) {
	most, heir := c.MostSurvived(era), c.verifier.lineage.Heir(era)
	for i, leg := range slices.Backward(journey) {
		cut := leg.Next > most
		if cut && (most == 0 || heir == nil || leg.Round != idOfRound(heir.Base.Round)) {
			continue
		}
		now, err := c.landmarkAt(ctx, min(leg.Next, most))
		if err != nil {
			return nil, err
		}
		if now == leg.Landmark || cut && now.Next == most {
			return append(slices.Clone(journey[:i]), Leg{now, leg.Round}), nil
		}
	}
	return nil, nil
}
