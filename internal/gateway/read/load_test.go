package read

import (
	"context"
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

func TestReadJoinsOnlyTheFinishedFlightsOfACancelledJob(t *testing.T) {
	// No job runs, so a cancelled one keeps its flights in the table.
	r := NewReader(Config{
		Context: t.Context(), StartGoroutine: func(func()) {},
		CoalescedReads: prometheus.NewCounter(prometheus.CounterOpts{Name: "coalesced_reads_total"}),
	})
	file := &File{File: &fetch.File{Size: 2 * cache.SegmentBytes}}
	var pieces []piece
	for segment := range crypt.CoverBytes(0, file.Size).SplitAt(cache.SegmentChunks) {
		pieces = append(pieces, piece{chunks: segment})
	}
	abandoned := r.joinFlights(file, &Request{}, pieces, true, false)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := r.awaitFlights(ctx, abandoned, pieces); !errors.Is(err, context.Canceled) {
		t.Fatalf("the departed client's read returned %v", err)
	}
	abandoned[0].isDone = true
	if flights := r.joinFlights(file, &Request{}, pieces, true, false); flights[0] != abandoned[0] || flights[1].job.ctx.Err() != nil {
		t.Error("expected the finished flight, and a new job for the other segment")
	}
}
