package attack

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/scratch"
)

const honestArgument = "run-as-honest-hospitals"

// An endLoad stops the honest writers and their reader, and says what they saw.
type endLoad func() (bench.Figures, error)

// startLoad starts the honest load in this process.
func startLoad(ctx context.Context, cluster *scratch.Cluster, rate float64) (endLoad, error) {
	config := bench.Defaults()
	config.Rate = cmp.Or(rate, defaultRate)
	config.Duration = Timeout
	config.Clients = honestHospitals
	config.Drain = HarmTimeout
	load, err := cluster.Load(ctx, config)
	if err != nil {
		return nil, err
	}
	return func() (bench.Figures, error) {
		load.Stop()
		r := load.Wait()
		return r.Figures, r.Err()
	}, nil
}

// A loadReport is what the honest load's process prints: an empty one once it has begun, and another at its end.
type loadReport struct {
	Figures bench.Figures
	Harm    string
}

// startLoadApart starts the honest load in a copy of this program, which must call [Divert].
// In the attacker's process its waits would include Go's queue, behind a flood's goroutines.
func startLoadApart(ctx context.Context, cluster *scratch.Cluster, rate float64) (endLoad, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, honestArgument, filepath.Dir(cluster.GenesisPath()), fmt.Sprint(rate))
	cmd.Stderr = os.Stderr
	stop, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	reports := json.NewDecoder(out)
	if err := reports.Decode(new(loadReport)); err != nil {
		return nil, fmt.Errorf("the honest load did not begin: %w", errors.Join(err, cmd.Wait()))
	}
	return func() (bench.Figures, error) {
		var report loadReport
		err := errors.Join(stop.Close(), reports.Decode(&report), cmd.Wait())
		if report.Harm != "" {
			err = errors.New(report.Harm)
		}
		return report.Figures, err
	}, nil
}

// Divert runs the honest load until standard input closes and then exits, if this process was started for that.
func Divert() {
	if len(os.Args) != 4 || os.Args[1] != honestArgument {
		return
	}
	if err := runLoad(os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func runLoad(dir, rateText string) error {
	rate, err := strconv.ParseFloat(rateText, 64)
	if err != nil {
		return err
	}
	cluster, err := dev.Open(dir)
	if err != nil {
		return err
	}
	end, err := startLoad(context.Background(), &scratch.Cluster{Cluster: cluster}, rate)
	if err != nil {
		return err
	}
	reports := json.NewEncoder(os.Stdout)
	if err := reports.Encode(loadReport{}); err != nil {
		return err
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the load too
	figures, harm := end()
	report := loadReport{Figures: figures}
	if harm != nil {
		report.Harm = harm.Error()
	}
	return reports.Encode(report)
}
