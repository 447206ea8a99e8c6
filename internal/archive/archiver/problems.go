package archiver

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"unicode"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
)

// Problems says, in sentences, what is wrong with the archive as this node sees it. It is cheap, and the list is never changed.
func (a *Archiver) Problems() []string { return a.outcome.Load().problems }

// uploadProblems says what keeps new blocks from a store, and what a backup has lost.
func uploadProblems(membership *state.Membership, name string, s *StoreStanding) (sentences []string) {
	title := "the archive"
	if len(membership.Stores) > 1 {
		title = "the archive's store " + name
	}
	if s.failure != nil {
		sentences = append(sentences, fmt.Sprintf("%s is failing, so no disk can be freed: %v", title, s.failure))
	}
	if n := len(s.lost); n > 0 {
		sentences = append(sentences, fmt.Sprintf("%s has lost %v (gaps in all: %d); nodes keep and upload again what they hold", title, s.lost[n-1], n))
	}
	if s.Lag > archive.MaxLag && !awaitsAddresses(membership) {
		sentences = append(sentences, fmt.Sprintf("%s is over %v behind the log, so disks are filling", title, archive.MaxLag))
	}
	return sentences
}

// Caveats says what the archive, though it is sound, does not protect against.
func (a *Archiver) Caveats() []string {
	membership, stores := a.config.Status().Membership, a.config.Stores
	caveats := slices.Clone(a.outcome.Load().verdict.Caveats)
	if awaitsAddresses(membership) {
		caveats = append(caveats, "most acceptors have no address for the archive, so no disk is freed: give it to each, and restart them one at a time")
	}
	if err := stores.CheckWriteOffs(a.config.Lineage, membership.Custody.Lost); err != nil {
		caveats = append(caveats, err.Error())
	}
	if expire := stores.Expire(); expire > 0 {
		caveats = append(caveats, fmt.Sprintf("entries may expire from the archive after %v", expire))
	}
	return caveats
}

// awaitsAddresses reports whether the log is being given its first archive, and too few acceptors have an address for it to take any block.
func awaitsAddresses(membership *state.Membership) bool {
	acceptors := membership.Acceptors()
	addressed := 0
	for _, m := range acceptors {
		if m.HasArchive {
			addressed++
		}
	}
	return !membership.HasArchive() && addressed > 0 && addressed <= len(acceptors)/2
}

// A problemLog has the open problems, by their topics. It logs each once, however its figures change.
type problemLog map[string]string

func (l *problemLog) note(logger *slog.Logger, sentences []string) {
	if len(*l)+len(sentences) == 0 {
		return
	}
	open := problemLog{}
	for _, sentence := range sentences {
		open[topicOf(sentence)] = sentence
		if _, known := (*l)[topicOf(sentence)]; !known {
			logger.Warn("the archive needs attention", "problem", sentence)
		}
	}
	for topic, sentence := range *l {
		if _, still := open[topic]; !still {
			logger.Info("the archive is in order again", "was", sentence)
		}
	}
	*l = open
}

// topicOf returns a sentence's first words, without their digits. They name the store and the trouble, and come before any cause.
func topicOf(sentence string) string {
	const words = 9
	fields := strings.FieldsFunc(sentence, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsDigit(r) })
	return strings.Join(fields[:min(len(fields), words)], " ")
}
