//go:build unix

package main

import (
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

// A style is a terminal's code for a colour or a weight.
type style int

const (
	bold   style = 1
	faint  style = 2
	green  style = 32
	yellow style = 33
	cyan   style = 36
)

// A narrator lays out the demo's story.
type narrator struct {
	out      io.Writer
	colour   bool
	chapters int
}

func newNarrator(cmd *cobra.Command) *narrator {
	out := cmd.OutOrStdout()
	if cli.JSON(cmd) {
		out = cmd.ErrOrStderr()
	}
	file, ok := out.(*os.File)
	return &narrator{out: out, colour: ok && term.IsTerminal(int(file.Fd())) && os.Getenv("NO_COLOR") == ""}
}

func (n *narrator) styled(s style, text string) string {
	if !n.colour {
		return text
	}
	return fmt.Sprintf("\x1b[%dm%s\x1b[0m", s, text)
}

func (n *narrator) chapter(title string) {
	n.chapters++
	fmt.Fprintf(n.out, "\n%s\n", n.styled(bold, fmt.Sprintf("%d. %s", n.chapters, title)))
}

func (n *narrator) say(format string, args ...any) {
	fmt.Fprintln(n.out, strings.TrimRight("   "+fmt.Sprintf(format, args...), " "))
}

func (n *narrator) good(format string, args ...any) {
	n.say("%s %s", n.styled(green, "✓"), fmt.Sprintf(format, args...))
}

func (n *narrator) missed(format string, args ...any) {
	n.say("%s %s", n.styled(yellow, "✗"), fmt.Sprintf(format, args...))
}

// barWidth is the length of a second in which as much was acknowledged as offered.
const barWidth = 20

// A chart draws a line for each second of load, with notes of what happened in it.
type chart struct {
	*narrator
	mu    sync.Mutex
	notes []chartNote
}

type chartNote struct {
	at   time.Duration
	text string
}

const chartLine = "%6s  %s %7s  %8s  %8s  %s"

func (n *narrator) newChart() *chart {
	n.say("%s", n.styled(faint, strings.TrimSpace(fmt.Sprintf(chartLine, "second", padBar("acknowledged"), "", "median", "p99", ""))))
	return &chart{narrator: n}
}

func padBar(bar string) string { return fmt.Sprintf("%-*s", barWidth+1, bar) }

func (c *chart) note(at time.Duration, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes = append(c.notes, chartNote{at, fmt.Sprintf(format, args...)})
}

func (c *chart) row(s bench.Second) {
	length := min(barWidth+1, int(math.Round(barWidth*float64(s.Acked)/float64(max(1, s.Offered)))))
	c.say(chartLine, fmt.Sprint(s.Second+1), c.styled(cyan, padBar(strings.Repeat("■", length))), bench.Count(s.Acked),
		fmt.Sprintf("%.1f ms", s.P50MS), fmt.Sprintf("%.1f ms", s.P99MS), c.nextNote(time.Duration(s.Second+1)*time.Second))
	c.noteLines(time.Duration(s.Second+1) * time.Second)
}

// close shows the notes that came after the last second.
func (c *chart) close() { c.noteLines(math.MaxInt64) }

func (c *chart) noteLines(before time.Duration) {
	for note := c.nextNote(before); note != ""; note = c.nextNote(before) {
		c.say(chartLine, "", padBar(""), "", "", "", note)
	}
}

func (c *chart) nextNote(before time.Duration) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.notes) == 0 || c.notes[0].at >= before {
		return ""
	}
	text := c.notes[0].text
	c.notes = c.notes[1:]
	return c.styled(yellow, "◀ "+text)
}
