package names

// A takedown is committed in its file's shard, which deletes and blocks the file, and then in every other shard. Each
// shard's leader removes its own names. advanceTakedown takes whatever steps remain, so any gateway can resume a takedown.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ErrNoTakedown means that the content has never been taken down.
var ErrNoTakedown = errors.New("no takedown")

// Receipt is the state of a file's latest takedown.
type Receipt struct {
	*wire.Takedown
	// RemovedNameCount includes the names of the file's earlier takedowns.
	RemovedNameCount int64
	// PendingShardCount is the number of shards that are still removing names.
	PendingShardCount int
	// PendingGateways are the addresses of the gateways that may still serve the file.
	PendingGateways []string
	// PendingCopies are those whose holders have not confirmed their removal. A lifted takedown has none.
	PendingCopies []*wire.Copy
	// MayHaveUnrecordedHolders is set after an accepted loss, whose copies are on no record.
	MayHaveUnrecordedHolders bool
	// AwaitsRequest is set while an inherited takedown keeps the file, a name or an upload, until a client repeats or lifts it.
	AwaitsRequest bool
}

// takedownRun is one request's view of a file's takedown.
type takedownRun struct {
	store     *Store
	fileID    crypt.FileID
	shards    []*shard
	fileShard *shard
	// states has each shard's last response.
	states []*wire.SyncTakedownResponse
}

// readTakedown reads every shard, because after an accepted loss any of them can have the latest state.
func (s *Store) readTakedown(ctx context.Context, fileID crypt.FileID) (*takedownRun, error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, err
	}
	r := &takedownRun{
		store: s, fileID: fileID, shards: shards, fileShard: s.getFileShard(&wire.FileReference{FileId: fileID[:]}),
		states: make([]*wire.SyncTakedownResponse, len(shards)),
	}
	return r, r.syncShards(ctx)
}

func (r *takedownRun) syncShards(ctx context.Context) error {
	return visitShards(ctx, r.shards, func(ctx context.Context, shard *shard) error { return r.syncShard(ctx, shard, nil, nil) })
}

func (r *takedownRun) syncShard(ctx context.Context, shard *shard, command *wire.SetTakedown, deadline *wire.LeaderTime) error {
	state, err := callShard(ctx, shard, wire.SyncTakedown, &wire.SyncTakedownRequest{
		Shard: shard.index, BlockedFileId: r.fileID[:], Command: command, Deadline: deadline, SupportsInheritedTakedowns: true,
	})
	if err == nil {
		r.states[shard.index] = state
	}
	return err
}

func (r *takedownRun) getRecord(shard *shard) *wire.TakedownRecord {
	return r.states[shard.index].GetRecord()
}

// getLatest returns nil if no shard has a takedown of the file. Of equal states it returns that of the file's shard.
func (r *takedownRun) getLatest() *wire.Takedown {
	latest := r.getRecord(r.fileShard).GetTakedown()
	for _, shard := range r.shards {
		if other := r.getRecord(shard).GetTakedown(); other.Follows(latest) {
			latest = other
		}
	}
	return latest
}

// isInherited reports whether latest, a blocking state, is from before an accepted loss, and no client has requested it since.
func (r *takedownRun) isInherited(latest *wire.Takedown) bool {
	record := r.getRecord(r.fileShard)
	return latest.IsInherited || record.GetPrecedesLoss() || latest.Follows(record.GetTakedown())
}

// replicateState commits takedown in the shards that have an earlier state, first in the file's own. That one replaces a
// blocking state from before an accepted loss, and the others get its result.
func (r *takedownRun) replicateState(ctx context.Context, takedown *wire.Takedown) error {
	updateShard := func(ctx context.Context, shard *shard) error {
		if record := r.getRecord(shard); !takedown.Follows(record.GetTakedown()) && !record.GetPrecedesLoss() {
			return nil
		}
		return r.syncShard(ctx, shard, &wire.SetTakedown{Takedown: takedown}, nil)
	}
	if err := updateShard(ctx, r.fileShard); err != nil {
		return err
	}
	takedown = r.getLatest()
	return visitShards(ctx, r.shards, updateShard)
}

