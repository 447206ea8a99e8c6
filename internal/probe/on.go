//go:build bed

package probe

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const flushEvery = 50 * time.Millisecond

// Tracing is set if KESTREL_TRACE names a folder. Each process then writes one file there.
var Tracing = os.Getenv("KESTREL_TRACE") != ""

var (
	mu  sync.Mutex
	out *bufio.Writer
)

func init() {
	if !Tracing {
		return
	}
	file, err := os.Create(filepath.Join(os.Getenv("KESTREL_TRACE"), fmt.Sprint(os.Getpid(), ".trace")))
	if err != nil {
		panic(err)
	}
	out = bufio.NewWriterSize(file, 1<<20)
	go func() {
		for range time.Tick(flushEvery) {
			Flush()
		}
	}()
}

// Trace writes a line: the time in microseconds, and then the words.
func Trace(words ...any) {
	if Tracing {
		line := fmt.Sprintln(words...)
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprint(out, time.Now().UnixMicro(), " ", line)
	}
}

// Flush writes out what Trace has gathered.
func Flush() {
	if Tracing {
		mu.Lock()
		defer mu.Unlock()
		_ = out.Flush()
	}
}

// Number returns the value of the environment variable KESTREL_<name>, or usual if it is not set.
func Number(name string, usual int) int {
	text := os.Getenv("KESTREL_" + name)
	if text == "" {
		return usual
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		panic(fmt.Sprintf("KESTREL_%s: %v", name, err))
	}
	return n
}
