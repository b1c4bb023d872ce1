package gatewayd

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// getHealthStatus returns the status of /healthz, or zero if the request fails.
func getHealthStatus(config Config) int {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + config.HTTPAddress + "/healthz")
	if err != nil || response.Body.Close() != nil {
		return 0
	}
	return response.StatusCode
}

func TestReadinessAwaitsTombstones(t *testing.T) {
	coordinatorListener, linkListener, httpListener := openListener(t), openListener(t), openListener(t)
	clusterFile := &identity.ClusterFile{Key: crypt.Key{1}, CoordinatorAddresses: []string{coordinatorListener.Addr().String()}}
	initial, err := wire.NewDirectory(clusterFile.CoordinatorAddresses, wire.NewDefaultSettings(), &wire.Credential{AccessKey: "KEY"})
	testutil.RequireNoError(t, err)
	config := Config{DataDirectory: t.TempDir(), LinkAddress: linkListener.Addr().String(), HTTPAddress: httpListener.Addr().String(), Cluster: clusterFile, PublicRead: true}
	initial.GatewayAddresses, initial.Settings.HeartbeatIntervalMs = []string{config.LinkAddress}, 50
	var directory atomic.Pointer[wire.Directory]
	directory.Store(initial)
	mux := newFakeCoordinator(&directory)
	// No shard is loaded, so only the timeout ends the wait.
	wire.ListDeadCopies.Handle(mux, func(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
		return nil, link.Errorf(link.CodeUnavailable, "the shard has no majority")
	})
	startService(t, func(ctx context.Context) error {
		return link.Serve(ctx, coordinatorListener, identity.NewAuthority(clusterFile.Key).NewServerTLS(),
			func(tls.ConnectionState) (link.Options, error) { return link.Options{Handler: mux}, nil })
	})
	testutil.RequireNoError(t, errors.Join(linkListener.Close(), httpListener.Close()))
	startTime := time.Now()
	startService(t, func(ctx context.Context) error { return Run(ctx, config) })
	testutil.WaitUntil(t, "the gateway is ready", func() bool { return getHealthStatus(config) == http.StatusOK })
	if elapsed := time.Since(startTime); elapsed < tombstoneLoadTimeout {
		t.Errorf("/healthz answered 200 without tombstones after %v; expected at least %v", elapsed, tombstoneLoadTimeout)
	}
}

func TestOnlyDirectoryWithCurrentIncarnationIsConfirmed(t *testing.T) {
	for _, trustsDisk := range []bool{false, true} {
		r := newRegistrar(Config{AdvertiseAddress: "gateway", TrustDisk: trustsDisk, Logger: slog.New(slog.DiscardHandler)})
		var published locate.Registration
		r.start(func(_ *wire.Directory, registration locate.Registration) { published = registration })
		expectRegistration := func(epoch uint32, registeredID uint64, expected locate.Registration) {
			t.Helper()
			r.applyDirectory(&wire.Directory{
				Epoch: epoch, Settings: &wire.Settings{}, GatewayAddresses: []string{"gateway"},
				GatewayIncarnations: map[string]*wire.GatewayIncarnation{"gateway": {Id: registeredID}},
			})
			if published != expected || r.isConfirmed() != (expected != locate.Registration{}) {
				t.Fatalf("TrustDisk %t: the registration is %+v, and isConfirmed %t; expected %+v", trustsDisk, published, r.isConfirmed(), expected)
			}
		}
		const earlierID = 2
		firstID, _ := r.getIncarnation()
		first := locate.Registration{Epoch: 1, IncarnationID: firstID, SkipsConfirmation: trustsDisk}
		expectRegistration(1, earlierID, map[bool]locate.Registration{true: first}[trustsDisk])
		expectRegistration(1, firstID, first)

		// An accepted loss drops the registration, and a later one brings it back from a backup.
		expectRegistration(2, 0, locate.Registration{})
		expectRegistration(3, firstID, locate.Registration{})
		secondID, _ := r.getIncarnation()
		expectRegistration(3, secondID, locate.Registration{Epoch: 3, IncarnationID: secondID})
		r.stop()
		expectRegistration(3, secondID, locate.Registration{})
	}
}