func (r *takedownRun) countPendingShards() (count int) {
	for _, state := range r.states {
		if state.Record.GetHasNames() {
			count++
		}
	}
	return count
}

// advanceTakedown takes the steps that are possible now. It neither starts nor lifts a takedown.
func (r *takedownRun) advanceTakedown(ctx context.Context) (*Receipt, error) {
	takedown := r.getLatest()
	if takedown == nil {
		return nil, fmt.Errorf("%w of this content is on record", ErrNoTakedown)
	}
	if err := r.replicateState(ctx, takedown); err != nil {
		return nil, err
	}
	// The gateways must confirm the tombstones of this very state.
	if takedown = r.getLatest(); slices.ContainsFunc(r.shards, func(shard *shard) bool { return takedown.Follows(r.getRecord(shard).GetTakedown()) }) {
		return r.advanceTakedown(ctx)
	}
	receipt, state := &Receipt{Takedown: takedown, PendingShardCount: r.countPendingShards()}, r.states[r.fileShard.index]
	for _, state := range r.states {
		receipt.RemovedNameCount += state.Record.RemovedNameCount
		receipt.AwaitsRequest = receipt.AwaitsRequest || state.Record.AwaitsRequest
	}
	receipt.PendingCopies, receipt.MayHaveUnrecordedHolders = state.PendingCopies, state.MayHaveUnrecordedHolders
	if takedown.Stage != wire.Takedown_STAGE_STARTED {
		return receipt, visitShards(ctx, r.shards, func(ctx context.Context, shard *shard) error {
			if !r.getRecord(shard).NeedsGateway {
				return nil
			}
			return r.syncShard(ctx, shard, &wire.SetTakedown{Takedown: takedown, IsReplicated: true}, nil)
		})
	}
	var err error
	if receipt.PendingGateways, err = r.store.config.Files.ListUnconfirmedGateways(ctx, r.fileID, state.Tombstones); err != nil {
		return nil, err
	}
	if len(receipt.PendingGateways) > 0 || receipt.PendingShardCount > 0 || receipt.AwaitsRequest {
		return receipt, nil
	}
	if isFinished, err := r.completeTakedown(ctx, takedown); errors.Is(err, errUploadKept) {
		receipt.AwaitsRequest = true
		return receipt, nil
	} else if err != nil {
		return nil, err
	} else if !isFinished {
		return receipt, nil
	}
	return r.advanceTakedown(ctx)
}

// commitRequest commits the state that a client has asked for in the file's shard, with the guards of a delete by hash.
func (r *takedownRun) commitRequest(ctx context.Context, next *wire.Takedown, request *wire.TakedownRequest, action string, subject ...any) error {
	if err := checkWaitingClient(ctx, next.Number, next.Stage); err != nil {
		return err
	}
	actor, logger := auth.GetActor(ctx), r.store.config.Logger
	subject = append([]any{"sha256", fmt.Sprintf("%x", next.Sha256)}, subject...)
	actor.LogIntent(logger, action, subject...)
	_, err := r.store.sendFenced(ctx, r.fileShard, changeGuard{}, func(_ uint64, deadline *wire.LeaderTime) (*wire.NameResult, error) {
		return nil, r.syncShard(ctx, r.fileShard, &wire.SetTakedown{Takedown: next, RequestKey: request.RequestKey, IsRequested: next.IsBlocking()}, deadline)
	})
	actor.LogChange(logger, action, err, subject...)
	return err
}

