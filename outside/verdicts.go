package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A result is one scenario's.
type result struct {
	Scenario   string
	Failure    string `json:",omitempty"` // why there is no verdict
	Broken     map[int][]string
	Tried      map[int]int
	Operations map[string]int
	Events     map[string]int
}

// result adds the promises that the other rules check, if the faults that they are about took place.
func (j *judgement) result() *result {
	s, done, tried := j.Scenario, j.Done, j.tried
	r := &result{Scenario: s.Name, Broken: j.found.Broken, Tried: tried, Events: done, Operations: map[string]int{
		"appends": len(j.Planned) + len(j.Letters), "conditional appends": len(j.Claims), "tries with reused numbers": 0,
		"short reads": len(j.Reads), "long reads": len(j.Follows) + len(j.Wholes), "lookups": len(j.Lookups),
		"statuses": len(j.Statuses), "commands": len(j.Calls), "changes of members": len(j.Changes),
	}}
	for _, v := range j.Versions {
		r.Operations["tries with reused numbers"] += len(v.Tries)
	}
	for _, promise := range []int{2, 5, 11, 12, 13} {
		tried[promise] = tried[1]
	}
	sum := func(events ...string) (n int) {
		for _, e := range events {
			n += done[e]
		}
		return n
	}
	for _, ch := range j.Changes {
		tried[4] += truth(ch.Finished)
	}
	tried[3] = sum("crash", "crash empty", "crash old", "power_loss", "destroy")
	tried[14] = sum("erased leaver")
	tried[31] = sum("crash empty", "crash old", "vouch", "asks_vouch")
	tried[32] = sum("flipped bit", "write refused")
	tried[35] = sum("entry read from the archive")
	tried[41] = sum("log searched")
	tried[47] = truth(slices.Contains(s.LossBreaks, 47)) * sum("archive lost", "archive restored")
	tried[59] = 1
	tried[60] = sum("restart")
	if slices.Contains(s.LossBreaks, 59) && len(r.Broken[35]) > 0 { // the guide's own set-up did that
		j.breach(59, "%s", r.Broken[35][0])
	}
	return r
}

func (r *result) summary() string {
	if r.Failure != "" {
		return "NO VERDICT: " + r.Failure
	} else if len(r.Broken) > 0 {
		return fmt.Sprintf("%7d appends; BROKEN: %v", r.Operations["appends"], slices.Sorted(maps.Keys(r.Broken)))
	}
	return fmt.Sprintf("%7d appends; nothing broken", r.Operations["appends"])
}

