package state

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// maxActions bounds those that a membership remembers. Older ones are only in their blocks.
const maxActions = 1024

// maxDrainActions is how many of those may be drains and undrains before one of them is forgotten first. A night of patching makes hundreds.
const maxDrainActions = maxActions / 4

// Actions is the record of what operators have asked for, and of the cluster's own deeds.
type Actions struct {
	Latest    []Action // oldest first
	Forgotten uint64

	// With an archive there are several trims a second, so only the last is kept.
	LastTrim Action
	Trims    uint64

	floors []floor // one for each hospital that has had a request forgotten
}

// A floor voids a hospital's requests from before its last forgotten one, so that none is decided twice.
type floor struct {
	hospital string
	height   ledger.Height
}

// An Action is one admin request or deed. It holds no sentence: nodes must agree on its bytes, whatever their version.
type Action struct {
	Kind   ChangeKind
	Height ledger.Height
	Time   uint64

	Request            ledger.Hash // its ID
	Operator, Hospital string
	Command            string // cut short, if it is long
	Refusal            Refusal

	Node, Spare string // the names of the members concerned, unless the command has them
	Witnesses   []string
}

// obeyed returns the command that the action carried out. Its verb is empty if there was none.
func (a *Action) obeyed() Order {
	switch {
	case a.Kind == Heal:
		return Order{Verb: ledger.VerbReplace, Old: []string{a.Node}, New: []string{a.Spare}}
	case a.Kind == Request && !a.Refusal.Refused():
		return Parse(ledger.Command(a.Command))
	default:
		return Order{}
	}
}

// Outcome returns the action that decided a request, or nil.
func (a *Actions) Outcome(request *ledger.AdminRequest) *Action {
	id := request.ID()
	for i := len(a.Latest) - 1; i >= 0 && a.Latest[i].Height > request.Seen; i-- {
		if a.Latest[i].Request == id {
			return &a.Latest[i]
		}
	}
	return nil
}

func (a *Actions) floor(hospital string) ledger.Height {
	if i := slices.IndexFunc(a.floors, func(f floor) bool { return f.hospital == hospital }); i >= 0 {
		return a.floors[i].height
	}
	return 0
}

// add makes room by forgetting the oldest action of whoever has the most. So one
// operator can neither erase the others' record nor void their requests.
func (a *Actions) add(action Action, protocol ledger.Protocol) {
	a.Latest = append(slices.Clip(a.Latest), action)
	if len(a.Latest) <= maxActions {
		return
	}
	mayGo := a.forgettable(protocol)
	counts := map[string]int{}
	busiest := ""
	for i := range a.Latest {
		if !mayGo(&a.Latest[i]) {
			continue
		}
		hospital := a.Latest[i].Hospital
		counts[hospital]++
		if counts[hospital] > counts[busiest] {
			busiest = hospital
		}
	}
	oldest := slices.IndexFunc(a.Latest, func(action Action) bool { return action.Hospital == busiest && mayGo(&action) })
	others := slices.DeleteFunc(slices.Clone(a.floors), func(f floor) bool { return f.hospital == busiest })
	a.floors = slices.Concat(others, []floor{{busiest, max(a.floor(busiest), a.Latest[oldest].Height)}})
	a.Latest = slices.Delete(a.Latest, oldest, oldest+1)
	a.Forgotten++
}

// forgettable picks out the actions of which one is to be forgotten.
func (a *Actions) forgettable(protocol ledger.Protocol) func(*Action) bool {
	ofDrain := func(action *Action) bool {
		verb, _ := ledger.Command(action.Command).Split()
		return isOfDrains(verb)
	}
	drains := 0
	for i := range a.Latest {
		if ofDrain(&a.Latest[i]) {
			drains++
		}
	}
	if protocol >= ledger.Protocol9 && drains > maxDrainActions {
		return ofDrain
	}
	return func(*Action) bool { return true }
}

// Describe says in words what an action of this membership did, or was asked to do.
func (r *Membership) Describe(a *Action) string {
	switch {
	case a.Kind == Trim:
		return fmt.Sprintf("let acceptors drop the entries before block %d (trim %d, the latest)", r.KeepFrom, r.Actions.Trims)
	case a.Kind == Heal:
		return string(ledger.Replacing(a.Node + "=" + a.Spare))
	case a.Kind == Release:
		return "release " + a.Node
	case a.Kind == Lapse:
		return "let the request for " + a.Node + " lapse, since it could not be seated"
	case a.Node != "":
		return "revoke the key of " + a.Node
	default:
		return a.Command
	}
}

// A Refusal says why a request was not obeyed. The zero value means that it was.
type Refusal struct {
	reason  reason
	subject string
}

type reason uint8

// The numbers are part of the format, so add only at the end. The sentences are not.
const (
	malformed reason = iota + 1
	noSuchMember
	namedTwice
	overtaken
	noRole
	hasRole
	revoked
	gatewayOnly
	notSeatable
	notLeaving
	replacedInTurn
	shrinking
	tooMany
	tooFew
	majority
	ownKey
	tooManyRevoked
	quorumRevoked
	noArchive
	notNextProtocol
	lacksProtocol
	outdated
	tooManyPeriods
	askedSince
	noHeir
	entangled
	noStores
	tooFewStores
	tooManyStores
	onlyCopy
	tooManyLinkers
	siteMajority
	unsignedKey
	formerKey
	tooManyKeys
	notSealed
	notNextKey
	othersNode
	neverSpared
	drained
	removedForGood
	ownHospital
	tooManyRemoved
	outlinesStayOff
)

