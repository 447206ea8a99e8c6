package setup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/enrol"
)

// scopedFile is in the folder of a consortium whose new replicas, gateways and readers are scoped unless its description says otherwise.
// A consortium that was founded before there were scoped keys lacks it, and so goes on as it was.
const (
	scopedFile = "scoped-by-default"
	scopedText = "While this file is here, new replicas, gateways and readers are scoped unless the consortium's description says otherwise.\n"
)

// outlinesOffFile is in the folder of a consortium whose log begins with outlines off.
const (
	outlinesOffFile = "outlines-off"
	outlinesOffText = "If this file is here when the first acceptors are enrolled, the log begins with outlines off.\n"
)

// mayBeScoped reports whether the member is a reader, or a node with no right to a seat.
func (m *Member) mayBeScoped() bool {
	return slices.Contains(m.Rights, "reader") || m.Node != nil && !slices.Contains(m.Rights, "seat")
}

// checkScoped requires that the member's own entry asks for nothing impossible.
func (m *Member) checkScoped() error {
	listed := slices.Contains(m.Rights, "scoped")
	switch {
	case listed && m.scoped != nil && !*m.scoped:
		return errors.New(`it has the right "scoped", and scoped = false: choose one`)
	case (listed || m.scoped != nil && *m.scoped) && !m.mayBeScoped():
		return errors.New("only a replica, a gateway or a reader can be scoped")
	}
	return nil
}

func (c *Consortium) scopesByDefault() (bool, error) {
	_, err := os.Stat(filepath.Join(c.dir, scopedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// settleScopes gives the right "scoped" to the members that are to have it, and takes the archive out of their settings.
func (c *Consortium) settleScopes(d *Description) error {
	byDefault, err := c.scopesByDefault()
	if err != nil {
		return err
	}
	if d.scoped != nil {
		byDefault = *d.scoped
	}
	for name, m := range d.Members {
		if !m.mayBeScoped() || slices.Contains(m.Rights, "scoped") {
			continue
		}
		if scoped, err := c.isToBeScoped(name, &m, byDefault); err != nil {
			return err
		} else if !scoped {
			continue
		}
		m.Rights = append(slices.Clip(m.Rights), "scoped")
		if m.Node != nil {
			m.Node.RemoveStores()
		}
		d.Members[name] = m
	}
	return nil
}

// isToBeScoped lets only a member's own entry change a node or a reader that is enrolled. Any other key has no right to the whole log to keep.
func (c *Consortium) isToBeScoped(name string, m *Member, byDefault bool) (bool, error) {
	if m.scoped != nil {
		return *m.scoped, nil
	}
	enrolled, err := c.holder(name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !enrolled.Node && !enrolled.Reader {
		return byDefault, nil
	}
	return enrolled.Scoped, err
}

// CheckScope refuses rights that would give a key that is scoped, or would be by default, every patient's entries, unless wholeLog says that this is meant.
func (c *Consortium) CheckScope(request *enrol.Request, rights []string, wholeLog bool) error {
	var asked enrol.Identity
	if err := asked.SetRights(rights); err != nil {
		return inputError{err}
	}
	switch {
	case asked.Scoped && wholeLog:
		return inputf(`the right "scoped" and --whole-log contradict each other: choose one`)
	case asked.Scoped, wholeLog, !asked.Reader && !asked.Node:
		return nil
	}
	switch enrolled, err := c.holder(request.Name); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case enrolled.Scoped && enrolled.Key == request.Key:
		return inputf("%s is scoped to the patients of %s, and these rights would give it every patient's entries: "+
			"to renew it as it is, give --rights %s; to widen it, add --whole-log",
			enrolled.Name, enrolled.Hospital, strings.Join(enrolled.Rights(), ","))
	case enrolled.Key == request.Key && (enrolled.Reader || enrolled.Node):
		return nil
	}
	if byDefault, err := c.scopesByDefault(); !byDefault || asked.Seat {
		return err
	}
	return inputf("these rights would give %s every patient's entries: to keep it to its hospital's, give --rights %s,scoped; or else add --whole-log",
		request.Name, strings.Join(rights, ","))
}