// promises are those of docs/reference/promises.md, each with what is counted as a test of it. One with nothing there is not checked here.
var promises = [...][2]string{
	1:  {"one fixed position", "acknowledged appends read back"},
	2:  {"one log at every node", "positions"},
	3:  {"survives crashes and power cuts", "nodes killed"},
	4:  {"survives replacements", "changes of members"},
	5:  {"reads are unbroken and true", "positions"},
	6:  {"fresh reads are fresh", "fresh reads"},
	7:  {"appends go on during replacement", "changes of members"},
	8:  {"a dip of at most 10%"},
	9:  {"no stall while terabytes are copied"},
	10: {"no quorum: delayed or retryable", "appends sent with no quorum"},
	11: {"nothing silently dropped", "appends"},
	12: {"never reordered", "appends"},
	13: {"a resend makes no second entry", "appends"},
	14: {"leavers retire safely", "leavers erased"},
	15: {"takeover in milliseconds"},
	16: {"120,000 appends a second"},
	17: {"a fork names a liar"},
	18: {"evidence can be verified"},
	19: {"no honest node is named", "audits, all with no liar"},
	20: {"evidence outlives replacement"},
	21: {"evidence outlives truncation"},
	22: {"batches keep blame precise"},
	23: {"1,000 machines"},
	24: {"Matchmaker Paxos, signed and chained"},
	25: {"one winner of a race", "lost races"},
	26: {"refusals are true and final", "refusals"},
	27: {"lookups are whole and fresh", "lookups"},
	28: {"old marks work"},
	29: {"receipts verify offline", "true and changed receipts"},
	30: {"resends get true answers", "resends"},
	31: {"lost disks, old disks, a vouch", "disks and vouches"},
	32: {"damage is mended; no node ends", "flipped bits and refused writes"},
	33: {"the cluster heals", "waits for health"},
	34: {"replicas serve the one log", "whole reads at replicas; no gateways"},
	35: {"the archive loses nothing", "entries read with no cluster"},
	36: {"clients keep enough evidence"},
	37: {"no one writes as another"},
	38: {"no liar makes a fresh read stale"},
	39: {"a fork halts honest nodes"},
	40: {"keys have only their rights"},
	41: {"no shutting out; no payload in logs", "logs searched; no hostile keys"},
	42: {"a new era after a disaster"},
	43: {"every writer gets on", "appends"},
	44: {"no entry without the one before", "entries of writers that crash"},
	45: {"no reader is stuck", "long reads"},
	46: {"every node serves the whole log", "whole reads"},
	47: {"the archive is not the only copy", "archives lost"},
	48: {"the status is true", "statuses during long faults"},
	49: {"exit codes are true", "commands; no fork"},
	50: {"discarding is declared", "reads told where the log starts"},
	51: {"disks stay within retention"},
	52: {"errors and last numbers are true", "conflicts and last numbers"},
	53: {"nothing behind a refused condition"},
	54: {"filtered reads are true", "reads by key"},
	55: {"HL7 in", "well-formed messages"},
	56: {"HL7 out", "deliveries"},
	57: {"the Python client", "appends; no reads"},
	58: {"the JSON API", "appends"},
	59: {"the guides work and are safe", "clusters set up by the deployment guide"},
	60: {"rolling restarts", "restarts; no versions"},
	61: {"age does not stop the log"},
	62: {"operators' actions are kept"},
	63: {"a consumer misses nothing, in order", "entries, to a webhook"},
	64: {"a repeat has the same id", "repeats"},
	65: {"a consumer fails over", "instances killed or paused; not timed"},
	66: {"a stale instance is fenced"},
	67: {"Kafka gets each entry once"},
	68: {"a consumer's place is its own"},
	69: {"a replacement is quick at any age"},
	70: {"no last copy is released or dropped"},
	71: {"blame and restores work at any age"},
	72: {"FHIR writes land once, one to an ETag", "writes"},
	73: {"a scoped read gives all that is owed", "owed entries"},
	74: {"and nothing else is given or held", "entries given or on a disk"},
	75: {"a scoped lookup is whole or refused", "lookups"},
	76: {"a lookup out of scope is on record", "lookups"},
	77: {"the records of access are true", "commands and routine lookups"},
	78: {"FHIR searches are whole and fresh", "searches"},

	355: {"73 and 74 hold at a light node", "entries read by its hospital"},

	365: {"a drain leaves room", "drains"},
	366: {"every node has its turn, and its lease", "nodes patched"},
	369: {"a night of patching leaves no gap", "hospitals under load"},

	401: {"two hospitals turn outlines off", "times; no restore"},
	402: {"73 holds with outlines off", "owed entries, some from before"},
	404: {"25 and 27 hold at a light node", "lookups that name one"},
	408: {"a scoped replica becomes light", "nodes"},
	421: {"a chart passes no entry over", "charts and searches with HL7; no link or end"},
}

// conclude prints a verdict on each promise, and returns the exit code.
func conclude(results []*result) (code int) {
	fmt.Println()
	tally, operations := map[string]int{}, map[string]int{}
	for number := 1; number < len(promises); number++ {
		if promises[number][0] == "" {
			continue
		}
		tried, verdict, detail := 0, "not exercised", ""
		var where []string
		for _, r := range results {
			if tried += r.Tried[number]; len(r.Broken[number]) > 0 {
				if where = append(where, r.Scenario); detail == "" {
					detail = r.Broken[number][0]
				}
			}
		}
		if len(where) > 0 {
			verdict, detail, code = "BROKEN", fmt.Sprintf("%s: %.400s", strings.Join(where, ", "), strings.Join(strings.Fields(detail), " ")), 1
		} else if tried > 0 {
			verdict, detail = "held", fmt.Sprint(tried, " ", promises[number][1])
		}
		tally[verdict]++
		fmt.Println(strings.TrimSpace(fmt.Sprintf("promise %2d  %-13s  %-38s %s", number, verdict, promises[number][0], detail)))
	}
	fmt.Printf("\n%d held, %d BROKEN, %d not exercised\n", tally["held"], tally["BROKEN"], tally["not exercised"])
	for _, r := range results {
		for what, n := range r.Operations {
			operations[what] += n
		}
		if r.Failure != "" {
			fmt.Printf("NO VERDICT from %s: %s\n", r.Scenario, r.Failure)
			code = max(code, 2-code)
		}
	}
	var counts []string
	for _, what := range sortedKeys(operations) {
		counts = append(counts, fmt.Sprint(operations[what], " ", what))
	}
	fmt.Println("recorded:", strings.Join(counts, ", "))
	return code
}
