package server

import (
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

// sharedLimits lists the limits that are in force, and then the asks.
func sharedLimits(membership *state.Membership) (limits []*api.SharedLimit) {
	for _, l := range membership.Limits {
		limits = append(limits, &api.SharedLimit{Name: l.Name, Value: &l.Value})
	}
	for _, ask := range membership.LimitAsks() {
		limit := &api.SharedLimit{Name: ask.Limit.Name, AskedBy: ask.Hospital}
		if ask.Limit.Value != state.Unset {
			limit.Value = &ask.Limit.Value
		}
		limits = append(limits, limit)
	}
	return limits
}

// removals lists the hospitals that are removed, and then the asks.
func removals(membership *state.Membership) (all []*api.HospitalRemoval) {
	for _, r := range membership.Removed {
		all = append(all, &api.HospitalRemoval{Hospital: r.Hospital})
	}
	for _, ask := range membership.RemovalAsks() {
		all = append(all, &api.HospitalRemoval{Hospital: ask.Hospital, AskedBy: ask.By})
	}
	return all
}
