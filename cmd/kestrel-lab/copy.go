package main

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

// A copyResult says how long the newcomers took to copy history, and what the status foretold.
type copyResult struct {
	CopiedS       float64        `json:"copied_s,omitempty"` // from the release
	CopyForecasts []copyForecast `json:"copy_forecasts,omitempty"`
}

type copyForecast struct {
	SaidS float64 `json:"said_s"` // 0 if the status gave no time
	LeftS float64 `json:"left_s"`
}

var timeToGo = regexp.MustCompile(`copying history: about (\d+) ([smh])`)

// replaceAndTimeCopy makes the swaps, and then asks for the status each second until the cluster is healthy.
func (s *swap) replaceAndTimeCopy(ctx context.Context, swaps []client.Swap) error {
	if err := s.replace(ctx, swaps); err != nil {
		return err
	}
	released := time.Now()
	var forecasts []copyForecast
	for {
		status, err := s.cluster.Operator.Status(ctx)
		if err != nil {
			return fmt.Errorf("the newcomers' copying did not finish: %w", err)
		}
		since := time.Since(released).Seconds()
		if status.Healthy {
			s.result.CopiedS = round(since)
			break
		}
		problems := strings.Join(status.Problems, "; ")
		cli.Progress(s.cmd, "%s", problems)
		forecasts = append(forecasts, copyForecast{SaidS: longestTimeToGo(problems).Seconds(), LeftS: -since})
		sleep(ctx, time.Second)
	}
	for i := range forecasts {
		forecasts[i].LeftS = round(forecasts[i].LeftS + s.result.CopiedS)
	}
	s.result.CopyForecasts = forecasts
	return nil
}

func longestTimeToGo(problems string) (longest time.Duration) {
	for _, match := range timeToGo.FindAllStringSubmatch(problems, -1) {
		said, _ := time.ParseDuration(match[1] + match[2]) // the pattern allows only durations
		longest = max(longest, said)
	}
	return longest
}
