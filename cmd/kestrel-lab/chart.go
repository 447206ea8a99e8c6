package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

const (
	chartWidth, chartHeight = 330, 150
	chartLeft, chartTop     = 62, 36 // the margins round each chart
	chartRight, chartBottom = 28, 44
	chartTicks              = 5
)

var lineColours = []string{"steelblue", "darkorange", "seagreen"}

type point struct{ x, y float64 }

// A chart is some lines on axes that start at zero.
type chart struct {
	title, across string
	lines         [][]point
	event         float64 // where a replacement was asked for, if one was
}

func chartCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "chart seconds|rates",
		Short:     "Turn the last lines of swap runs into an SVG: each run second by second, or wait against rate",
		Example:   "  kestrel-lab chart seconds < journal/superseded/replacement.jsonl > journal/superseded/replacement.svg",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"seconds", "rates"},
		RunE: func(cmd *cobra.Command, args []string) error {
			runs, err := readSwaps(cmd.InOrStdin())
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			charts := bySecond
			if args[0] == "rates" {
				charts = byRate
			}
			_, err = io.WriteString(cmd.OutOrStdout(), drawCharts(charts(runs)))
			return err
		},
	}
}

func readSwaps(r io.Reader) (runs []swapResult, _ error) {
	for lines := json.NewDecoder(r); len(runs) == 0 || lines.More(); {
		var run swapResult
		if err := lines.Decode(&run); err != nil || run.Result == nil {
			return nil, errors.Join(fmt.Errorf("line %d is not the last line of a swap run", len(runs)+1), err)
		}
		runs = append(runs, run)
	}
	return runs, nil
}

func bySecond(runs []swapResult) []chart {
	acked := chart{title: "Appends acknowledged each second", across: "seconds (a line for each run)", event: runs[0].EventS}
	waits := chart{title: "p99 wait in each second (ms)", across: acked.across, event: acked.event}
	for _, run := range runs {
		var counts, p99s []point
		for i, second := range run.Series {
			middle := float64(i) + 0.5
			counts, p99s = append(counts, point{middle, float64(second.Acked)}), append(p99s, point{middle, second.P99MS})
		}
		acked.lines, waits.lines = append(acked.lines, counts), append(waits.lines, p99s)
	}
	return []chart{acked, waits}
}

func byRate(runs []swapResult) []chart {
	slices.SortStableFunc(runs, func(a, b swapResult) int { return cmp.Compare(a.OfferedPerS, b.OfferedPerS) })
	var p50s, p99s []point
	for _, run := range runs {
		p50s, p99s = append(p50s, point{run.OfferedPerS, run.P50MS}), append(p99s, point{run.OfferedPerS, run.P99MS})
	}
	const across = "mean appends offered a second"
	return []chart{
		{title: "Median wait (ms)", across: across, lines: [][]point{p50s}},
		{title: "p99 wait (ms)", across: across, lines: [][]point{p99s}},
	}
}

func drawCharts(charts []chart) string {
	const width = chartLeft + chartWidth + chartRight
	svg := new(strings.Builder)
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11" text-anchor="middle">`+"\n",
		len(charts)*width, chartTop+chartHeight+chartBottom)
	fmt.Fprintln(svg, `<rect width="100%" height="100%" fill="white"/>`)
	for i, c := range charts {
		fmt.Fprintf(svg, `<g transform="translate(%d %d)">`+"\n", i*width+chartLeft, chartTop)
		c.draw(svg)
		fmt.Fprintln(svg, "</g>")
	}
	return svg.String() + "</svg>\n"
}

// axis returns a round step between ticks, and the first tick that is at or past most.
func axis(most float64) (step, end float64) {
	most = max(most, chartTicks)
	power := math.Pow(10, math.Floor(math.Log10(most/chartTicks)))
	for _, times := range []float64{1, 2, 5, 10} {
		step = times * power
		if step*chartTicks >= most {
			break
		}
	}
	return step, math.Ceil(most/step) * step
}

func (c chart) draw(svg io.Writer) {
	var most point
	for _, p := range slices.Concat(c.lines...) {
		most = point{max(most.x, p.x), max(most.y, p.y)}
	}
	xStep, xEnd := axis(most.x)
	yStep, yEnd := axis(most.y)
	x := func(v float64) float64 { return chartWidth * v / xEnd }
	y := func(v float64) float64 { return chartHeight * (1 - v/yEnd) }
	fmt.Fprintf(svg, `<text x="%d" y="-20" font-weight="bold">%s</text>`+"\n", chartWidth/2, c.title)
	fmt.Fprintf(svg, `<text x="%d" y="%d" fill="gray">%s</text>`+"\n", chartWidth/2, chartHeight+32, c.across)
	for v := 0.0; v <= yEnd; v += yStep {
		fmt.Fprintf(svg, `<path d="M0 %.1fH%d" stroke="gainsboro"/><text x="-6" y="%.1f" text-anchor="end">%s</text>`+"\n",
			y(v), chartWidth, y(v)+4, bench.Count(uint64(v)))
	}
	for v := 0.0; v <= xEnd; v += xStep {
		fmt.Fprintf(svg, `<text x="%.1f" y="%d">%s</text>`+"\n", x(v), chartHeight+16, bench.Count(uint64(v)))
	}
	if c.event > 0 {
		fmt.Fprintf(svg, `<path d="M%.1f 0V%d" stroke="firebrick" stroke-dasharray="4"/><text x="%.1[1]f" y="-4" fill="firebrick">two of seven replaced</text>`+"\n",
			x(c.event), chartHeight)
	}
	for i, line := range c.lines {
		colour := lineColours[i%len(lineColours)]
		var points []string
		for _, p := range line {
			points = append(points, fmt.Sprintf("%.1f,%.1f", x(p.x), y(p.y)))
			fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="2" fill="%s"/>`, x(p.x), y(p.y), colour)
		}
		fmt.Fprintf(svg, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", strings.Join(points, " "), colour)
	}
}
