package httpbody

import (
	"errors"
	"fmt"
	"sync"
)

// ErrBudgetExhausted means that other requests have the memory for a body.
var ErrBudgetExhausted = errors.New("no memory for the request's body")

// Budget bounds the memory of the bodies that a handler decodes. A body is charged as it arrives, and never waits, so a declared
// length costs nothing. One credential gets at most half, so that its slow bodies cannot exclude the others.
type Budget struct {
	// TotalBytes must not change after the first use.
	TotalBytes int64

	mutex             sync.Mutex
	usedBytes         int64
	bytesByCredential map[string]int64
}

// Charge is one request's part of a Budget. It is not safe for concurrent use.
type Charge struct {
	Budget    *Budget
	AccessKey string
	// ByteCount is the sum of the successful calls of AddBytes.
	ByteCount int64
}

// AddBytes fails with ErrBudgetExhausted, and then adds nothing.
func (c *Charge) AddBytes(byteCount int64) error {
	b := c.Budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	ownBytes := b.bytesByCredential[c.AccessKey]
	if b.usedBytes+byteCount > b.TotalBytes || ownBytes+byteCount > b.TotalBytes/2 {
		return fmt.Errorf("%w: requests use %d of this gateway's %d bytes for such bodies, and those of this credential %d of their half",
			ErrBudgetExhausted, b.usedBytes, b.TotalBytes, ownBytes)
	}
	if b.bytesByCredential == nil {
		b.bytesByCredential = map[string]int64{}
	}
	if byteCount > 0 {
		b.usedBytes, b.bytesByCredential[c.AccessKey], c.ByteCount = b.usedBytes+byteCount, ownBytes+byteCount, c.ByteCount+byteCount
	}
	return nil
}

// Write charges the length of data.
func (c *Charge) Write(data []byte) (int, error) {
	if err := c.AddBytes(int64(len(data))); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Release returns the request's bytes to the budget.
func (c *Charge) Release() {
	if c.ByteCount == 0 {
		return
	}
	b := c.Budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bytesByCredential[c.AccessKey] -= c.ByteCount; b.bytesByCredential[c.AccessKey] == 0 {
		delete(b.bytesByCredential, c.AccessKey)
	}
	b.usedBytes, c.ByteCount = b.usedBytes-c.ByteCount, 0
}
