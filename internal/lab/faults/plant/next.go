package plant

import "context"

// NextVersion is what the program that BuildNext makes says of itself.
const NextVersion = "v0.0.0-next"

// next is the program as a later release might be. It differs in each way that a protocol version may,
// and each difference waits for the log's switch. docs/design/protocol.md, "Upgrades", has the rules that it follows.
var next = []Edit{
	{"ledger/protocol.go", "LatestProtocol Protocol = 9", "LatestProtocol Protocol = 10"},

	// A message: heartbeats end in the sender's uptime. A node that hears it says so in its log.
	{"internal/consensus/paxos/message.go", "type Heartbeat struct {", "type Heartbeat struct {\nUptime uint64"},
	{"internal/consensus/paxos/wire.go", "Code: logRoom.Code},", `Code: logRoom.Code},
		ledger.Field{Tag: 200, Sent: p.Uptime > 0, Code: func(c *ledger.Codec) {
			ledger.Uint64(c, &p.Uptime)
			if c.Decoding() {
				println("a peer gives its uptime")
			}
		}},`},
	{"internal/consensus/paxos/heartbeat.go", "func (v *view) ownHeartbeat() *Heartbeat {", `func (v *view) ownHeartbeat() *Heartbeat {
		p := v.firstHeartbeat()
		if v.membership().Protocol >= 10 {
			p.Uptime = uint64(v.now) + 1
		}
		return p
	}

	func (v *view) firstHeartbeat() *Heartbeat {`},

	// An encoding: a block's control records have one more field.
	{"internal/consensus/state/block.go", "ledger.Byte(c, &r.Protocol)", `ledger.Byte(c, &r.Protocol)
		if r.Protocol >= 10 {
			ledger.Uint64(c, new(uint64))
		}`},

	// A rule of the replicated state: acceptors are added in pairs.
	{"internal/consensus/state/request.go", "func (r *Membership) add(names []string, at Place) Refusal {", `func (r *Membership) add(names []string, at Place) Refusal {
		if r.Protocol >= 10 && len(names)%2 == 1 {
			return refuse(200, "")
		}`},
	{"internal/consensus/state/actions.go", "var sentences = map[reason]string{", `var sentences = map[reason]string{
		200: "acceptors are added in pairs",`},
}

// BuildNext compiles the kestrel program with one more protocol version than this tree has.
func BuildNext(ctx context.Context, binary string) error {
	return Go(ctx, next, "build", "-buildvcs=false", "-ldflags", "-X "+Module+"/internal/tools/cli.release="+NextVersion, "-o", binary, Module+"/cmd/kestrel")
}
