package history

import (
	"fmt"
	"log/slog"
	"sync"
)

// A topic has at most one problem at a time.
type topic int

const (
	diskCheck topic = iota
	diskScrub
	packScrub
	holes
	unstocked
	unoutlined
	unreachable
	unlinked
	topics
)

type problems struct {
	logger *slog.Logger
	mu     sync.Mutex
	open   [topics]string
}

// report opens a problem, or closes the topic's if err is nil.
func (p *problems) report(t topic, node string, err error) {
	sentence := ""
	if err != nil {
		sentence = fmt.Sprintf("%s: %v", node, err)
	}
	p.mu.Lock()
	before := p.open[t]
	p.open[t] = sentence
	p.mu.Unlock()
	if before == "" && sentence != "" {
		p.logger.Warn("history needs attention", "problem", err)
	} else if before != "" && sentence == "" {
		p.logger.Info("history is in order again", "was", before)
	}
}

func (p *problems) list() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	var list []string
	for _, sentence := range p.open {
		if sentence != "" {
			list = append(list, sentence)
		}
	}
	return list
}

func (h *History) report(t topic, err error) {
	h.problems.report(t, h.config.Status().Membership.NameOf(h.config.Self), err)
}
