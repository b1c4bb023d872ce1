package peer

import (
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRemovalOrderWithExpiredTokenIsRefused(t *testing.T) {
	c, ctx := newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	data := []byte("sixteen bytes...")
	file := &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(data))}
	for volumeID, sendRequest := range map[uint64]func(token int64) error{
		1: func(token int64) error {
			_, err := wire.DropVolume.Call(ctx, g, &wire.DropVolumeRequest{VolumeId: 1, Placement: 1, FencingToken: token})
			return err
		},
		2: func(token int64) error {
			_, err := wire.Remove.Call(ctx, g, &wire.RemoveRequest{VolumeId: 2, Files: []*wire.FileEntry{file}, Surplus: true, Placement: 1, FencingToken: token})
			return err
		},
	} {
		request := &wire.AppendRequest{VolumeId: volumeID, Placement: 1, File: file, PayloadCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))}
		_, _, err := wire.Append.CallWithPayload(ctx, g, request, data)
		testutil.RequireNoError(t, err)
		for _, test := range []struct {
			offsetMs            int64
			orderCode, readCode link.Code
		}{
			{-wire.FencingTokenLifetime.Milliseconds() - 1, link.CodeAborted, link.CodeOK},
			{1 << 40, link.CodeAborted, link.CodeOK},
			{0, link.CodeOK, link.CodeNotFound},
		} {
			response, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: volumeID})
			testutil.RequireNoError(t, err)
			orderErr := sendRequest(response.FencingToken + test.offsetMs)
			_, _, readErr := wire.Read.CallWithPayload(ctx, g, &wire.ReadRequest{VolumeId: volumeID, FileId: file.FileId, Length: 1}, nil)
			if link.GetCode(orderErr) != test.orderCode || link.GetCode(readErr) != test.readCode {
				t.Errorf("in volume %d, the request returned %v and the read %v; expected %+v", volumeID, orderErr, readErr, test)
			}
		}
	}
}

func TestAppendForAnotherBootIsRefused(t *testing.T) {
	c, ctx := newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	data := []byte("sixteen bytes...")
	file := &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(data))}
	_, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: 1}) // It waits for the peer's session.
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		bootID               uint64
		appendCode, readCode link.Code
	}{
		{g.hello.Load().BootId ^ 1, link.CodeAborted, link.CodeNotFound},
		{g.hello.Load().BootId, link.CodeOK, link.CodeOK},
	} {
		request := &wire.AppendRequest{VolumeId: 1, Placement: 1, BootId: test.bootID, File: file, PayloadCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))}
		_, _, appendErr := wire.Append.CallWithPayload(ctx, g, request, data)
		_, _, readErr := wire.Read.CallWithPayload(ctx, g, &wire.ReadRequest{VolumeId: 1, FileId: file.FileId, Length: 1}, nil)
		if link.GetCode(appendErr) != test.appendCode || link.GetCode(readErr) != test.readCode {
			t.Errorf("the append returned %v and the read %v; expected %+v", appendErr, readErr, test)
		}
	}
}

func TestActivationWithExpiredTokenIsRefused(t *testing.T) {
	c, ctx := newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	data := []byte("sixteen bytes...")
	file := &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(data))}
	request := &wire.AppendRequest{VolumeId: 1, Placement: 1, Staged: true, File: file, PayloadCrc32C: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))}
	_, _, err := wire.Append.CallWithPayload(ctx, g, request, data)
	testutil.RequireNoError(t, err)
	for _, test := range []struct {
		offsetMs                 int64
		activationCode, readCode link.Code
	}{
		{-wire.FencingTokenLifetime.Milliseconds() - 1, link.CodeAborted, link.CodeNotFound},
		{0, link.CodeOK, link.CodeOK},
	} {
		response, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: 1})
		testutil.RequireNoError(t, err)
		_, activationErr := wire.Activate.Call(ctx, g, &wire.PlacementRequest{VolumeId: 1, Placement: 1, FencingToken: response.FencingToken + test.offsetMs})
		_, _, readErr := wire.Read.CallWithPayload(ctx, g, &wire.ReadRequest{VolumeId: 1, FileId: file.FileId, Length: 1}, nil)
		if link.GetCode(activationErr) != test.activationCode || link.GetCode(readErr) != test.readCode {
			t.Errorf("the activation returned %v and the read %v; expected %+v", activationErr, readErr, test)
		}
	}
}

func TestRemovalWithRevokedTokenIsRefused(t *testing.T) {
	c, ctx := newFakeCluster(t, 1), t.Context()
	g := c.gateways[c.addresses[0]]
	invitation, _ := c.invite()
	startPeer(t, t.TempDir(), invitation)
	earlier, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: 1})
	testutil.RequireNoError(t, err)
	revocation, err := wire.ListDamagedCopies.Call(ctx, g, &wire.DamagedCopiesRequest{VolumeId: 1, RevokesFencingTokens: true})
	testutil.RequireNoError(t, err)
	if earlier.HasRevokedFencingTokens || !revocation.HasRevokedFencingTokens {
		t.Errorf("the responses are %v and %v; expected only the second to confirm a revocation", earlier, revocation)
	}
	file := &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: 16}
	for volumeID, expected := range map[uint64]link.Code{1: link.CodeAborted, 2: link.CodeOK} {
		_, removeErr := wire.Remove.Call(ctx, g, &wire.RemoveRequest{VolumeId: volumeID, Files: []*wire.FileEntry{file}, Surplus: true, Placement: 1, FencingToken: earlier.FencingToken})
		_, dropErr := wire.DropVolume.Call(ctx, g, &wire.DropVolumeRequest{VolumeId: volumeID, Placement: 1, FencingToken: earlier.FencingToken})
		if link.GetCode(removeErr) != expected || link.GetCode(dropErr) != expected {
			t.Errorf("in volume %d, the removal returned %v and the drop %v; expected %v", volumeID, removeErr, dropErr, expected)
		}
	}
}

func TestRevocationSparesLaterTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fence removalFence
		fence.revokeTokens(1, 1)
		time.Sleep(time.Millisecond)
		testutil.RequireNoError(t, fence.runRemoval(1, 1, makeFencingToken(1, time.Now()), func() error {
			if fence.mutex.TryLock() {
				t.Error("a revocation can return during a removal")
			}
			return nil
		}))
	})
}
