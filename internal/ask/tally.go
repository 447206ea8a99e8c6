// Package ask has the two means of asking nodes that may be slow, or may lie. A [Hedged] call keeps a slow node from
// costing much time. A [Tally] believes an answer with no proof on the word of the asker's hospital, or of two others.
package ask

// A Speaker is a node that has answered, as the asker sees it.
type Speaker struct {
	Hospital string // empty if unknown
	Own      bool   // it is of the asker's hospital
	Sole     bool   // all the acceptors are one hospital's, so there is no second to ask
}

// Suffices reports whether the speaker's word needs no second opinion.
func (s Speaker) Suffices() bool { return s.Own || s.Sole }

// Seconds reports whether the speaker's word is a second opinion on that of a hospital.
func (s Speaker) Seconds(hospital string) bool {
	return s.Hospital != "" && hospital != "" && s.Hospital != hospital
}

// A Tally holds the answers to one question.
type Tally[T any] struct {
	common func(earlier, later T) (T, bool)
	said   []word[T]
}

type word[T any] struct {
	hospital string
	answer   T
}

// NewTally takes a function that returns what two answers agree on, if anything.
func NewTally[T any](common func(earlier, later T) (T, bool)) *Tally[T] {
	return &Tally[T]{common: common}
}

// Equal is for a tally of answers that agree only if they are equal.
func Equal[T comparable](earlier, later T) (T, bool) { return later, earlier == later }

// Add counts an answer, and returns what that lets the asker believe, if anything.
func (t *Tally[T]) Add(from Speaker, answer T) (_ T, believed bool) {
	t.said = append(t.said, word[T]{from.Hospital, answer})
	if from.Suffices() {
		return answer, true
	}
	return t.Check(from, answer)
}

// Check returns what an answer bears out of another hospital's, if anything. The answer itself is not counted.
func (t *Tally[T]) Check(from Speaker, answer T) (none T, believed bool) {
	for _, earlier := range t.said {
		if !from.Seconds(earlier.hospital) {
			continue
		}
		if agreed, ok := t.common(earlier.answer, answer); ok {
			return agreed, true
		}
	}
	return none, false
}
