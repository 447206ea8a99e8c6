package admin

import (
	"time"

	"example.com/kestrel/ledger"
)

// Status is one node's view of the cluster, less what other nodes do not bear out: no one node can make it fresh or healthy,
// and a fork or a conviction takes a proof. The rest is that node's word. If the client names a node, all of it is.
type Status struct {
	Node  string `json:"node"`  // who answered
	Fresh bool   `json:"fresh"` // it reached a quorum while it was being asked

	// Healthy says that all seats are current, the newest generation of
	// matchmakers is certified, and every copy is whole. Problems says why not,
	// and adds members' own troubles. Advice says what an operator can do.
	Healthy  bool     `json:"healthy"`
	Working  bool     `json:"working"` // it is not healthy only because of routine work that is getting on, such as copying history
	Problems []string `json:"problems"`
	Advice   []string `json:"advice"`
	Notes    []string `json:"notes"` // what deserves attention some day, and is no problem
	// AwaitsVouch names the restarted nodes whose disks a round waits on. It goes on once the other nodes are back, or after [Operator.Vouch].
	AwaitsVouch []string `json:"awaits_vouch"`
	// Tolerates is how many more acceptors or matchmakers may fail without
	// stopping the log. It is -1 if unknown: only a leader with a quorum knows.
	Tolerates int `json:"tolerates"`

	// Fork says that the node has proof of one, and has halted. Convicted names those
	// that it has proof against, and that operators have yet to deal with.
	Fork      bool     `json:"fork"`
	Convicted []string `json:"convicted"`

	Leader      string   `json:"leader"` // empty if the node has heard from none lately
	Acceptors   []string `json:"acceptors"`
	Matchmakers []string `json:"matchmakers"`
	Spares      []string `json:"spares"`
	Members     []Member `json:"members"`
	// SilentReplicas are the replicas and gateway-only nodes that have not lately been heard of. Only a fresh status has them.
	SilentReplicas []string `json:"silent_replicas"`
	// Unserved are the hospitals with such a node that have none up: the acceptors hear none, and none answers this client. The cluster is then not healthy.
	// It is empty if the client names a node.
	Unserved []string `json:"unserved"`

	Room Room `json:"room"`

	// Sites is those that have a seat or serve a hospital, in order of name.
	Sites []Site `json:"sites"`

	// ProfileCharter is the round whose groups this client began with, or nil if those were the founders.
	// The keys of most of those acceptors, if they have left since, could feign a quorum while no honest node answers.
	ProfileCharter *ProfileCharter `json:"profile_charter,omitempty"`

	// Archive is nil if the log has none, or the node that answered takes no part in filling it.
	Archive *ArchiveStatus `json:"archive,omitempty"`

	// Protocol is the log's version. UpgradeAskedBy is the hospital whose operator has asked for the next, if one has.
	Protocol       ledger.Protocol `json:"protocol"`
	UpgradeAskedBy string          `json:"upgrade_asked_by,omitempty"`

	// ScopeDays is for how long a patient stays a hospital's, or 0 before protocol version 7.
	// ScopeAskedBy is the hospital whose operator has asked for ScopeAskedDays instead, if one has.
	ScopeDays      uint64 `json:"scope_days"`
	ScopeAskedBy   string `json:"scope_asked_by,omitempty"`
	ScopeAskedDays uint64 `json:"scope_asked_days,omitempty"`

	// Limits has those that the log has set, and then those that one hospital has asked for.
	Limits []Limit `json:"limits,omitempty"`
	// Removals has the hospitals that are removed, and then the asks.
	Removals []Removal `json:"removals,omitempty"`
	// OutlinesOff says that no scoped key is given outlines. Until then, OutlinesAskedBy is the hospital that has asked for that, if one has.
	OutlinesOff     bool   `json:"outlines_off,omitempty"`
	OutlinesAskedBy string `json:"outlines_asked_by,omitempty"`

	NextPosition ledger.Position `json:"next_position"`
	Height       ledger.Height   `json:"height"`
	Round        string          `json:"round"`
}

// A Site is where some members run, and what its loss would cost now. A member that names no site is at one of its hospital's name.
type Site struct {
	Name        string `json:"name"`
	Acceptors   int    `json:"acceptors"`
	Matchmakers int    `json:"matchmakers"`

	LossStopsLog   bool     `json:"loss_stops_log"`
	ToleratesAfter int      `json:"tolerates_after"` // how many more members could then fail
	Unserved       []string `json:"unserved"`        // the hospitals that would then have no node
}

