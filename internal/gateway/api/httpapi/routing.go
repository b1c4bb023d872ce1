package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
)

const (
	// One block may take a tenth of a 1 Gbit/s link in routed reads, after a burst of maxBlockDebt at that rate.
	blockBytesPerSecond = 12_500_000
	maxBlockDebt        = 2 * time.Second
	// requestCostBytes is charged when a read starts, and its body when it ends.
	requestCostBytes = 128 << 10
	blockSlotCount   = 1 << 14
)

// blockLimiter is a token bucket for each block. Blocks that share a slot share its rate, which costs a hop at most.
type blockLimiter struct {
	createdAt time.Time
	// paidAt has the time since createdAt by which the rate covers each slot's bytes.
	paidAt [blockSlotCount]atomic.Int64
}

func (l *blockLimiter) isOverLimit(key uint64) bool {
	return time.Duration(l.paidAt[key%blockSlotCount].Load())-time.Since(l.createdAt) > maxBlockDebt
}

// chargeBytes caps the debt, so that a burst of concurrent reads does not exclude the owner for long.
func (l *blockLimiter) chargeBytes(key uint64, byteCount int64) {
	slot, now := &l.paidAt[key%blockSlotCount], time.Since(l.createdAt)
	cost := time.Duration(min(byteCount, owner.BlockBytes)) * (time.Second / blockBytesPerSecond)
	for {
		previous := slot.Load()
		if slot.CompareAndSwap(previous, int64(min(max(time.Duration(previous), now)+cost, now+2*maxBlockDebt))) {
			return
		}
	}
}

// serveRoutedRead is serveRead, but refuses a read with owner.RoutedHeader that another gateway should serve.
func (h *Handler) serveRoutedRead(current exchange) (int, error) {
	request := current.request
	if request.Method != http.MethodGet || request.Header[owner.RoutedHeader] == nil {
		return h.serveRead(current)
	}
	if h.isSlow() {
		return 0, newSlowError(http.StatusMisdirectedRequest)
	}
	// A range that is absent, malformed or a suffix counts for the first block.
	offsetText, _, _ := strings.Cut(strings.TrimPrefix(request.Header.Get("Range"), "bytes="), "-")
	offset, _ := strconv.ParseInt(offsetText, 10, 64)
	key := owner.ComputeKey(current.sha256, offset)
	if h.blockLimiter.isOverLimit(key) {
		return 0, newError(http.StatusMisdirectedRequest, owner.CodePopular,
			"reads of this block exceed %d bytes/s; use a random gateway, without %s", blockBytesPerSecond, owner.RoutedHeader)
	}
	h.blockLimiter.chargeBytes(key, requestCostBytes)
	status, err := h.serveRead(current)
	if bodyBytes, parseErr := strconv.ParseInt(current.writer.Header().Get("Content-Length"), 10, 64); parseErr == nil {
		h.blockLimiter.chargeBytes(key, bodyBytes)
	}
	return status, err
}

func (h *Handler) isSlow() bool { return h.config.IsSlow != nil && h.config.IsSlow() }

func newSlowError(status int) error {
	return newError(status, owner.CodeSlow, "this gateway is much slower than the others; use another one")
}
