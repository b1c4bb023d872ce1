package shardleader

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const testBucket = "bucket"

var coordinatorAddresses = []string{"first", "second"}

// nameCluster connects gateways' name stores to a leader, with random delays in the network and in Raft.
type nameCluster struct {
	*simulation
	mux *link.Mux
	// The terms alternate at random between the coordinators, each of which has a lease server on its mux.
	coordinators map[string]*link.Mux
	leaseServers map[string]*lease.Server
	stopTerm     func()
	goroutines   sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
	// maxDelay is the longest delay of a message or a commit. Most are far shorter.
	maxDelay time.Duration
	// lookupHistory, unless nil, has the answers of LookupObjects by gateway ID. They are repeated at random, as by a deposed leader.
	lookupHistory     map[uint64][]*wire.LookupObjectsResponse
	confirmationCount atomic.Int64
}

func startNameCluster(s *simulation, seed uint64, maxDelay time.Duration) *nameCluster {
	s.stopLeader()
	c := &nameCluster{simulation: s, mux: link.NewMux(), random: rand.New(rand.NewPCG(seed, 0)), maxDelay: maxDelay, stopTerm: func() {}}
	handleOnLatestLeader(c, wire.GetNames, (*Leader).GetNames)
	wire.LookupObjects.Handle(c.mux, c.lookUpObject)
	c.coordinators, c.leaseServers = map[string]*link.Mux{}, map[string]*lease.Server{}
	for _, address := range coordinatorAddresses {
		c.coordinators[address] = link.NewMux()
		c.leaseServers[address] = lease.StartServer(lease.Names, c.coordinators[address], slog.New(slog.DiscardHandler))
		s.t.Cleanup(c.leaseServers[address].Close)
	}
	c.startTerm()
	s.stopLeader = func() { c.stopTerm(); c.goroutines.Wait() }
	_, err := s.leader.Load().ApplyName(s.t.Context(), &wire.ApplyNameRequest{Command: &wire.NameCommand{Command: &wire.NameCommand_SetBucket{
		SetBucket: &wire.SetBucket{Bucket: testBucket, Record: &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1}},
	}}})
	s.require(err)
	return c
}

func handleOnLatestLeader[Request, Response any](c *nameCluster, method link.Method[Request, Response],
	handler func(*Leader, context.Context, *Request) (*Response, error),
) {
	method.Handle(c.mux, func(ctx context.Context, request *Request) (*Response, error) {
		return handler(c.leader.Load(), ctx, request)
	})
}

