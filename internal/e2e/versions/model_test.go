//go:build unix

package versions

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var (
	firstModelSeed = flag.Uint64("first-seed", 0, "the first seed of TestRandomChangesApplyOnceAndCanAllBeUndone")
	modelSeedCount = flag.Uint64("seed-count", 2, "the number of seeds of TestRandomChangesApplyOnceAndCanAllBeUndone")
)

// modelRequest sends one attempt of a change with an idempotency key, and returns its HTTP status.
type modelRequest struct {
	description, idempotencyKey string
	send                        func(gatewayIndex int, idempotencyKey string) (status int, err error)
}

// bucketState has the SHA-256 of each key at a time.
type bucketState struct {
	time   time.Time
	hashes map[string]string
}

// changeModel changes one bucket through a credential that may not purge.
type changeModel struct {
	testCluster
	random        *rand.Rand
	bucket, token string
	// otherBucket is the bucket to and from which objects are also moved.
	otherBucket string
	s3Access    localcluster.S3Access
	states      []bucketState
	versionIDs  map[string][]string
}

// sendUntilFinal repeats the request after 503, which leaves its outcome unknown.
func (r modelRequest) sendUntilFinal(gatewayIndex int) (isSuccess bool, err error) {
	err = clustertest.Poll(clustertest.WaitTimeout, func() error {
		status, err := r.send(gatewayIndex, r.idempotencyKey)
		if isSuccess = status < http.StatusMultipleChoices; err == nil && status >= http.StatusInternalServerError {
			err = fmt.Errorf("%s has status %d", r.description, status)
		}
		return err
	})
	return isSuccess, err
}

// repeatRequest fails unless another attempt of a request that has succeeded does so too.
func (r modelRequest) repeatRequest(gatewayIndex int) error {
	isSuccess, err := r.sendUntilFinal(gatewayIndex)
	if err == nil && !isSuccess {
		err = fmt.Errorf("the repetition of %s was refused; expected the first attempt's success", r.description)
	}
	return err
}

// runConcurrentChanges returns the requests that have succeeded. The response of every second one counts as lost, and
// one is repeated while its first attempt still runs.
func (m *changeModel) runConcurrentChanges(count int) (succeeded []modelRequest) {
	var writers errgroup.Group
	requests, outcomes := make([]modelRequest, count), make([]bool, count)
	for index := range count {
		requests[index] = m.chooseRequest()
		var delay time.Duration
		if index == 1 {
			delay = time.Duration(m.random.Int64N(int64(20 * time.Millisecond)))
			writers.Go(func() error {
				_, err := requests[index].sendUntilFinal(0)
				return err
			})
		}
		writers.Go(func() (err error) {
			time.Sleep(delay)
			if outcomes[index], err = requests[index].sendUntilFinal(index % 2); err == nil && outcomes[index] && index%2 == 0 {
				err = requests[index].repeatRequest(1)
			}
			return err
		})
	}
	m.Require(writers.Wait())
	for index, request := range requests {
		if outcomes[index] {
			succeeded = append(succeeded, request)
		}
	}
	return succeeded
}

func (m *changeModel) readState() bucketState {
	state := bucketState{hashes: map[string]string{}}
	for object, err := range m.API.ListObjects(m.T.Context(), client.Name{Bucket: m.bucket}) {
		m.Require(err)
		state.hashes[object.Key], m.versionIDs[object.Key] = object.SHA256, append(m.versionIDs[object.Key], object.VersionID)
	}
	state.time, _ = time.Parse(time.RFC3339Nano, markTime()) // markTime has that format.
	return state
}

