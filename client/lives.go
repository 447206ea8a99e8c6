package client

// A packer ties an entry with no link to the entries of the same id that came before it on its stream.
// So two Writers of one id share a stream only if both have links. Otherwise the later one waits for the next stream.

// lives tells which Writers' entries a packer may still tie others to. It is guarded by the appender's lock.
type lives struct {
	byID    map[string]life // the packer ends a stream on which too many ids have failed, and so bounds this
	clashed bool            // the stream takes no more entries
}

// A life is what a stream carries of one id.
type life struct {
	writer   *Writer // nil if there are several
	unlinked bool
	open     int // entries with no answer
	failed   bool
}

// admit counts an entry in, or reports false if it needs another stream.
func (l *lives) admit(p *pending) bool {
	unlinked := p.link == 0 && p.entry.Sequence > 1
	known, ok := l.byID[p.writer.id]
	switch {
	case !ok:
		known = life{writer: p.writer, unlinked: unlinked}
	case known.writer == p.writer:
	case known.unlinked || unlinked:
		l.clashed = true
		return false
	default:
		known.writer = nil
	}
	known.open++
	l.byID[p.writer.id] = known
	return true
}

// answered counts an entry out.
func (l *lives) answered(p *pending) {
	known := l.byID[p.writer.id]
	known.open--
	known.failed = known.failed || p.err != nil && !p.usedUp()
	if known.open == 0 && !known.failed {
		delete(l.byID, p.writer.id)
	} else {
		l.byID[p.writer.id] = known
	}
}

// streamIsSpent reports whether the stream takes no more entries, and has answered those that it took.
func (a *appender) streamIsSpent() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stream != nil && a.stream.lives.clashed && len(a.sent) == 0
}