// lookUpObject answers the first key, which is the only one of a sequential reader.
func (c *nameCluster) lookUpObject(_ context.Context, request *wire.LookupObjectsRequest) (*wire.LookupObjectsResponse, error) {
	value, cursor, err := c.leader.Load().LookUpObject(request.GatewayId, request.Keys[0])
	response := &wire.LookupObjectsResponse{Values: [][]byte{value}, SequenceIds: []uint64{cursor.GetSequenceId()}, RevocationCounts: []uint64{cursor.GetRevocationCount()}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lookupHistory != nil {
		history := append(c.lookupHistory[request.GatewayId], response)
		if c.lookupHistory[request.GatewayId] = history; c.random.IntN(2) == 0 {
			response = history[max(len(history)-1-c.random.IntN(8), 0)]
		}
	}
	return response, err
}

func (c *nameCluster) startTerm() {
	c.stopTerm()
	leader := New(Config{
		Group: delayedGroup{c.group, c}, Shard: c.group.shard, PeerTable: c.peerTable, Network: c.mockNetwork, Settings: c.settings,
		Logger: slog.New(slog.DiscardHandler),
	})
	c.leader.Store(leader)
	var ctx context.Context
	ctx, c.stopTerm = context.WithCancel(c.t.Context())
	c.goroutines.Go(func() { leader.Run(ctx) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A deposed leader's table stays in the other server, as it does behind a partition.
	c.leaseServers[coordinatorAddresses[c.random.IntN(len(coordinatorAddresses))]].AddTable(0, leader.GetNameLeases())
}

func (c *nameCluster) sleepRandomly(ctx context.Context) {
	c.mutex.Lock()
	delay := time.Duration(math.Pow(c.random.Float64(), 12)*float64(c.maxDelay)) + time.Duration(1+c.random.IntN(1e6))
	c.mutex.Unlock()
	syncutil.Sleep(ctx, delay)
}

type delayedGroup struct {
	*memoryGroup
	cluster *nameCluster
}

func (g delayedGroup) Propose(ctx context.Context, command []byte) (any, error) {
	g.cluster.sleepRandomly(ctx)
	defer g.cluster.sleepRandomly(ctx)
	return g.memoryGroup.Propose(ctx, command)
}

func (g delayedGroup) ConfirmLeadership(ctx context.Context) error {
	g.cluster.confirmationCount.Add(1)
	g.cluster.sleepRandomly(ctx)
	return g.memoryGroup.ConfirmLeadership(ctx)
}

// changeObject gives key an object with entityTag, or deletes it if that is empty.
func (c *nameCluster) changeObject(key, entityTag string) error {
	change := &wire.ChangeName{Kind: wire.ChangeName_KIND_DELETE, Bucket: testBucket, Key: key, OperationId: wire.NewReference(0, time.Now())}
	if entityTag != "" {
		change.Kind, change.Object = wire.ChangeName_KIND_PUT, &wire.ObjectRecord{Reference: change.OperationId, EntityTag: entityTag}
	}
	if entityTag != "" { // As a gateway does, try a batch first.
		write := &wire.ShardWrite{Write: &wire.ShardWrite_ChangeName{ChangeName: change}}
		response, err := c.leader.Load().WriteBatch(c.t.Context(), &wire.WriteBatchRequest{Writes: []*wire.ShardWrite{write}})
		if err != nil {
			return err
		}
		if result := response.Results[0]; result.ChangeName != nil || result.Status != nil {
			return result.Status.DecodeError()
		}
	}
	_, err := c.leader.Load().ApplyName(c.t.Context(), &wire.ApplyNameRequest{Command: &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: change}}})
	return err
}

// nameGateway is a name store and its view of the cluster.
type nameGateway struct {
	gateway.Cluster
	store         *names.Store
	cluster       *nameCluster
	isPartitioned atomic.Bool
	// cutOffAddress is a coordinator whose leases this gateway cannot renew, or nil.
	cutOffAddress atomic.Pointer[string]
	// revokedCount counts the names in the responses to this gateway.
	revokedCount atomic.Int64
}

func (c *nameCluster) startGateway() *nameGateway {
	g := &nameGateway{cluster: c}
	g.store = names.New(names.Config{Cluster: g, CacheBytes: 64 << 10})
	c.t.Cleanup(g.store.Close)
	return g
}

func (g *nameGateway) GetDirectory() *wire.Directory {
	return &wire.Directory{Settings: g.cluster.settings, CoordinatorAddresses: coordinatorAddresses}
}

func (g *nameGateway) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return g.GetDirectory(), nil
}

func (g *nameGateway) SetPresumedLeader(uint32, string) {}

func (g *nameGateway) GetLeaderAddress(uint32) string { return "" }

func (g *nameGateway) GetLeader(uint32) link.Caller { return g.connect(g.cluster.mux) }

func (g *nameGateway) GetPolledCoordinator(address string, _ bool) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if cutOff := g.cutOffAddress.Load(); cutOff != nil && *cutOff == address {
			return link.Response{}, errors.New("the coordinator is cut off")
		}
		response, err := g.connect(g.cluster.coordinators[address]).Call(ctx, request)
		if answer := (&wire.RenewLeasesResponse{}); proto.Unmarshal(response.Header, answer) == nil && len(answer.Updates) > 0 {
			g.revokedCount.Add(int64(len(answer.Updates[0].Names)))
		}
		return response, err
	})
}