// describeRecords returns the bucket's objects, versions and usage.
func (m *changeModel) describeRecords() (records string) {
	for _, path := range []string{"", "/versions", "/deleted", "/usage"} {
		records += string(m.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/"+m.bucket+path, nil).Body)
	}
	return records
}

// listFeedStates returns the state at the time of each change, which includes those between concurrent changes.
func (m *changeModel) listFeedStates() (states []bucketState) {
	var changes []client.Change
	for page := (client.ChangePage{HasMore: true}); page.HasMore; {
		var err error
		page, err = m.API.ListChanges(m.T.Context(), client.Name{Bucket: m.bucket}, page.Cursor)
		m.Require(err)
		changes = append(changes, slices.DeleteFunc(page.Changes, func(change client.Change) bool { return change.Kind == client.ChangeUpdated })...)
	}
	slices.SortStableFunc(changes, func(first, second client.Change) int { return first.Time.Compare(second.Time) })
	hashes := map[string]string{}
	for index, change := range changes {
		if delete(hashes, change.Key); change.New != nil {
			hashes[change.Key] = change.New.SHA256
		}
		if index == len(changes)-1 || changes[index+1].Time.After(change.Time) {
			states = append(states, bucketState{change.Time, maps.Clone(hashes)})
		}
	}
	return states
}

// requireRestore expects the keys of a state with their contents, and the other keys unchanged.
func (m *changeModel) requireRestore(state bucketState) {
	expected := m.readState().hashes
	maps.Copy(expected, state.hashes)
	m.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", state.time.Format(time.RFC3339Nano), "--token", m.token, m.bucket)
	if actual := m.readState().hashes; !maps.Equal(actual, expected) {
		m.T.Fatalf("after undelete --as-of %v, bucket %s has %v; expected %v", state.time, m.bucket, actual, expected)
	}
}

func TestRandomChangesApplyOnceAndCanAllBeUndone(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	var credential struct {
		Token string `json:"token"`
		localcluster.S3Access
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "writer")
	credential.Endpoints = c.Manifest().S3.Endpoints
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		m := &changeModel{
			testCluster: c, random: rand.New(rand.NewPCG(seed, 47)), bucket: fmt.Sprint("seed-", seed), otherBucket: "family",
			token: credential.Token, s3Access: credential.S3Access, versionIDs: map[string][]string{},
		}
		m.checkChanges(seed%2 == 1)
	}
}

// checkChanges takes an absent bucket. With hasQuota, its undeletes consume their versions, and it is full when its states are restored.
func (m *changeModel) checkChanges(hasQuota bool) {
	const roundCount, writerCount, restoreCount = 30, 4, 10
	m.Require(m.API.CreateBucket(m.T.Context(), m.bucket))
	if hasQuota {
		m.setQuota(m.bucket, 1e9)
		m.otherBucket = m.bucket // An object that has left the bucket would need space.
	}
	var succeeded []modelRequest
	for range roundCount {
		m.states = append(m.states, m.readState())
		succeeded = append(succeeded, m.runConcurrentChanges(writerCount)...)
		m.Require(m.API.CreateBucket(m.T.Context(), m.bucket))
	}
	records := m.describeRecords()
	for index, request := range succeeded {
		if m.Require(request.repeatRequest(index % 2)); m.describeRecords() != records {
			m.T.Fatalf("the late repetition of %s has changed bucket %s from %s to %s", request.description, m.bucket, records, m.describeRecords())
		}
	}
	usage, err := m.API.GetUsage(m.T.Context(), m.bucket)
	if m.Require(err); hasQuota {
		m.setQuota(m.bucket, int(usage.TotalBytes))
	}
	feedStates := m.listFeedStates()
	for _, state := range append(feedStates, m.states...) {
		for key, hash := range state.hashes {
			selected, err := m.API.Undelete(m.T.Context(), client.Name{Bucket: m.bucket, Key: key}, client.UndeleteOptions{AsOf: state.time, Overwrite: true, IsDryRun: true})
			if err != nil || selected.SHA256 != hash {
				m.T.Fatalf("as_of=%v selects %q for %s/%s, with error %v; expected %s", state.time, selected.SHA256, m.bucket, key, err, hash)
			}
		}
	}
	for range restoreCount {
		m.requireRestore(feedStates[m.random.IntN(len(feedStates))])
	}
	if hasQuota {
		m.requireUsage(m.bucket, usage.TotalBytes)
	}
}
