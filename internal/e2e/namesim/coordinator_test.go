package namesim

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/changeset"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// This file replaces what package coordinator does around a shard's leader, because that needs real Raft groups.

const (
	sweepInterval      = 5 * time.Minute
	gatewayCallTimeout = 3 * time.Second
)

// coordinator has the root group's methods, the leases and the peer table of all shards. It never fails.
type coordinator struct {
	mux                    *link.Mux
	fileLeases, nameLeases *lease.Server
	peerTable              *peertable.PeerTable
	// replicas has each shard's replica with the latest term.
	replicas []*replica
}

func startCoordinator(s *simulation) *coordinator {
	c := &coordinator{mux: link.NewMux()}
	c.fileLeases, c.nameLeases = lease.StartServer(lease.Files, c.mux, discardLogger), lease.StartServer(lease.Names, c.mux, discardLogger)
	s.goroutines.Go(func() { <-s.ctx.Done(); c.fileLeases.Close(); c.nameLeases.Close() })
	wire.ReadDirectory.Handle(c.mux, func(context.Context, *wire.Empty) (*wire.Directory, error) { return s.directory, nil })
	history := peertable.History{Reader: s.database, Root: catalog.RootState{Directory: s.directory, Meta: &catalogpb.RootMeta{}}}
	var err error
	c.peerTable, err = peertable.Load(history, func() *wire.Clock { return s.directory.Clock }, s.peers)
	s.require(err)
	s.goroutines.Go(func() { c.peerTable.Run(s.ctx, changeset.New[uint64, struct{}]()) })
	return c
}

// leaderNetwork implements shardleader.Network.
type leaderNetwork struct {
	peerSet
	replica *replica
}

func (n leaderNetwork) RouteToGateway(uint64) (link.Caller, error) {
	return n.replica.connectToGateway(n.replica.newSender(), rand.IntN(gatewayCount)), nil
}

func (leaderNetwork) ConfirmAbsence(context.Context, uint64, time.Duration) error {
	return errors.New("the peer is online")
}

func (leaderNetwork) IsServingClients(context.Context, uint64) bool { return true }

func (r *replica) newSender() sender { return sender{name: formatShardName(r.index), ctx: r.term} }

func (r *replica) startLeader() {
	request, c := &wire.ShardRequest{Shard: r.index}, r.coordinator
	r.goroutines.Go(r.commitProposals)
	r.leader = shardleader.New(shardleader.Config{
		Group: r, Shard: r.shard, PeerTable: c.peerTable, Network: leaderNetwork{r.peers, r}, Settings: r.directory.Settings,
		Logger: discardLogger, Seed: [32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())},
		ReleaseReferences: func(ctx context.Context) { callAnyGateway(ctx, r, wire.ReleaseReferences, request, gatewayCallTimeout) },
		AdvanceTakedown: func(ctx context.Context, fileID []byte) {
			callAnyGateway(ctx, r, wire.AdvanceTakedown, &wire.AdvanceTakedownRequest{FileId: fileID}, 10*time.Second)
		},
	})
	r.registerHandlers()
	context.AfterFunc(r.term, c.fileLeases.AddTable(r.index, r.leader.GetFileLeases()))
	context.AfterFunc(r.term, c.nameLeases.AddTable(r.index, r.leader.GetNameLeases()))
	r.goroutines.Go(func() { r.leader.Run(r.term) })
	r.goroutines.Go(func() {
		// The first sweep is early, so that a short run has one beside its requests.
		for delay := rand.N(2 * time.Second); syncutil.Sleep(r.term, delay); delay = sweepInterval {
			callAnyGateway(r.term, r, wire.SweepShard, request, sweepInterval)
		}
	})
	r.goroutines.Go(func() {
		for syncutil.Sleep(r.term, time.Second) {
			if r.shard.GetMeta().GetVersions().GetPendingMoveCount() > 0 {
				callAnyGateway(r.term, r, wire.FinishMoves, request, gatewayCallTimeout)
			}
		}
	})
}

func callAnyGateway[Request any](ctx context.Context, r *replica, method link.Method[Request, wire.Empty], request *Request, timeout time.Duration) {
	describeMethod(method)
	for _, index := range rand.Perm(gatewayCount) {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := method.Call(callContext, r.connectToGateway(r.newSender(), index), request)
		if cancel(); err == nil {
			return
		}
	}
}

func handleMethod[Request, Response any](mux *link.Mux, method link.Method[Request, Response], handler func(context.Context, *Request) (*Response, error)) {
	describeMethod(method)
	method.Handle(mux, handler)
}