func (g *nameGateway) connect(mux *link.Mux) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if g.cluster.sleepRandomly(ctx); g.isPartitioned.Load() {
			return link.Response{}, errors.New("the gateway is partitioned")
		}
		defer g.cluster.sleepRandomly(ctx)
		return mux.Call(ctx, request)
	})
}

// readEntityTag returns "" for an absent key. Only a cache hit takes no fake time.
func (g *nameGateway) readEntityTag(key string) (entityTag string, isHit bool, err error) {
	startTime := time.Now()
	object, err := g.store.Stat(g.cluster.t.Context(), names.Name{Bucket: testBucket, Key: key})
	if errors.Is(err, names.ErrNoObject) {
		err = nil
	}
	return object.GetEntityTag(), time.Since(startTime) == 0, err
}

func (g *nameGateway) fillCache(key string) {
	for range 100 {
		if _, isHit, _ := g.readEntityTag(key); isHit {
			return
		}
	}
	g.cluster.t.Fatalf("%s is not cached after 100 reads", key)
}

// registerModel has the written value as a write's input, and the value that was read as a read's output.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input != nil {
			return true, input
		}
		return output == state, state
	},
}

var nameSeedCount = flag.Uint64("name-seed-count", 4, "number of seeds of TestCachedNamesAreLinearizable")

func TestCachedNamesAreLinearizable(t *testing.T) {
	for seed := range *nameSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) { checkNameHistory(s, seed) })
		})
	}
}

// checkNameHistory reads one key through three gateways while it changes, leaders change, filters overflow and gateways are partitioned.
func checkNameHistory(s *simulation, seed uint64) {
	const duration = 2 * time.Minute
	c, startTime := startNameCluster(s, seed, 300*time.Millisecond), time.Now()
	c.lookupHistory = map[uint64][]*wire.LookupObjectsResponse{}
	var workers sync.WaitGroup
	var history []porcupine.Operation
	var hitCount atomic.Int64
	streamCount := uint64(0)
	repeat := func(meanInterval time.Duration, run func(*rand.Rand) *porcupine.Operation) {
		streamCount++
		random := rand.New(rand.NewPCG(seed, streamCount))
		workers.Go(func() {
			for time.Since(startTime) < duration {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
				callTime := int64(time.Since(startTime))
				if operation := run(random); operation != nil {
					operation.Call, operation.Return = callTime, int64(time.Since(startTime))
					c.mutex.Lock()
					history = append(history, *operation)
					c.mutex.Unlock()
				}
			}
		})
	}
	for range 3 {
		g := c.startGateway()
		repeat(30*time.Millisecond, func(*rand.Rand) *porcupine.Operation {
			entityTag, isHit, err := g.readEntityTag("key")
			if err != nil {
				return nil
			}
			if isHit {
				hitCount.Add(1)
			}
			return &porcupine.Operation{Output: entityTag}
		})
		repeat(8*time.Second, func(random *rand.Rand) *porcupine.Operation {
			g.isPartitioned.Store(true)
			time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
			g.isPartitioned.Store(false)
			return nil
		})
		repeat(10*time.Second, func(random *rand.Rand) *porcupine.Operation {
			g.cutOffAddress.Store(&coordinatorAddresses[random.IntN(len(coordinatorAddresses))])
			time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
			g.cutOffAddress.Store(nil)
			return nil
		})
		repeat(1500*time.Millisecond, func(random *rand.Rand) *porcupine.Operation {
			entityTag := []string{"", fmt.Sprint(random.Uint64())}[min(random.IntN(3), 1)]
			// This group applies no command that returns an error.
			if c.changeObject("key", entityTag) != nil {
				return nil
			}
			return &porcupine.Operation{Input: entityTag}
		})
	}
	repeat(5*time.Second, func(*rand.Rand) *porcupine.Operation { c.startTerm(); return nil })
	// The reads of other names fill a gateway's filter.
	repeat(2*time.Second, func(random *rand.Rand) *porcupine.Operation {
		leases := c.leader.Load().names
		leases.mutex.Lock()
		defer leases.mutex.Unlock()
		for _, reader := range leases.readers {
			if reader.keyCount = reader.capacity; random.IntN(2) == 0 {
				reader.addKeys([][]byte{[]byte("other")})
			}
		}
		return nil
	})
	workers.Wait()
	if hitCount.Load() < int64(len(history)/4) {
		s.t.Errorf("%d of %d operations were cache hits; expected a quarter", hitCount.Load(), len(history))
	}
	if !porcupine.CheckOperations(registerModel, history) {
		s.t.Errorf("the history of %d operations is not linearizable", len(history))
	}
}

