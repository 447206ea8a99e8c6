// Command apart plays `kestrel-lab rehearse` with etcd: seven voters and two spares on separate machines, a load in each hospital,
// and replacements of the leader and one more. Each machine plays its role by the clock, with the same flags:
//
//	apart -seats s0,...,s8 -start UNIX -bin etcd -data DIR seat INDEX
//	apart -seats s0,...,s8 -start UNIX hospital INDEX > results/INDEX.json
//	apart -seats s0,...,s8 -start UNIX desk
//	apart report results/*.json
//
// It favours etcd: there is no TLS, no reader, no archive and no order among a writer's records. Clients write in batches, straight to the leader.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

const (
	voters = 7
	drain  = 20 * time.Second // for the last answers
	poll   = 100 * time.Millisecond
)

var (
	seatList  = flag.String("seats", "", "nine hosts; the last two begin as spares")
	port      = flag.Int("port", 7400, "for clients; peers take the next")
	startUnix = flag.Int64("start", 0, "when the load begins, in Unix seconds")
	warmUp    = flag.Int("warm-up", 10, "seconds before the first slot")
	slotS     = flag.Int("slot", 40, "seconds in a slot")
	slots     = flag.String("slots", "RSR", "R for each slot with a replacement, and S for each without")
	hospitals = flag.Int("hospitals", 60, "the n-th is 1/n as busy as the first")
	rate      = flag.Float64("rate", 20_000, "mean records a second, in all")
	linger    = flag.Duration("linger", 10*time.Millisecond, "how long a hospital gathers records for one transaction")
	bin       = flag.String("bin", "etcd", "the server")
	dataDir   = flag.String("data", "", "a seat's folder, which is erased")
)

func main() {
	flag.Parse()
	ctx, cancel := context.WithDeadline(context.Background(), start().Add(duration()+2*drain))
	index, _ := strconv.Atoi(flag.Arg(1)) // only two roles have one
	var err error
	switch flag.Arg(0) {
	case "seat":
		err = keepSeat(ctx, seats()[index], index < voters)
	case "hospital":
		err = offerLoad(ctx, index)
	case "desk":
		err = operate(ctx)
	case "report":
		err = report(flag.Args()[1:])
	default:
		err = fmt.Errorf("the role is %q, and must be seat, hospital, desk or report", flag.Arg(0))
	}
	if cancel(); err != nil {
		log.Fatal(err)
	}
}

func start() time.Time        { return time.Unix(*startUnix, 0) }
func slotStart(n int) int     { return *warmUp + n**slotS }
func duration() time.Duration { return time.Duration(slotStart(len(*slots))) * time.Second }
func seats() []string         { return strings.Split(*seatList, ",") }

// A seat is given as HOST, or as HOST:PORT where several share a machine.
func url(seat string, offset int) string {
	host, own, _ := strings.Cut(seat, ":")
	first, err := strconv.Atoi(own)
	if err != nil {
		first = *port
	}
	return fmt.Sprintf("http://%s:%d", host, first+offset)
}

func clientURL(seat string) string { return url(seat, 0) }
func peerURL(seat string) string   { return url(seat, 1) }

// A cluster has a client for each seat.
type cluster map[string]*clientv3.Client

func dial() (cluster, error) {
	c := cluster{}
	for _, seat := range seats() {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL(seat)}, Logger: zap.NewNop(), MaxCallSendMsgSize: 16 << 20, DialOptions: quickRedial})
		if err != nil {
			return nil, err
		}
		c[seat] = client
	}
	return c, nil
}

// leader asks every seat at once, until one says that it leads.
func (c cluster) leader(ctx context.Context) (seat string, err error) {
	err = retry(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 2*poll)
		defer cancel()
		found := make(chan string, len(c))
		for seat := range c {
			go func() {
				if c.leads(ctx, seat) {
					found <- seat
				}
			}()
		}
		select {
		case seat = <-found:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return seat, err
}

func (c cluster) leads(ctx context.Context, seat string) bool {
	s, err := clientv3.RetryMaintenanceClient(c[seat], c[seat].ActiveConnection()).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(true))
	return err == nil && s.Leader == s.Header.MemberId
}

// quickRedial lets a client find a spare soon after it starts.
var quickRedial = []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
	Backoff: backoff.Config{BaseDelay: time.Second, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second,
})}

// retry calls f until it succeeds or ctx ends.
func retry(ctx context.Context, f func(context.Context) error) error {
	for {
		try, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := f(try)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(poll / 5)
	}
}
