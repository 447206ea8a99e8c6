package mllp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxBatchMessages bounds the answer, and the time that a sender waits for it.
	maxBatchMessages    = 1000
	batchPatientsAtOnce = 16

	// envelopeControlID is the field of BHS and FHS that an answer quotes, in the field after its own.
	envelopeControlID = 11
)

// A batch is the messages of one frame, between BHS and BTS, and perhaps between FHS and FTS too.
type batch struct {
	fileHeader, header message // one segment each; there may be no file header
	payloads           [][]byte
	afterFeed          []bool // for each message: no carriage return ends the line before it, so it may be the text of a field
	counted            bool   // BTS-1 bears out the number of messages
}

func isBatch(frame []byte) bool {
	return bytes.HasPrefix(frame, []byte("FHS")) || bytes.HasPrefix(frame, []byte("BHS"))
}

// partName matches a segment that begins a message, or belongs to the envelope.
var partName = regexp.MustCompile(`^(FHS|BHS|MSH|BTS|FTS)\b`)

// prose matches a line that begins with such a name, and does not go on as that segment would.
var prose = regexp.MustCompile(`^(MSH +[^ |]|(FHS|BHS|BTS|FTS)[^|\r\n])`)

// isProse reports whether a line reads as text. One with a header's encoding characters does not, whatever comes before them.
func isProse(line []byte) bool {
	return prose.Match(line) && !bytes.Contains(line, []byte(delimiters[len("|"):]))
}

// partStarts returns where the first parts of a batch begin.
func partStarts(frame []byte, most int) (starts []int) {
	for at := 0; at < len(frame) && len(starts) < most; {
		line := frame[at:]
		if end := bytes.IndexAny(line, "\r\n"); end >= 0 {
			line = line[:end+1]
		}
		if partName.Match(line) && (!isProse(line) || !endsInLoneFeed(frame[:at])) {
			starts = append(starts, at)
		}
		at += len(line)
	}
	return starts
}

func endsInLoneFeed(text []byte) bool {
	return len(text) > 0 && !bytes.HasSuffix(bytes.TrimRight(text, "\n"), []byte("\r"))
}

// batchShape matches the names of a whole batch's parts.
var batchShape = regexp.MustCompile(`^(BHS(MSH)*BTS|FHSBHS(MSH)*BTSFTS)$`)

// parseBatch requires the trailers, because only they show that the batch was not cut short. Its errors quote nothing.
func parseBatch(frame []byte) (*batch, error) {
	const envelopeSegments = 4
	starts := partStarts(frame, maxBatchMessages+envelopeSegments+1)
	b := new(batch)
	var shape, count string
	for i, start := range starts {
		name := string(frame[start : start+len("MSH")])
		part := frame[start:]
		if i+1 < len(starts) {
			part = frame[start:starts[i+1]]
		}
		shape += name
		if name == "MSH" {
			b.payloads = append(b.payloads, part)
			b.afterFeed = append(b.afterFeed, endsInLoneFeed(frame[:start]))
			continue
		}
		segment := split(string(part))
		switch {
		case len(segment) > 1:
			return nil, fmt.Errorf("a segment after %s belongs to no message", name)
		case name == "FHS":
			b.fileHeader = segment
		case name == "BHS":
			b.header = segment
		case name == "BTS":
			count = piece(segment[0], "|", 1)
		}
	}
	switch {
	case bytes.ContainsAny(frame, "\x0b\x1c"):
		return nil, errors.New("it holds an MLLP framing byte (0x0B or 0x1C): remove or escape it")
	case len(b.payloads) > maxBatchMessages:
		return nil, fmt.Errorf("batches may have at most %d messages", maxBatchMessages)
	case !batchShape.MatchString(shape) || starts[0] != 0:
		return nil, errors.New("batches must come one to a frame, as BHS, the messages and BTS, with or without FHS and FTS around them")
	case !bytes.HasPrefix(frame[len("BHS"):], []byte(delimiters)):
		return nil, errors.New("it must have the standard delimiters")
	case count != "" && !isNumber(count, len(b.payloads)):
		return nil, fmt.Errorf("it has %d messages, and BTS-1 gives another count", len(b.payloads))
	}
	b.counted = count != ""
	return b, nil
}

func isNumber(text string, want int) bool {
	n, err := strconv.Atoi(text)
	return err == nil && n == want
}

// answerBatch returns a batch with an acknowledgement for each message or, if the envelope is wrong, one refusal.
func (s *server) answerBatch(ctx context.Context, logger *slog.Logger, frame []byte) (_ string, settled bool) {
	b, err := parseBatch(frame)
	if err != nil {
		return s.ack(logger, nil, refuse(codeSegment, "none of the batch was taken: %v", err)), true
	}
	orders, refusals := s.checkBatch(b)
	fit := orders[:len(orders)-len(refusals)]
	var names []messageName
	for _, o := range fit {
		names = append(names, s.nameOf(o))
	}
	end := s.batches.begin(names)
	answers := append(settleBatch(fit, func(o order) answer { return s.settle(ctx, o) }), refusals...)
	end()
	s.findResends(ctx, orders, answers)
	var acks []string
	for i, o := range orders {
		acks = append(acks, s.ack(logger, o.message, answers[i]))
	}
	return b.wrap(acks), !slices.ContainsFunc(answers, answer.unsettled)
}

