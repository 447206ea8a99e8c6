package attack

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "withhold",
		Story:   "a node puts objects that the bucket gives to no one else, under names that are listed before the true segments",
		Cluster: dev.Options{Retain: 1 << 20, Archive: ownBucket, Copies: 1},
		Play:    playWithhold,
		WithoutFix: []plant.Edit{
			{File: "internal/archive/reader.go", Old: "return found == nil && ctx.Err() == nil", New: "return found == nil && (err == nil || Lacks(err))"},
		},
	})
}

// ownKeyHeader has S3 encrypt an object with its writer's own key. A GET without that key is then a bad request.
const ownKeyHeader = "X-Amz-Server-Side-Encryption-Customer-Key"

// A lockingBucket is an S3 server that honours ownKeyHeader.
type lockingBucket struct {
	*httptest.Server
	backend *bucket.Server
	locked  sync.Map // by path
	refused atomic.Int64
}

// startBucket starts a bucket, and makes it the archive of the cluster with the given options.
func startBucket(options *dev.Options) (*lockingBucket, error) {
	backend, err := bucket.Start("127.0.0.1", 0, 0)
	if err != nil {
		return nil, err
	}
	b := &lockingBucket{backend: backend}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: backend.Address})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	b.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && r.Header.Get(ownKeyHeader) != "" {
			b.locked.Store(r.URL.Path, true)
		}
		if _, locked := b.locked.Load(r.URL.Path); locked && r.Method == http.MethodGet {
			b.refused.Add(1)
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	options.Archive = bucket.URL(b.Listener.Addr().String())
	options.Prepare = func(_ string, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), bucket.Environment()...) }
	return b, nil
}

func (b *lockingBucket) stop() error {
	b.Close()
	return b.backend.Stop()
}

// putLocked puts an object of one byte, whose name claims the evidence of all the blocks up to a height.
func (b *lockingBucket) putLocked(ctx context.Context, log ledger.Hash, high ledger.Height) error {
	place, err := url.Parse(bucket.URL(""))
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%x/evidence/000000/%03d/%03d/%03d-1-0-1-%x", log[:], high/1e6, high/1e3%1e3, high%1e3, make([]byte, len(log)))
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, b.URL+"/"+place.Host+place.Path+"/"+name, strings.NewReader("."))
	if err != nil {
		return err
	}
	request.Header.Set(ownKeyHeader, "the liar's")
	response, err := b.Client().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("putting %s: %s", name, response.Status)
	}
	return nil
}

func playWithhold(ctx context.Context, s *Scene) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	height := v.order.Commit.Proposals[0].Height
	nodes, err := s.Nodes()
	if err != nil {
		return err
	}
	for _, node := range nodes {
		err := awaitTrue(ctx, node.Name+" has left the order to the archive", func() bool {
			metrics, _ := scratch.Metrics(ctx, node)
			return metrics["kestrel_lowest_block_height"] > float64(height)
		})
		if err != nil {
			return err
		}
	}
	for high := ledger.Height(1); high <= height; high++ {
		if err := s.bucket.putLocked(ctx, s.Operator.Genesis().ID(), high); err != nil {
			return err
		}
	}
	c, err := s.Dial(ctx, nodeless, client.Options{Timeout: HarmTimeout})
	if err != nil {
		return err
	}
	if v.reads(ctx, c) && s.bucket.refused.Load() == 0 {
		return errors.New("no node asked for a locked object")
	}
	s.Say("the bucket has refused %d requests for the locked objects", s.bucket.refused.Load())
	return nil
}
