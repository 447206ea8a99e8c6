package hl7

import (
	"bytes"
	"cmp"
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
}

func isBatch(frame []byte) bool {
	return bytes.HasPrefix(frame, []byte("FHS")) || bytes.HasPrefix(frame, []byte("BHS"))
}

// partName matches a line that begins a message, or belongs to the envelope.
var partName = regexp.MustCompile(`^(FHS|BHS|MSH|BTS|FTS)([|\r\n]|$)`)

// partStarts returns where the first parts of a batch begin.
func partStarts(frame []byte, most int) (starts []int) {
	for at := 0; at < len(frame) && len(starts) < most; {
		line := frame[at:]
		if end := bytes.IndexAny(line, "\r\n"); end >= 0 {
			line = line[:end+1]
		}
		inMessage := len(starts) > 0 && bytes.HasPrefix(frame[starts[len(starts)-1]:], []byte("MSH"))
		if partName.Match(line) && (!inMessage || !isNoteLine(frame[:at], line)) {
			starts = append(starts, at)
		}
		at += len(line)
	}
	return starts
}

// isNoteLine reports whether a line that begins like a part is a field's text: it has no fields, and only line feeds come before it.
func isNoteLine(before, line []byte) bool {
	return !bytes.Contains(line, []byte("|")) && !bytes.HasSuffix(bytes.TrimRight(before, "\n"), []byte("\r"))
}

// batchShape matches the names of a whole batch's parts.
var batchShape = regexp.MustCompile(`^(BHS(MSH)*BTS|FHSBHS(MSH)*BTSFTS)$`)

// parseBatch requires the trailers and the count, because only they show that the batch was not cut short, and that no field's text
// has passed for a message. A header that is out of place could make up that count, so it spoils the batch too. Its errors quote nothing.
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
		if hidesHeader(part) {
			return nil, errHiddenHeader
		}
		if name == "MSH" {
			b.payloads = append(b.payloads, part)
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
	case count == "":
		return nil, errors.New("BTS-1 must give the number of messages")
	case !isNumber(count, len(b.payloads)):
		return nil, fmt.Errorf("it has %d messages, and BTS-1 gives another count", len(b.payloads))
	}
	if len(b.payloads) > 0 { // the envelope has no field for its character set
		header := unmask(split(string(b.payloads[0]))[0])
		b.header.maskFor(header)
		b.fileHeader.maskFor(header)
	}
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
	orders, held := s.checkBatch(ctx, b)
	answers, err := s.takeBatch(ctx, orders, held)
	if err != nil {
		logger.Warn("hanging up, so that the batch is sent again whole", "why", s.answerError(err).text)
		return "", false
	}
	var acks []string
	for i, o := range orders {
		acks = append(acks, s.ack(logger, o.message, answers[i]))
	}
	return b.wrap(acks), !slices.ContainsFunc(answers, answer.unsettled)
}

// takeBatch answers each message, given the answers of the last ones. It fails if an order may have to wait, and the log has no note of that.
func (s *server) takeBatch(ctx context.Context, orders []order, answersOfLast []answer) ([]answer, error) {
	if err := s.namePatients(ctx, orders); err != nil {
		if mayNeedHold(orders) {
			return nil, err
		}
		answers := slices.Repeat([]answer{untried}, len(orders)-len(answersOfLast))
		if len(answers) > 0 {
			answers[0] = s.answerError(err)
		}
		return append(answers, answersOfLast...), nil
	}
	if err := s.holdBehindMisdirected(ctx, orders); err != nil {
		return nil, err
	}
	answers := append(settleBatch(orders[:len(orders)-len(answersOfLast)], func(o order) answer {
		if o.stored != nil {
			return *o.stored
		}
		return s.settle(ctx, o)
	}), answersOfLast...)
	return answers, s.holdReplacements(ctx, orders, answers)
}

// mayNeedHold reports whether a new order follows a cancellation.
func mayNeedHold(orders []order) bool {
	first := slices.IndexFunc(orders, func(o order) bool { return o.cancels() })
	return first >= 0 && slices.ContainsFunc(orders[first+1:], func(o order) bool { return o.digest != nil && o.digest.places() })
}

// checkBatch refuses each unfit message, and holds back all after the first: its patient may be unknown, so any of those might depend on it.
func (s *server) checkBatch(ctx context.Context, b *batch) (orders []order, answersOfLast []answer) {
	first := 0 // the number, from 1, of the first unfit message
	logFailed := false
	for i, payload := range b.payloads {
		o, refusal := s.check(payload)
		if refusal != nil && logFailed {
			refusal = &untried
		} else if refusal != nil {
			refusal = new(s.answerUnfit(ctx, o.message, payload, *refusal))
			logFailed = refusal.unsettled()
			if refusal.status == "AA" {
				o.stored, refusal = refusal, nil
			}
		}
		orders = append(orders, o)
		switch {
		case refusal != nil:
			first = cmp.Or(first, i+1)
			answersOfLast = append(answersOfLast, *refusal)
		case logFailed:
			answersOfLast = append(answersOfLast, untried)
		case first > 0:
			answersOfLast = append(answersOfLast, heldBack(first))
		}
	}
	return orders, answersOfLast
}

var untried = sendAgain("it was not tried, because the log did not settle another message of the batch")

// heldBack answers a message that is not tried. That cannot be AE, since an earlier copy may be in the log, or on its way there.
// The sender is then where it would be with no batch: it has seen the refusal, and chooses whether to send the next message.
func heldBack(refused int) answer {
	text := fmt.Sprintf("it was not tried, because message %d of the batch is refused: if it stands without that one, send it again without it", refused)
	return answer{status: "AR", code: codeInternal, text: text}
}

// settleBatch takes each patient's orders in turn, as far as the first that is not accepted: a dispense must not land without its order.
// Once the log has failed to answer, it begins no other order, or the sender would wait out a timeout for each.
func settleBatch(orders []order, settle func(order) answer) []answer {
	answers := make([]answer, len(orders))
	var logFailed atomic.Bool
	var patients errgroup.Group
	patients.SetLimit(batchPatientsAtOnce)
	for _, indexes := range byPatient(len(orders), func(i int) int { return orders[i].patientNumber }) {
		patients.Go(func() error {
			refused := 0 // the number, from 1, of the patient's message that was refused
			for _, i := range indexes {
				switch {
				case refused > 0:
					answers[i] = heldBack(refused)
					continue
				case logFailed.Load():
					answers[i] = untried
					continue
				}
				answers[i] = settle(orders[i])
				switch a := answers[i]; {
				case a.status == "AE", a.code == codeLocked: // the log has answered, so other patients go on
					refused = i + 1
				case a.unsettled():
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
func byPatient[P comparable](messages int, patient func(index int) P) (lists [][]int) {
	listOf := map[P]int{}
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
	return unmask(fmt.Sprintf("%s||||%s|%s\r", header.replyHeader(name), newControlID(), header.header(envelopeControlID)))
}