func describeTakedownRequest(ctx context.Context, action string, sha256 [32]byte) *wire.TakedownRequest {
	request := &wire.TakedownRequest{TimeMs: time.Now().UnixMilli(), RequestKey: changeguard.ComputeRequestKey(ctx, action, sha256)}
	if actor := auth.GetActor(ctx); actor != nil {
		request.CredentialName, request.AccessKey = actor.Name, actor.AccessKey
	}
	return request
}

// isRepetition reports whether another attempt of request has succeeded. latest is the last request of its kind that changed the
// takedown, or nil. That outlasts the shard's log of requests.
func (r *takedownRun) isRepetition(ctx context.Context, request, latest *wire.TakedownRequest) (bool, error) {
	first, err := r.store.findRequest(ctx, r.fileShard, request.RequestKey)
	return first != nil || len(request.RequestKey) > 0 && bytes.Equal(request.RequestKey, latest.GetRequestKey()), err
}

// recordRequest commits the key of a request that finds its state in current, so that no later attempt changes that.
func (r *takedownRun) recordRequest(ctx context.Context, current *wire.Takedown, request *wire.TakedownRequest) error {
	return r.syncShard(ctx, r.fileShard, &wire.SetTakedown{Takedown: current, RequestKey: request.RequestKey, IsRequested: current.IsBlocking()}, nil)
}

// TakeDown deletes a file with all its names and retained versions, and refuses it until LiftTakedown. A file that is blocked
// already keeps its takedown. The steps that the receipt lists as pending need no further call.
func (s *Store) TakeDown(ctx context.Context, sha256 [32]byte, reason string) (*Receipt, error) {
	r, err := s.readTakedown(ctx, s.config.Key.ComputeFileID(sha256))
	if err != nil {
		return nil, err
	}
	latest, start := r.getLatest(), describeTakedownRequest(ctx, "takedown", sha256)
	isRepeated, err := r.isRepetition(ctx, start, latest.GetStart())
	switch {
	case err != nil:
	case isRepeated:
		return s.resumeTakedown(ctx, r.fileID) // That attempt may have succeeded after r was read.
	case latest.IsBlocking() && r.isInherited(latest):
		err = r.commitRequest(ctx, latest, start, "takedown", "reason", reason)
	case latest.IsBlocking():
		err = r.recordRequest(ctx, latest, start)
	default:
		err = r.commitRequest(ctx, &wire.Takedown{
			FileId: r.fileID[:], Sha256: sha256[:], FileShard: r.fileShard.index, Number: latest.GetNumber() + 1, Stage: wire.Takedown_STAGE_STARTED,
			Reason: reason, Start: start, Lift: latest.GetLift(), Size: cmp.Or(latest.GetSize(), s.getStoredSize(ctx, sha256)),
		}, start, "takedown", "reason", reason)
	}
	if err != nil {
		return nil, err
	}
	return r.advanceTakedown(ctx)
}

// LiftTakedown lets the content be stored again. It brings nothing back.
func (s *Store) LiftTakedown(ctx context.Context, sha256 [32]byte) (*Receipt, error) {
	r, err := s.readTakedown(ctx, s.config.Key.ComputeFileID(sha256))
	if err != nil {
		return nil, err
	}
	receipt, err := r.advanceTakedown(ctx)
	if err != nil {
		return nil, err
	}
	lift := describeTakedownRequest(ctx, "lift_takedown", sha256)
	switch isRepeated, err := r.isRepetition(ctx, lift, receipt.Lift); {
	case err != nil:
		return nil, err
	case isRepeated:
		return s.resumeTakedown(ctx, r.fileID)
	case !receipt.IsBlocking():
		return receipt, r.recordRequest(ctx, receipt.Takedown, lift)
	case receipt.PendingShardCount > 0:
		return nil, fmt.Errorf("%w: %d shards are still removing the content's names", gateway.ErrUnavailable, receipt.PendingShardCount)
	}
	lifted := proto.CloneOf(receipt.Takedown)
	lifted.Stage, lifted.Lift = wire.Takedown_STAGE_LIFTED, lift
	if err := r.commitRequest(ctx, lifted, lift, "lift_takedown"); err != nil {
		return nil, err
	}
	return r.advanceTakedown(ctx)
}

