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

	"example.com/kestrel/internal/tools/cli"
)

const (
	panelWidth, panelHeight = 300, 210
	panelColumns            = 3
	plotLeft, plotTop       = 52, 44 // within a panel
	plotWidth, plotHeight   = 215, 125
)

// A panel plots one figure against the number of nodes.
type panel struct {
	title  string
	figure func(*scaleResult) float64
}

var panels = []panel{
	{"An acceptor's CPU (% of a core)", func(r *scaleResult) float64 { return r.AcceptorCPUPercent }},
	{"An acceptor's traffic out (MB/s)", func(r *scaleResult) float64 { return r.AcceptorSentMBPerS }},
	{"An acceptor's connections", func(r *scaleResult) float64 { return r.AcceptorConnections }},
	{"Append p99 (ms)", func(r *scaleResult) float64 { return r.P99MS }},
	{"Delivery p99 (ms)", func(r *scaleResult) float64 { return r.DeliveryP99MS }},
	{"The machine's load average", func(r *scaleResult) float64 { return r.LoadAverage }},
}

func plotCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plot",
		Short:   "Turn the last lines of scale runs into an SVG",
		Example: "  kestrel-lab plot < journal/superseded/scale.jsonl > journal/superseded/scale.svg",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			runs, err := readRuns(cmd.InOrStdin())
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			_, err = io.WriteString(cmd.OutOrStdout(), plot(runs))
			return err
		},
	}
}

func readRuns(r io.Reader) (runs []*scaleResult, _ error) {
	for lines := json.NewDecoder(r); lines.More(); {
		run := new(scaleResult)
		if err := lines.Decode(run); err != nil || run.Result == nil || run.Nodes < 1 {
			return nil, errors.Join(fmt.Errorf("line %d is not the last line of a scale run", len(runs)+1), err)
		}
		runs = append(runs, run)
	}
	slices.SortFunc(runs, func(a, b *scaleResult) int { return cmp.Compare(a.Nodes, b.Nodes) })
	if len(runs) == 0 || runs[0].Nodes == runs[len(runs)-1].Nodes {
		return nil, errors.New("give runs of at least two sizes")
	}
	return runs, nil
}

func plot(runs []*scaleResult) string {
	svg := new(strings.Builder)
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11" text-anchor="middle">`+"\n",
		panelColumns*panelWidth, len(panels)/panelColumns*panelHeight)
	fmt.Fprintln(svg, `<rect width="100%" height="100%" fill="white"/>`)
	for i, p := range panels {
		fmt.Fprintf(svg, `<g transform="translate(%d %d)">`+"\n", i%panelColumns*panelWidth+plotLeft, i/panelColumns*panelHeight+plotTop)
		p.draw(svg, runs)
		fmt.Fprintln(svg, "</g>")
	}
	return svg.String() + "</svg>\n"
}

// draw spaces the sizes by their logarithms, and starts the figure's axis at zero.
func (p panel) draw(svg io.Writer, runs []*scaleResult) {
	top := math.SmallestNonzeroFloat64
	for _, run := range runs {
		top = max(top, p.figure(run))
	}
	fmt.Fprintf(svg, `<text x="%d" y="-26" font-weight="bold">%s</text>`+"\n", plotWidth/2, p.title)
	fmt.Fprintf(svg, `<path d="M-18 0V%dH%d" fill="none" stroke="gray"/><text x="-26" y="%[1]d">0</text>`+"\n", plotHeight, plotWidth+12)
	fmt.Fprintf(svg, `<text x="%d" y="%d" fill="gray">nodes</text>`+"\n", plotWidth/2, plotHeight+28)
	var points []string
	least, most := float64(runs[0].Nodes), float64(runs[len(runs)-1].Nodes)
	for _, run := range runs {
		value := p.figure(run)
		x, y := plotWidth*math.Log(float64(run.Nodes)/least)/math.Log(most/least), plotHeight*(1-value/top)
		points = append(points, fmt.Sprintf("%.1f,%.1f", x, y))
		fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="3" fill="steelblue"/><text x="%.1[1]f" y="%.1[3]f">%.4[4]g</text>`, x, y, y-8, value)
		fmt.Fprintf(svg, `<text x="%.1f" y="%d">%d</text>`+"\n", x, plotHeight+14, run.Nodes)
	}
	fmt.Fprintf(svg, `<polyline points="%s" fill="none" stroke="steelblue" stroke-width="2"/>`+"\n", strings.Join(points, " "))
}