// Room says how most acceptors' disks stand.
type Room struct {
	Full bool `json:"full"` // appends are refused until there is room; reads and replacements go on
	// SecondsLeft is about how long it is until then, while nothing can be dropped. It is 0 if there is no telling, or no end in sight.
	SecondsLeft uint64 `json:"left_s"`
}

// An ArchiveStatus says how the archive keeps up. What is wrong with it is among the Problems.
type ArchiveStatus struct {
	LagSeconds float64       `json:"lag_s"`     // the age of the oldest entry that is not yet archived and checked
	KeepFrom   ledger.Height `json:"keep_from"` // the first block that nodes must still keep
	Caveats    []string      `json:"caveats"`   // what it does not protect against

	// Only the archive can be counted on for the positions below OnlyCopyBelow, since most acceptors do not hold them.
	// It is nil if unknown: only the leader knows.
	OnlyCopyBelow *ledger.Position `json:"only_copy_below,omitempty"`

	// Stores is those that the log lists, from protocol version 9. Copies is how many must have a block before nodes may drop it.
	Stores []StoreStatus `json:"stores"`
	Copies int           `json:"copies"`
	// TrimmedBlocks counts those that the log has left to the stores. ShortBlocks of them are in too few, so nodes keep what they have of those.
	TrimmedBlocks uint64     `json:"trimmed_blocks"`
	ShortBlocks   uint64     `json:"short_blocks"`
	Asks          []StoreAsk `json:"asks"`

	// ArchiveKey is the public half, in hex, of the key to which log keys are wrapped. It is empty while the archive is in the clear.
	ArchiveKey string `json:"archive_key,omitempty"`
	// LogKeys counts those that the log has recorded. LogKeyDue says that the present one, which is of LogKeySince, is about to be replaced.
	LogKeys     int       `json:"log_keys,omitempty"`
	LogKeySince time.Time `json:"log_key_since,omitzero"`
	LogKeyDue   bool      `json:"log_key_due,omitempty"`
}

// A Member is a node that the log has admitted.
type Member struct {
	Name        string     `json:"name"`
	Hospital    string     `json:"hospital"`
	Site        string     `json:"site,omitempty"`
	Address     string     `json:"address"`
	Acceptor    bool       `json:"acceptor"` // these are the roles that it should have, which it may not have yet
	Matchmaker  bool       `json:"matchmaker"`
	Replica     bool       `json:"replica"`
	Scoped      bool       `json:"scoped"` // a replica that holds only its hospital's patients' entries
	GatewayOnly bool       `json:"gateway_only"`
	Light       bool       `json:"light"`               // a gateway-only node that an acceptor has seen following its hospital's feed
	Barred      bool       `json:"barred"`              // its key is revoked or convicted
	Standing    string     `json:"standing"`            // "serving", "leaving", "withdrawing" or "released"
	Successor   string     `json:"successor,omitempty"` // who took over its roles
	Heartbeat   *Heartbeat `json:"heartbeat,omitempty"` // nil if the node that answered does not hear from it
	Heard       *Heard     `json:"heard,omitempty"`     // nil if word of it comes only through other replicas, or not at all

	// DrainedUntil is when its lease ends, or zero if it holds none. AwaitsDrain says that it is in line for one.
	DrainedUntil time.Time `json:"drained_until,omitzero"`
	AwaitsDrain  bool      `json:"awaits_drain,omitempty"`

	// Volume is the member's own word, if it was asked and answered: "encrypted", "declared", "plain" or "unknown".
	Volume string `json:"volume,omitempty"`

	// Its program's version, and the latest protocol version that the program has, as the member last said.
	Version  string          `json:"version"`
	Protocol ledger.Protocol `json:"protocol"`
}

// Heard says how old the status's word on a member is, and whose it is.
type Heard struct {
	By         string  `json:"by,omitempty"` // the node that relayed it; empty if the member answered this client itself
	AgeSeconds float64 `json:"age_s"`
}

// A Heartbeat is what a member last said of itself.
type Heartbeat struct {
	Alive   bool   `json:"alive"`
	Current bool   `json:"current"` // it has not restarted since it got its seats
	Stuck   bool   `json:"stuck"`   // it has had catching up or copying to do for a while, and has not gained
	Lag     uint64 `json:"lag"`     // in blocks

	// The heights of the blocks on its disk, and whether those are all that it should hold.
	HoldsFrom    uint64 `json:"holds_from"`
	HoldsThrough uint64 `json:"holds_through"`
	Whole        bool   `json:"whole"`
}

// A ProfileCharter is the anchored charter that came with a profile.
type ProfileCharter struct {
	Round string    `json:"round"`
	Began time.Time `json:"began,omitzero"` // the time of the last block before it; zero for the log's first round
}