// findResends gives their own answers to the untried messages that were sent before. If it cannot tell, it turns every refusal
// into AR: a message that was sent again alone would land without the one that it was refused for.
func (s *server) findResends(ctx context.Context, orders []order, answers []answer) {
	if s.settleStrays(ctx, orders, answers) && s.lookUpUntried(ctx, orders, answers) == nil {
		return
	}
	for i := range answers {
		if answers[i].status == "AE" {
			answers[i] = sendAgain("a message of the batch is refused, and the log did not say whether it has the others already")
		}
	}
}

// settleStrays tries, in order, the untried messages that have a stray copy. Nothing else would keep that copy out.
func (s *server) settleStrays(ctx context.Context, orders []order, answers []answer) (settled bool) {
	for i, o := range orders {
		if !answers[i].untried {
			continue
		}
		strayed, err := s.hasStray(ctx, o)
		if strayed {
			answers[i] = s.settle(ctx, o)
		}
		if err != nil || answers[i].unsettled() {
			return false
		}
	}
	return true
}

func (s *server) lookUpUntried(ctx context.Context, orders []order, answers []answer) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(batchPatientsAtOnce)
	for i := range orders {
		if answers[i].untried {
			lookups.Go(func() error { return s.findResend(ctx, orders[i], &answers[i]) })
		}
	}
	return lookups.Wait()
}

func (s *server) findResend(ctx context.Context, o order, refusal *answer) error {
	ctx, cancel := s.timed(ctx)
	defer cancel()
	history, err := s.lookup(ctx, s.index, o)
	if err != nil {
		return err
	}
	a, _, err := s.decide(o, history, s.index.Hospital())
	if a.status == "AA" {
		*refusal = a
	}
	return err
}

// checkBatch refuses the first unfit message, and all after it: its patient may be unknown, so any of those might depend on it.
// It does the same from a message that may be cut short, or be part of another.
// The messages before it must be tried. One may be a resend, whose first copy would still land after a refusal.
func (s *server) checkBatch(b *batch) (_ []order, refusalsOfLast []answer) {
	orders := make([]order, len(b.payloads))
	unfit := map[int]answer{}
	first := len(orders)
	for i, payload := range b.payloads {
		var refusal *answer
		orders[i], refusal = s.check(payload)
		if refusal != nil {
			unfit[i] = *refusal
			first = min(first, i)
		}
	}
	from := first
	why := fmt.Sprintf("message %d of the batch is refused", first+1)
	for i := range min(first+1, len(orders)) {
		if b.mayContinue(i) {
			from = max(i-1, 0)
			why = fmt.Sprintf("message %d of the batch may be the text of a field: "+
				"give the count in BTS-1, or end segments with carriage returns and escape the line ends in fields", i+1)
			break
		}
	}
	for i := from; i < len(orders); i++ {
		refusal, isUnfit := unfit[i]
		if !isUnfit {
			refusal = refuse(codeSegment, "it was not tried, because %s", why)
			refusal.untried = true
		}
		refusalsOfLast = append(refusalsOfLast, refusal)
	}
	return orders, refusalsOfLast
}

// mayContinue reports whether what passes for message i may be the rest of the part before, which would then be cut short.
func (b *batch) mayContinue(i int) bool {
	return !b.counted && (b.afterFeed[i] || !bytes.HasPrefix(b.payloads[i], []byte("MSH"+delimiters)))
}

// settleBatch takes each patient's orders in turn, as far as the first that is not accepted: a dispense must not land without its order.
// Once the log has failed to answer, it begins no other order, or the sender would wait out a timeout for each.
func settleBatch(orders []order, settle func(order) answer) []answer {
	answers := make([]answer, len(orders))
	var logFailed atomic.Bool
	var patients errgroup.Group
	patients.SetLimit(batchPatientsAtOnce)
	for _, indexes := range byPatient(len(orders), func(i int) string { return orders[i].key }) {
		patients.Go(func() error {
			refused := 0 // the number, from 1, of the patient's message that was refused
			for _, i := range indexes {
				switch {
				case refused > 0:
					answers[i] = refuse(codeSegment, "it was not tried, because message %d of the batch is about the same patient, and is refused", refused)
					answers[i].untried = true
					continue
				case logFailed.Load():
					answers[i] = sendAgain("it was not tried, because the log did not settle another message of the batch")
					continue
				}
				answers[i] = settle(orders[i])
				switch answers[i].status {
				case "AE":
					refused = i + 1
				case "AR":
					logFailed.Store(true)
				}
			}
			return nil
		})
	}
	_ = patients.Wait() // none returns an error
	return answers
}

// byPatient sorts the indexes of some messages into a list for each patient. Both levels keep the messages' order.
func byPatient(messages int, patient func(index int) string) (lists [][]int) {
	listOf := map[string]int{}
	for i := range messages {
		list, known := listOf[patient(i)]
		if !known {
			list = len(lists)
			listOf[patient(i)] = list
			lists = append(lists, nil)
		}
		lists[list] = append(lists[list], i)
	}
	return lists
}

// wrap puts acknowledgements in an envelope like the batch's own.
func (b *batch) wrap(acks []string) string {
	text := envelopeReply("BHS", b.header) + strings.Join(acks, "") + fmt.Sprintf("BTS|%d\r", len(acks))
	if b.fileHeader == nil {
		return text
	}
	return envelopeReply("FHS", b.fileHeader) + text + "FTS|1\r"
}

func envelopeReply(name string, header message) string {
	return fmt.Sprintf("%s||||%s|%s\r", header.replyHeader(name), newControlID(), header.header(envelopeControlID))
}