func TestOnlyOverwritesWaitForNameLeases(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		g := c.startGateway()
		expectChange := func(key, situation string, expectsWait bool) {
			startTime := time.Now()
			s.require(c.changeObject(key, situation))
			if elapsed := time.Since(startTime); (elapsed > lease.Names.RenewInterval/10) != expectsWait || elapsed > lease.Names.Duration*5/4 {
				t.Errorf("%s took %v of fake time; expected a wait for a lease to be %v", situation, elapsed, expectsWait)
			}
		}
		expectChange("key", "a creation by a new leader", false)
		expectChange("key", "an overwrite by a new leader", true)
		g.fillCache("key")
		expectChange("key", "an overwrite with a responsive gateway", false)
		g.fillCache("key")
		expectChange("unread", "a creation", false)
		g.isPartitioned.Store(true)
		time.Sleep(lease.Names.RenewInterval)
		expectChange("other", "a creation with a partitioned gateway", false)
		expectChange("unread", "an overwrite of a name that the partitioned gateway has not read", false)
		expectChange("key", "an overwrite with a partitioned gateway", true)
		// The first revocations of key leave the leader's list before the gateway returns.
		for range maxListedNames {
			expectChange("key", "an overwrite after the lease has ended", false)
		}
		g.isPartitioned.Store(false)
		g.fillCache("other")
		if entityTag, _, err := g.readEntityTag("key"); entityTag != "an overwrite after the lease has ended" {
			t.Errorf("the gateway returned %q, %v; expected the latest object", entityTag, err)
		}
	})
}

// Two changes find a key absent, and the second replaces the first one's object without a revocation of its own.
func TestNameIsUncacheableDuringConcurrentCreations(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		leases, keys := c.leader.Load().names, [][]byte{wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, testBucket, "key")}
		request := &wire.RenewLeasesRequest{GatewayId: 1}
		before := leases.GetCursor(request)
		leases.recordReads(request.GatewayId, keys)
		_, finishSlowChange := leases.beginChange(string(keys[0]))
		s.require(c.changeObject("key", "first"))
		if cursor := leases.recordReads(request.GatewayId, keys); cursor != nil {
			t.Errorf("the cursor is %v during a change; expected none", cursor)
		}
		finishSlowChange()
		update, err := leases.ListChanges(request, before)
		s.require(err)
		if revoked := update.Names; len(revoked) != 1 || revoked[0].Key != "key" {
			t.Errorf("a read that began before both changes is followed by the revocations %v; expected key", revoked)
		}
	})
}

func TestChangeIsRevokedOnlyWhereItsNameWasRead(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		reader, other := c.startGateway(), c.startGateway()
		for key, g := range map[string]*nameGateway{"key": reader, "other": other} {
			s.require(c.changeObject(key, "first"))
			if entityTag, _, err := other.readEntityTag("absent"); entityTag != "" || err != nil {
				t.Fatalf("an absent key has the entity tag %q and the error %v", entityTag, err)
			}
			g.fillCache(key)
		}
		for _, key := range []string{"key", "absent", "absent"} {
			s.require(c.changeObject(key, "second"))
		}
		if readerCount, otherCount := reader.revokedCount.Load(), other.revokedCount.Load(); readerCount != 1 || otherCount != 0 {
			t.Errorf("the reader of the name got %d revocations and the other gateway %d; expected 1 and 0", readerCount, otherCount)
		}
	})
}

