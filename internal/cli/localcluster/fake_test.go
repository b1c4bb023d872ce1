//go:build unix

package localcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// startedFileName is created by a fake peer in its data directory.
	startedFileName = "started"
	// failingPeerName makes a fake peer exit at once.
	failingPeerName = "failing"
)

// TestMain makes the test program act as a fake holdfast when its first argument is a role.
func TestMain(m *testing.M) {
	roles := map[string]func(context.Context, map[string]string) error{
		RoleCoordinator: runFakeCoordinator, RoleGateway: runFakeGateway, RolePeer: runFakePeer, "launcher": runLauncher,
	}
	if len(os.Args) < 2 || roles[os.Args[1]] == nil {
		os.Exit(m.Run())
	}
	flags := map[string]string{}
	for _, argument := range os.Args[2:] {
		name, value, _ := strings.Cut(argument, "=")
		flags[name] = value
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := roles[os.Args[1]](ctx, flags); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runLauncher(ctx context.Context, flags map[string]string) error {
	cluster, err := Start(ctx, Options{Directory: flags["--directory"], Executable: os.Args[0], Peers: GeneratePeers(3)})
	if err != nil {
		return err
	}
	<-ctx.Done()
	cluster.Stop()
	return nil
}

func runFakePeer(ctx context.Context, flags map[string]string) error {
	if flags["--name"] == failingPeerName {
		return errors.New("injected failure")
	}
	text, err := os.ReadFile(flags["--invitation-file"])
	if err != nil {
		return err
	}
	if invitation, err := identity.ParseInvitation(string(text)); err != nil || invitation.PeerName != flags["--name"] {
		return fmt.Errorf("invitation is %+v, %v", invitation, err)
	}
	directory := flags["--data-directory"]
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, startedFileName), nil, 0o600)); err != nil {
		return err
	}
	<-ctx.Done()
	return os.Rename(filepath.Join(directory, startedFileName), filepath.Join(directory, "stopped"))
}

func runFakeGateway(ctx context.Context, flags map[string]string) error {
	server := &http.Server{Addr: flags["--http-address"], Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		started, _ := filepath.Glob(filepath.Join(flags["--data-directory"], "..", "*", startedFileName))
		_ = json.NewEncoder(writer).Encode(client.Status{PeersOnline: int64(len(started)), AcceptingUploads: len(started) >= 3})
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	return server.ListenAndServe()
}

// runFakeCoordinator stores the bootstrapped directory, and reports every gateway as registered.
func runFakeCoordinator(ctx context.Context, flags map[string]string) error {
	clusterFile, loadErr := identity.LoadClusterFile(flags["--cluster-file"])
	stored, layoutErr := loadLayout(filepath.Dir(flags["--cluster-file"]))
	listener, listenErr := net.Listen("tcp", flags["--link-address"])
	if err := errors.Join(loadErr, layoutErr, listenErr, os.MkdirAll(flags["--data-directory"], 0o700)); err != nil {
		return err
	}
	path, mux := filepath.Join(flags["--data-directory"], "directory"), link.NewMux()
	wire.HandleProgramVersion(mux)
	wire.GetCoordinatorStatus.Handle(mux, func(context.Context, *wire.Empty) (*wire.CoordinatorStatus, error) {
		return &wire.CoordinatorStatus{}, nil
	})
	wire.Bootstrap.Handle(mux, func(_ context.Context, request *wire.BootstrapRequest) (*wire.Empty, error) {
		if clusterFile.Initialized {
			return nil, link.Errorf(link.CodeConflict, "bootstrapped twice")
		}
		request.Directory.GatewayAddresses = stored.listGatewayAddresses()
		data, err := proto.Marshal(request.Directory)
		return &wire.Empty{}, errors.Join(err, fsutil.WriteFileAtomic(path, data, 0o600))
	})
	readDirectory := func() (*wire.Directory, error) {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, link.Errorf(link.CodeUnavailable, "not bootstrapped")
		}
		directory := &wire.Directory{}
		return directory, proto.Unmarshal(data, directory)
	}
	wire.WatchDirectory.Handle(mux, func(_ context.Context, request *wire.WatchDirectoryRequest) (*wire.Directory, error) {
		if request.Version > 0 {
			time.Sleep(pollInterval)
		}
		return readDirectory()
	})
	wire.UpdateDirectory.Handle(mux, func(context.Context, *wire.UpdateDirectoryRequest) (*wire.Directory, error) { return readDirectory() })
	logstore.StatusMethod.Handle(mux, func(context.Context, *logstorepb.StatusRequest) (*logstorepb.StatusResponse, error) {
		root := &logstorepb.ReplicaStatus{IsLeader: true}
		for _, address := range stored.listGatewayAddresses() {
			root.Stores = append(root.Stores, &logstorepb.StoreStatus{Address: address, SyncedIndex: 1})
		}
		return &logstorepb.StatusResponse{Replicas: []*logstorepb.ReplicaStatus{root}}, nil
	})
	return link.Serve(ctx, listener, identity.NewAuthority(clusterFile.Key).NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
		return link.Options{Handler: mux}, nil
	})
}
