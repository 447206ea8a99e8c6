package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func limitsCommand() *cobra.Command {
	var want admin.Limit
	cmd := &cobra.Command{
		Use:   "limits [NAME VALUE]",
		Short: "Show or set the limits that the whole log shares",
		Long: `Show the limits that the whole log shares, or set one. A limit changes once operators
of two hospitals have asked for the same value. It then overrides the setting of that
name in every node.toml, with no restart. The value "unset" ends that.
Asking for the present value takes your hospital's ask back.

  patients_gained_per_hour  how many more patients a node gives one scoped hospital
                            other hospitals' entries on
  replace_after             how long a member stays dead before a spare takes its
                            roles; 0 is never
  scrub_period              the time in which every store is read back; 0 reads a sample`,
		Example: "  kestrel limits\n  kestrel limits patients_gained_per_hour 50000\n  kestrel limits replace_after 10m",
		Args:    cobra.MaximumNArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			if len(args) > 0 {
				want, err = parseLimit(args[0], strings.Join(args[1:], ""))
			}
			return err
		},
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		if len(args) == 0 {
			return showLimits(cmd, c)
		}
		seconded, err := c.SetLimit(cmd.Context(), want.Name, want.Value)
		if err != nil {
			return err
		}
		said := "%s is %s."
		if !seconded {
			said = "Not yet changed: %s will be %s once an operator of another hospital runs this command too."
		}
		return cli.Print(cmd, map[string]any{"name": want.Name, "value": want.Value, "seconded": seconded}, said, want.Name, limitValue(want))
	})
}

func parseLimit(name, text string) (admin.Limit, error) {
	kind := state.LimitKindOf(name)
	switch {
	case kind == nil:
		return admin.Limit{}, fmt.Errorf("a log has no limit named %q: kestrel limits lists them", name)
	case text == "":
		return admin.Limit{}, fmt.Errorf(`give %s a value, or "unset"`, name)
	case text == "unset":
		return admin.Limit{Name: name}, nil
	case kind.Seconds:
		var age config.Age
		if err := age.Set(text); err != nil {
			return admin.Limit{}, err
		}
		d := time.Duration(age)
		if d < 0 || d%time.Second != 0 || uint64(d.Seconds()) > kind.Most {
			return admin.Limit{}, fmt.Errorf("%s is in whole seconds, from 0 to a hundred years", name)
		}
		return admin.Limit{Name: name, Value: new(uint64(d.Seconds()))}, nil
	}
	count, err := strconv.ParseUint(text, 10, 64)
	if err != nil || count < kind.Least || count > kind.Most {
		return admin.Limit{}, fmt.Errorf("%q is not a whole number from %d to %d", text, kind.Least, kind.Most)
	}
	return admin.Limit{Name: name, Value: &count}, nil
}

// limitValue gives a value as the command takes it.
func limitValue(l admin.Limit) string {
	kind := state.LimitKindOf(l.Name)
	switch {
	case l.Value == nil:
		return "unset"
	case kind != nil && kind.Seconds && *l.Value <= kind.Most:
		return config.Age(time.Duration(*l.Value) * time.Second).String() //nolint:gosec // it is in range
	}
	return strconv.FormatUint(*l.Value, 10)
}

func showLimits(cmd *cobra.Command, c *client.Client) error {
	status, err := c.Status(cmd.Context())
	if err != nil {
		return err
	}
	var text string
	for _, kind := range state.LimitKinds {
		if !slices.ContainsFunc(status.Limits, func(l admin.Limit) bool { return l.Name == kind.Name && l.AskedBy == "" }) {
			text += kind.Name + " is unset, so each node goes by its node.toml.\n"
		}
	}
	text += describeLimits(status.Limits) + only(!status.Fresh, "This may be out of date: "+status.Node+" has not reached a quorum.")
	result := map[string]any{"limits": append([]admin.Limit{}, status.Limits...), "fresh": status.Fresh}
	return cli.Print(cmd, result, "%s", strings.TrimSpace(text))
}

func describeLimits(limits []admin.Limit) (text string) {
	for _, l := range limits {
		if l.AskedBy == "" {
			text += fmt.Sprintf("%s is %s.\n", l.Name, limitValue(l))
		} else {
			text += fmt.Sprintf("%s has asked for a limit. It holds once another hospital runs kestrel limits %s %s\n", l.AskedBy, l.Name, limitValue(l))
		}
	}
	return text
}
