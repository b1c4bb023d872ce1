package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func openDiskStore(b *testing.B) *link.Mux {
	mux := link.NewMux()
	opened, err := Open(Options{Directory: b.TempDir()}, mux)
	testutil.RequireNoError(b, err)
	b.Cleanup(opened.Close)
	return mux
}

// BenchmarkAppend has each group append one entry of 200 bytes at a time.
func BenchmarkAppend(b *testing.B) {
	for _, groupCount := range []int{1, 17, 81} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			mux := openDiskStore(b)
			b.ResetTimer()
			var leaders errgroup.Group
			for groupID := range uint32(groupCount) {
				leaders.Go(func() error {
					install := logstoretest.NewHistory().MakeInstallRequest(1, 0)
					install.GroupId = groupID
					result, _, err := logstore.InstallMethod.CallWithPayload(b.Context(), mux, install, nil)
					for index := 1; index <= b.N/groupCount && err == nil; index++ {
						result, err = logstore.AppendMethod.Call(b.Context(), mux, &logstorepb.AppendRequest{
							GroupId: groupID, Authority: install.Authority, Previous: result.State.Last,
							Entries: []*logstorepb.Entry{{Term: 1, Index: uint64(index), Data: make([]byte, 200)}},
						})
					}
					return err
				})
			}
			testutil.RequireNoError(b, leaders.Wait())
		})
	}
}

// BenchmarkSnapshot installs one snapshot of b.N MiB, and reads it back.
func BenchmarkSnapshot(b *testing.B) {
	mux, request, chunk := openDiskStore(b), logstoretest.NewHistory().MakeInstallRequest(1, 0), make([]byte, 1<<20)
	_, _ = rand.Read(chunk) // rand.Read never returns an error.
	b.SetBytes(int64(len(chunk)))
	for sequence := range b.N {
		request.Sequence, request.IsLast = uint64(sequence), sequence == b.N-1
		_, _, err := logstore.InstallMethod.CallWithPayload(b.Context(), mux, request, chunk)
		testutil.RequireNoError(b, err)
	}
	testutil.RequireNoError(b, logstore.ReadSnapshot(b.Context(), mux, 0, request.Snapshot.Position, func([]byte, bool) error { return nil }))
}