func (r *replica) registerHandlers() {
	mux, leader := link.NewMux(), r.leader
	handleMethod(mux, wire.ApplyName, leader.ApplyName)
	handleMethod(mux, wire.BeginUpload, leader.BeginUpload)
	handleMethod(mux, wire.CheckReferences, leader.CheckReferences)
	handleMethod(mux, wire.DeleteFile, leader.DeleteFile)
	handleMethod(mux, wire.FindNames, leader.FindNames)
	handleMethod(mux, wire.FindRequest, leader.FindRequest)
	handleMethod(mux, wire.GetRecoveryStatus, leader.GetRecoveryStatus)
	handleMethod(mux, wire.InspectDelete, leader.InspectDelete)
	handleMethod(mux, wire.ListCopies, leader.ListCopies)
	handleMethod(mux, wire.ListDeadCopies, leader.ListDeadCopies)
	handleMethod(mux, wire.PinFiles, leader.PinFiles)
	handleMethod(mux, wire.RenewUpload, leader.RenewUpload)
	handleMethod(mux, wire.ReportCopies, leader.ReportCopies)
	handleMethod(mux, wire.ScanNames, leader.ScanNames)
	handleMethod(mux, wire.SyncTakedown, leader.SyncTakedown)
	handleMethod(mux, wire.WriteBatch, leader.WriteBatch)
	handleMethod(mux, wire.Lookup, r.lookUpFile)
	handleMethod(mux, wire.LookupObjects, r.lookUpObjects)
	// A gateway looks up by itself each file that a batch has not found.
	handleMethod(mux, wire.LookupBatch, func(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
		response := &wire.LookupBatchResponse{}
		fileCount, err := request.CountFiles()
		for range fileCount {
			response.AddLocation(&wire.Location{})
		}
		return response, err
	})
	handleMethod(mux, wire.GetNames, func(ctx context.Context, request *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		response, err := leader.GetNames(ctx, request)
		if err == nil {
			response.DirectoryVersion = r.directory.Version
		}
		return response, err
	})
	r.mux = mux
}

func (r *replica) lookUpFile(ctx context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
	if response, err := r.readLocation(request.FileId); err != nil || response.Found && !request.Linearizable {
		return response, err
	}
	if err := r.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response, err := r.readLocation(request.FileId)
	if err != nil || response.Found || request.AcceptsUnconfirmedAbsence {
		return response, err
	}
	if err = r.leader.ConfirmFileAbsence(request.FileId); err == nil && !request.PrecedesDelete {
		err = r.leader.CheckLateCopies(request.FileId)
	}
	return response, err
}

func (r *replica) readLocation(fileID []byte) (*wire.LookupResponse, error) {
	response := &wire.LookupResponse{DeleteCount: r.shard.GetMeta().DeleteCount}
	return response, r.View(func(reader pebble.Reader) error {
		file, err := catalog.ReadFile(reader, fileID)
		switch version := (&wire.FileVersion{VolumeId: file.VolumeId, Generation: file.Generation}); {
		case err != nil:
		case file.State == catalogpb.FileRecord_STATE_DELETED:
			response.Deleted = version
		case file.State == catalogpb.FileRecord_STATE_PENDING:
			response.Pending = version
		case file.State == catalogpb.FileRecord_STATE_COMMITTED:
			response.Found, response.VolumeId, response.ReferenceVersion = true, file.VolumeId, file.ReferenceVersion
			response.File, response.PeerIds = &wire.FileEntry{FileId: fileID, Generation: file.Generation, SealedSize: file.SealedSize}, r.peers.ListOnlinePeers()
			response.IsBlocked, err = catalog.IsFileSuspended(reader, r.shard.GetMeta(), fileID)
		}
		return err
	})
}

// lookUpObjects answers only for the replica's own shard, as a coordinator that leads no other does.
func (r *replica) lookUpObjects(_ context.Context, request *wire.LookupObjectsRequest) (*wire.LookupObjectsResponse, error) {
	keyCount := len(request.Keys)
	response := &wire.LookupObjectsResponse{Values: make([][]byte, keyCount), SequenceIds: make([]uint64, keyCount), RevocationCounts: make([]uint64, keyCount)}
	for index, shard := range request.Shards {
		if shard != r.index {
			continue
		}
		value, cursor, err := r.leader.LookUpObject(request.GatewayId, request.Keys[index])
		if err != nil {
			return nil, err
		}
		response.Values[index], response.SequenceIds[index], response.RevocationCounts[index] = value, cursor.GetSequenceId(), cursor.GetRevocationCount()
	}
	return response, nil
}
