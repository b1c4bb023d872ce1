package shardleader

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxLatency = 20 * time.Millisecond
	// One of messageFaultPeriod calls to a peer loses its response, and one arrives up to maxCallDelay after it failed.
	messageFaultPeriod = 40
	maxCallDelay       = 5 * time.Second
	// A gateway serves one of lateDropPeriod requests to drop a surplus holder after its failure.
	lateDropPeriod = 3
)

// drawNumber depends on the seed, the time and the labels, and so not on the order in which goroutines call it.
func (r *faultRun) drawNumber(labels ...any) uint64 {
	digest := sha256.Sum256(fmt.Append(nil, r.seed, time.Now().UnixNano(), labels))
	return binary.BigEndian.Uint64(digest[:])
}

func (r *faultRun) drawLatency(labels ...any) time.Duration {
	return time.Duration(1 + r.drawNumber(labels...)%uint64(maxLatency))
}

// termGroup is the Raft group as one term sees it. A command can be applied although its proposal fails.
type termGroup struct {
	Group
	run  *faultRun
	term context.Context
}

func (g termGroup) ConfirmLeadership(ctx context.Context) error {
	if g.term.Err() != nil {
		return link.Errorf(link.CodeNotLeader, "the term has ended")
	}
	return g.Group.ConfirmLeadership(ctx)
}

func (g termGroup) Propose(ctx context.Context, command []byte) (any, error) {
	if err := g.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	latency := g.run.drawLatency(string(command))
	if time.Sleep(latency); g.term.Err() != nil {
		return nil, g.ConfirmLeadership(ctx)
	}
	result, err := g.Group.Propose(context.WithoutCancel(ctx), command)
	if err != nil {
		return nil, err
	}
	decoded := &catalogpb.ShardCommand{}
	if err := proto.Unmarshal(command, decoded); err != nil {
		return nil, err
	}
	g.run.logEvent("  applied %v: %v", decoded, result.(catalog.Result).Err)
	g.run.observeCommand(decoded, result.(catalog.Result))
	time.Sleep(latency / 4)
	if err := g.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	return result, nil
}

// observeCommand shows the oracle the slots that a command reserved. A later leader cannot know that no write followed.
func (r *faultRun) observeCommand(command *catalogpb.ShardCommand, result catalog.Result) {
	for index, inner := range command.GetBatch().GetCommands() {
		r.observeCommand(inner, result.Batch[index])
	}
	r.withLock(func() {
		if begin := command.GetBeginUpload(); begin != nil && result.Err == nil {
			key := generationKey{result.File.VolumeId, result.File.Generation}
			r.oracle.observeGeneration(r.oracle.findContent(begin.FileId), key)
			r.registerFile(key.volumeID, &wire.FileEntry{FileId: begin.FileId, Generation: key.generation, SealedSize: begin.SealedSize})
		}
		volume := r.group.shard.GetVolume(cmp.Or(result.File.GetVolumeId(), command.GetAddHolder().GetVolumeId(), command.GetChangeHolder().GetVolumeId()))
		if volume == nil {
			return
		}
		for _, holder := range volume.Holders {
			for generation := range volume.ListFiles().All() {
				if key := (generationKey{volume.ID, generation}); holder.CanStore(generation) && r.oracle.owners[key] != nil {
					r.oracle.observeSlot(holder.PeerID, key, holder.Placement)
				}
			}
		}
	})
}

// lossyNetwork delays the leader's calls to peers, loses some responses, and delivers some requests late.
type lossyNetwork struct {
	Network
	run *faultRun
}

func (n lossyNetwork) Route(peerID uint64) link.Caller {
	route, run := n.Network.Route(peerID), n.run
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		label := fmt.Sprint(peerID, request.Method, string(request.Header))
		latency, fault := run.drawLatency(label), run.drawNumber("fault", label)
		failure := link.Errorf(link.CodeUnavailable, "the route to peer %d failed", peerID)
		hasFaults := !run.isQuiet.Load()
		if time.Sleep(latency); hasFaults && fault%messageFaultPeriod == 0 {
			request.Header = append([]byte(nil), request.Header...)
			time.AfterFunc(time.Duration(fault%uint64(maxCallDelay)), func() { _, _ = route.Call(ctx, request) })
			return link.Response{}, failure
		}
		response, err := route.Call(ctx, request)
		if time.Sleep(latency); hasFaults && fault%messageFaultPeriod == 1 {
			return link.Response{}, failure
		}
		return response, err
	})
}

func (n lossyNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	gateway = serveSurplusDrops(gateway, n.Route)
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		latency, fault := n.run.drawLatency(string(request.Header)), n.run.drawNumber("fault", string(request.Header))
		time.Sleep(latency)
		defer time.Sleep(latency)
		if request.Method == wire.DropSurplusHolder.ID {
			var isLate bool
			n.run.withLock(func() {
				n.run.oracle.counts["requests to drop a surplus holder"]++
				if isLate = !n.run.isQuiet.Load() && fault%lateDropPeriod == 0; isLate {
					request.Header = append([]byte(nil), request.Header...)
					n.run.clients.Go(func() {
						time.Sleep(time.Duration(fault % uint64(maxCallDelay)))
						_, _ = gateway.Call(context.WithoutCancel(ctx), request)
					})
				}
			})
			if isLate {
				return link.Response{}, link.Errorf(link.CodeUnavailable, "the gateway of peer %d is paused", peerID)
			}
		}
		return gateway.Call(ctx, request)
	}), nil
}