// GetReceipt returns the state of a file's latest takedown, after it has taken any step that is due.
func (s *Store) GetReceipt(ctx context.Context, sha256 [32]byte) (*Receipt, error) {
	return s.resumeTakedown(ctx, s.config.Key.ComputeFileID(sha256))
}

func (s *Store) resumeTakedown(ctx context.Context, fileID crypt.FileID) (*Receipt, error) {
	r, err := s.readTakedown(ctx, fileID)
	if err != nil {
		return nil, err
	}
	return r.advanceTakedown(ctx)
}

func (s *Store) serveTakedownStep(ctx context.Context, request *wire.AdvanceTakedownRequest) (*wire.Empty, error) {
	fileID, err := crypt.ParseFileID(request.FileId)
	if err != nil {
		return nil, link.Errorf(link.CodeInvalid, "%v", err)
	}
	_, err = s.resumeTakedown(ctx, fileID)
	return &wire.Empty{}, err
}

// ListTakedowns returns the latest takedowns of at most limit files, in the order of their IDs above afterFileID. It
// reads shard 0, which has every takedown that has returned a receipt.
func (s *Store) ListTakedowns(ctx context.Context, afterFileID []byte, limit int) (takedowns []*wire.Takedown, isTruncated bool, err error) {
	shards, err := s.listShards(ctx)
	if err != nil {
		return nil, false, err
	}
	const table = wire.NameTable_NAME_TABLE_TAKEDOWNS
	page, err := shards[0].scanPage(ctx, &wire.ScanNamesRequest{Prefix: wire.MakeNameKey(table), Start: wire.MakeFileKey(table, afterFileID, []byte{0}), Limit: uint32(limit)})
	for _, value := range page.GetValues() {
		record := &wire.TakedownRecord{}
		if err := decodeRecord(value, record); err != nil {
			return nil, false, err
		}
		// After an accepted loss, the file's shard may still lack it.
		if record.NeedsGateway && record.Takedown.Stage == wire.Takedown_STAGE_COMPLETE {
			record.Takedown.Stage = wire.Takedown_STAGE_STARTED
		}
		takedowns = append(takedowns, record.Takedown)
	}
	return takedowns, page.GetIsTruncated(), err
}

// readFileTakedown returns the record of the file's own shard, which is empty if that has none.
func (s *Store) readFileTakedown(ctx context.Context, fileID []byte) (*wire.TakedownRecord, error) {
	record, key := &wire.TakedownRecord{}, wire.MakeFileKey(wire.NameTable_NAME_TABLE_TAKEDOWNS, fileID)
	_, err := s.getFileShard(&wire.FileReference{FileId: fileID}).readRecord(ctx, key, record)
	return record, err
}

// checkNotTakenDown explains why a name that has not been removed yet has no file.
func (s *Store) checkNotTakenDown(ctx context.Context, object *Object) error {
	record, err := s.readFileTakedown(ctx, object.FileId)
	if record.Takedown.IsBlocking() {
		return gateway.ErrTakenDown
	}
	return err
}

// checkReferenceAfterLift fails if a takedown has removed the new reference of object.
func (s *Store) checkReferenceAfterLift(ctx context.Context, object *Object) error {
	entry := &wire.FileReference{FileId: object.FileId, Reference: object.Reference}
	shard := s.getFileShard(entry)
	response, err := callShard(ctx, shard, wire.CheckReferences, &wire.CheckReferencesRequest{Shard: shard.index, References: []*wire.FileReference{entry}})
	if len(response.GetMissing()) > 0 {
		return fmt.Errorf("%w: the content was taken down during the request, and that was lifted; repeat the request", gateway.ErrUnavailable)
	}
	return err
}