var sentences = map[reason]string{
	malformed:      "the command is malformed, or unknown to this version",
	noSuchMember:   `no member is named "@"`,
	namedTwice:     "@ may appear only once in a command",
	overtaken:      "the roles of @ have changed since this was asked for, or a later command has confirmed them: look at the status, and ask again",
	noRole:         "@ is neither an acceptor nor a matchmaker",
	hasRole:        "@ is already an acceptor or a matchmaker",
	revoked:        "the key of @ is revoked",
	gatewayOnly:    "@ is a gateway only",
	notSeatable:    "@ is not enrolled with the right to a seat",
	notLeaving:     "@ is not being replaced",
	replacedInTurn: "@ has been replaced in its turn: cancel that first",
	shrinking:      "@ is being removed: wait until it is released",
	tooMany:        "there is no room for @: a group has at most " + fmt.Sprint(ledger.MaxGroupSeats) + " seats",
	tooFew:         "too few would be left: genesis requires @ acceptors, and its own number of matchmakers",
	majority:       "the hospital @ would have a majority of the acceptors or of the matchmakers",
	ownKey:         "that is your own key: have other operators revoke it",
	tooManyRevoked: "@ has revoked as many keys as one hospital may: ask an operator of another",
	quorumRevoked:  "there might be no quorum without the revoked nodes: replace them, and wait for their release, first",
	noArchive:      "the log has an archive, and @ has not said that it has its address: set history.archive in its node.toml, and start it",

	notNextProtocol: "the log is at protocol version @, and can go only to the next",
	lacksProtocol:   "these seated members have not said that they have that version: @. Upgrade them, or replace them",
	outdated:        "the program of @ lacks the log's protocol version: upgrade it, and start it",
	tooManyPeriods:  "the period of a scope has been changed @ times, which is the most that a log allows",

	askedSince: "an operator of @ has asked for something else since this was asked for: look at the status, and ask again",
	noHeir:     "no member is known to have the roles of @: give it a seat with kestrel member replace, or kestrel member add",
	entangled:  "if only that were undone, one hospital or one site would have a majority. To undo the changes that count on it too: kestrel member replace @",

	noStores:      "the log lists no stores yet: it takes the first from the settings that most acceptors share, so set history.archive in their node.toml",
	tooFewStores:  "too few stores would be left for @ copies, and nodes could free no disk: first run kestrel archive add, or kestrel archive copies",
	tooManyStores: "a log has at most @ stores: drop one first",
	onlyCopy:      "some blocks are in no store but @: bring it back until they are copied, or write those blocks off first",

	tooManyLinkers: "at most @ systems may link: bar one first",

	siteMajority: "the site @ would have a majority of the acceptors or of the matchmakers, and its loss would stop the log: " +
		"give the seat to a node at another site, or first replace one of that site's members with such a node",
	unsignedKey: "the log's root key has not signed that archive key: make one with kestrel consortium archive-key",
	formerKey:   "the log has replaced that archive key, and never takes it again: make a new one with kestrel consortium archive-key",
	tooManyKeys: "the archive has had as many keys as a log allows",
	notSealed:   "the archive is in the clear, and has no key to rotate: run kestrel archive seal",
	notNextKey:  "the log has had @ keys, and can draw only the next: look at the status, and ask again",

	othersNode:  "only the hospital @ may drain or undrain that node",
	neverSpared: "@ is in a group of one or two, which needs every member: first run kestrel member add",
	drained:     "@ is drained, and may be switched off: name another spare, or have its hospital run kestrel node undrain",

	removedForGood: "@ has been removed, for good: it can join again only under another name",
	ownHospital:    "@ is your own hospital: have operators of two others remove it",
	tooManyRemoved: "a log can remove at most @ hospitals",

	outlinesStayOff: "outlines are off, for good: upgrade the programs that ask for them",
}

func refuse(why reason, subject string) Refusal { return Refusal{why, clip(subject)} }

func clip(s string) string { return s[:min(len(s), ledger.MaxStringBytes)] }

// Refused reports whether the request was refused.
func (r Refusal) Refused() bool { return r.reason != 0 }

func (r Refusal) String() string { return strings.Replace(sentences[r.reason], "@", r.subject, 1) }

func (a *Actions) Code(c *ledger.Codec) {
	ledger.List(c, &a.Latest)
	ledger.Uint64(c, &a.Forgotten)
	a.LastTrim.Code(c)
	ledger.Uint64(c, &a.Trims)
	ledger.Each(c, &a.floors, func(f *floor) {
		c.String(&f.hospital)
		ledger.Uint64(c, &f.height)
	})
}

func (a *Action) Code(c *ledger.Codec) {
	ledger.Byte(c, &a.Kind)
	ledger.Uint64(c, &a.Height)
	ledger.Uint64(c, &a.Time)
	a.Request.Code(c)
	ledger.Byte(c, &a.Refusal.reason)
	for _, s := range [...]*string{&a.Refusal.subject, &a.Operator, &a.Hospital, &a.Command, &a.Node, &a.Spare} {
		c.String(s)
	}
	ledger.Each(c, &a.Witnesses, c.String)
}
