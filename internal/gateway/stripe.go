package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/goroutine"
)

const (
	// maxStripeChunks is the most that one request asks of one holder: 512 KiB.
	maxStripeChunks = 8
	// defaultStripeChunks applies to a holder whose uplink is unknown.
	defaultStripeChunks = 4
	// maxStripeTime is the transfer time above which a stripe is cut short, to at least one chunk.
	maxStripeTime = 10 * time.Millisecond
)

// fetchSegment fills result by striping its chunks over the holders. Each stripe goes to the holder
// that is expected to finish it first, given the earlier stripes, so the holders share a file in proportion to their uplinks.
// Nothing writes to result after the call returns.
func (f *fetcher) fetchSegment(ctx context.Context, result *segment) error {
	chunks := result.chunks
	var group *errgroup.Group
	for rest := chunks; rest.first < rest.end; {
		fetch := f.planStripe(rest)
		fetch.output = result.sliceBytes(fetch.chunks.getPlainOffset(), fetch.chunks.getPlainLength(f.file.size))
		if fetch.chunks == chunks {
			return fetch.fetchChunks(ctx)
		}
		if group == nil {
			group, ctx = errgroup.WithContext(ctx)
		}
		stripeContext := ctx
		group.Go(func() error {
			goroutine.GrowStack()
			return fetch.fetchChunks(stripeContext)
		})
		rest.first = fetch.chunks.end
	}
	return group.Wait()
}

// planStripe returns a fetch of a prefix of chunks, with its first holder reserved. The caller must call fetchChunks.
func (f *fetcher) planStripe(chunks chunkRange) *stripeFetch {
	fetch, now := &stripeFetch{fetcher: f, chunks: chunks.getPrefix(1)}, time.Now()
	holder, ok := fetch.selectHolder(now)
	if !ok {
		return fetch
	}
	if limit := chunks.getPrefix(maxStripeChunks); limit != fetch.chunks {
		count := int64(defaultStripeChunks)
		if holder.secondsPerByte > 0 {
			count = int64(min(maxStripeTime.Seconds()/(holder.secondsPerByte*crypt.SealedChunkSize), maxStripeChunks))
		}
		if count > 1 {
			fetch.chunks.end = min(chunks.first+count, limit.end)
			holder = fetch.estimateHolder(now, holder.holderIndex)
		}
	}
	fetch.reserveHolder(now, holder)
	return fetch
}

// fetchChunks fills the output with the plaintext of the stripe.
func (f *stripeFetch) fetchChunks(ctx context.Context) error {
	f.missingChunks = 1<<f.chunks.countChunks() - 1
	err := f.run(ctx)
	if err == nil || !f.hasRefusedRange || f.chunks.countChunks() == 1 {
		return err
	}
	// A peer refuses a whole range for one damaged chunk, so single chunks may still be readable.
	for index := range f.chunks.countChunks() {
		if f.missingChunks&(1<<index) != 0 {
			single := f.planStripe(chunkRange{f.chunks.first + index, f.chunks.first + index + 1})
			single.output = sliceChunk(f.output, index, crypt.ChunkSize)
			if err := single.fetchChunks(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}