func TestChangeAwaitsGatewayThatHasNotAcknowledgedResetOfItsFilter(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		g := c.startGateway()
		s.require(c.changeObject("key", "first"))
		time.Sleep(lease.Names.GetMaxWait())
		g.fillCache("key")
		g.isPartitioned.Store(true)
		time.Sleep(lease.Names.RenewInterval)
		leases := c.leader.Load().names
		leases.mutex.Lock()
		gatewayID := slices.Collect(maps.Keys(leases.readers))[0]
		leases.mutex.Unlock()
		for index := range 2 * minFilterCapacity {
			leases.recordReads(gatewayID, [][]byte{fmt.Append(nil, index)})
		}
		s.require(c.changeObject("key", "second"))
		if entityTag, _, _ := g.readEntityTag("key"); entityTag == "first" {
			t.Error("the gateway returned the replaced object")
		}
	})
}

// A change between the first read and the record of its reader revokes nothing.
func TestCacheableValueIsReadAfterItsReaderIsRecorded(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		leader, request := c.leader.Load(), &wire.GetNamesRequest{Keys: [][]byte{wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, testBucket, "key")}}
		s.require(c.changeObject("key", "first"))
		response, err := leader.GetNames(s.t.Context(), request)
		s.require(errors.Join(err, c.changeObject("key", "second")))
		request.GatewayId, request.CachedIndexes = 1, []uint32{0}
		leader.names.GetCursor(&wire.RenewLeasesRequest{GatewayId: request.GatewayId})
		object := &wire.ObjectRecord{}
		s.require(errors.Join(leader.permitCaching(request, response), proto.Unmarshal(response.Values[0], object)))
		if response.Cursor == nil || object.EntityTag != "second" {
			t.Errorf("the response has the entity tag %q at cursor %v; expected second, and a cursor", object.EntityTag, response.Cursor)
		}
	})
}

func TestReadsUnderLeaseConfirmNoLeadership(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		const keyCount = 100
		c := startNameCluster(s, 1, 0)
		g := c.startGateway()
		for index := range keyCount + 1 {
			s.require(c.changeObject(fmt.Sprint(index), fmt.Sprint("tag ", index)))
		}
		g.fillCache(fmt.Sprint(keyCount))
		c.confirmationCount.Store(0)
		startTime := time.Now()
		for index := range keyCount {
			if entityTag, _, err := g.readEntityTag(fmt.Sprint(index)); entityTag != fmt.Sprint("tag ", index) {
				t.Fatalf("key %d has the entity tag %q and the error %v", index, entityTag, err)
			}
		}
		if count, limit := c.confirmationCount.Load(), 1+int64(time.Since(startTime)/lease.Names.RenewInterval); count > limit {
			t.Errorf("%d reads took %d confirmations; expected at most the lease's %d", keyCount, count, limit)
		}
	})
}

// The end of a term finishes a change whose entry the next leader may commit, while this replica still has the old object.
func TestLeaderPermitsNoCachingAfterItsTerm(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		c := startNameCluster(s, 1, 0)
		leader, key := c.leader.Load(), wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, testBucket, "key")
		s.require(c.changeObject("key", "first"))
		leader.names.GetCursor(&wire.RenewLeasesRequest{GatewayId: 1})
		for _, isRunning := range []bool{true, false} {
			value, cursor, lookupErr := leader.LookUpObject(1, key)
			response, err := leader.GetNames(s.t.Context(), &wire.GetNamesRequest{Keys: [][]byte{key}, GatewayId: 1, CachedIndexes: []uint32{0}})
			s.require(errors.Join(lookupErr, err))
			if (value != nil) != isRunning || (cursor != nil) != isRunning || (response.Cursor != nil) != isRunning {
				t.Errorf("with isRunning %t, LookUpObject returned %d bytes at %v, and GetNames the cursor %v", isRunning, len(value), cursor, response.Cursor)
			}
			c.stopTerm()
		}
	})
}
