package link

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Release overwrites the parts, so an early call of it shows as wrong bytes or as a data race.
func TestBorrowedPayloadIsReleasedOnceAfterUse(t *testing.T) {
	const seed = 1
	source := generateBytes(seed, 1<<19)
	var borrowedCount, releasedCount atomic.Int64
	mux := NewMux()
	fetchMethod.HandleWithBorrowedPayload(mux, func(_ context.Context, request *sizeMessage) (_ *sizeMessage, payload BorrowedPayload, err error) {
		borrowedCount.Add(1)
		data := bytes.Clone(source[:request.Value])
		payload.Parts = slices.Insert(slices.Collect(slices.Chunk(data, len(data)/5+1)), 0, nil)
		payload.Release = func() { clear(data); releasedCount.Add(1) }
		if request.Value%7 == 0 {
			err = Errorf(CodeNotFound, "the size is a multiple of 7")
		}
		return request, payload, err
	})
	client, _ := connectPair(t, Options{}, Options{Handler: mux})
	for _, caller := range []Caller{mux, client} {
		var workers sync.WaitGroup
		for worker := range uint64(8) {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, worker))
				for index := range 40 {
					size, timeout := random.Int64N(1<<random.IntN(20)), testTimeout
					if index%2 == 1 {
						timeout = time.Duration(random.IntN(2000)) * time.Microsecond
					}
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					_, payload, err := fetchMethod.CallWithPayload(ctx, caller, &sizeMessage{Value: size}, nil)
					if err == nil && !bytes.Equal(payload, source[:size]) || ctx.Err() == nil && (err != nil) != (size%7 == 0) {
						t.Errorf("a call for %d bytes returned %d, or different ones, and %v", size, len(payload), err)
					}
					cancel()
				}
			})
		}
		workers.Wait()
	}
	var last sync.WaitGroup
	for range 8 {
		last.Go(func() { _, _ = fetchMethod.Call(t.Context(), client, &sizeMessage{Value: int64(len(source))}) })
	}
	_, _ = fetchMethod.Call(t.Context(), client, &sizeMessage{Value: 1})
	_ = client.Close()
	last.Wait()
	waitUntil(t, "every payload is released once", func() bool { return releasedCount.Load() == borrowedCount.Load() })
}
