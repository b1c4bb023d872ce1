package archiverun

import (
	"context"
	"fmt"
	"path"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	activityScrape    = "scrape"
	activityDashboard = "dashboard"
	activitySearch    = "search"
	activityBackup    = "backup"

	scrapeInterval = 10 * time.Second
	// The dashboard's page polls at these intervals.
	dashboardInterval, dashboardReadsInterval = 5 * time.Second, 2500 * time.Millisecond
	// A search or a backup starts again when it ends, but not sooner than this after its last start.
	repeatInterval = time.Second

	violationWrongSearch = "wrong_search_result"
)

// ActivityResult describes the operations of one activity in one phase.
type ActivityResult struct {
	Name string `json:"activity"`
	// UnfinishedCount counts those that the phase's end has cancelled.
	FinishedCount   int           `json:"finished"`
	FailedCount     int           `json:"failed"`
	UnfinishedCount int           `json:"unfinished"`
	LongestDuration time.Duration `json:"longest_ns"`
	ReceivedBytes   int64         `json:"received_bytes"`
	FirstError      string        `json:"first_error,omitempty"`
}

// operation is repeated during its activity's phases.
type operation struct {
	interval time.Duration
	run      func(context.Context) (receivedBytes int64, err error)
}

// background does an operator's work beside the load.
type background struct {
	plan            *Plan
	gateways        *client.Client
	recordViolation func(kind, detail string)
}

func (b *background) listOperations(activity string) (operations []operation) {
	token := b.plan.GetToken()
	addFetch := func(interval time.Duration, url string) {
		operations = append(operations, operation{interval, func(ctx context.Context) (int64, error) {
			body, err := httpfetch.FetchBodyWithToken(ctx, url, token)
			return int64(len(body)), err
		}})
	}
	switch activity {
	case activityScrape:
		for _, node := range b.plan.listNodes(RoleCoordinator, RoleLogStore, RoleGateway) {
			addFetch(scrapeInterval, node.getURL()+"/metrics")
		}
	case activityDashboard:
		prefix := b.plan.ListGatewayURLs()[0] + "/dashboard/api/"
		addFetch(dashboardReadsInterval, prefix+"reads")
		for _, resource := range []string{"overview", "catalog", "risks", "online", "repair", "peers?limit=10"} {
			addFetch(dashboardInterval, prefix+resource)
		}
	case activitySearch:
		operations = append(operations, operation{repeatInterval, b.searchNames})
	case activityBackup:
		operations = append(operations, operation{repeatInterval, b.readBackup})
	}
	return operations
}

// searchNames scans all names for one that exists.
func (b *background) searchNames(ctx context.Context) (int64, error) {
	expectedKey := numbered.FormatKey(load.KeptNumber)
	var keys []string
	for object, err := range b.gateways.SearchObjects(ctx, client.Name{Bucket: numbered.Bucket}, client.SearchOptions{Pattern: "*" + path.Base(expectedKey)}) {
		if err != nil {
			return 0, err
		}
		keys = append(keys, object.Key)
	}
	if len(keys) != 1 || keys[0] != expectedKey {
		b.recordViolation(violationWrongSearch, fmt.Sprintf("keys are %.300q; expected only %q", fmt.Sprint(keys), expectedKey))
	}
	return 0, nil
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func newBackupCredential() *wire.Credential {
	limits := &wire.CredentialLimits{Access: wire.CredentialLimits_ACCESS_BACKUP}
	return &wire.Credential{AccessKey: "GENERATEDBACKUP00000", Name: "backup", ReadOnly: true, Limits: limits}
}

// readBackup discards the backup, which for the whole archive would not fit on a test machine.
func (b *background) readBackup(ctx context.Context) (int64, error) {
	credential := auth.DeriveCredential(identity.NewAuthority(b.plan.clusterFile.Key), newBackupCredential())
	gateways, err := b.plan.newClient(credential.GetToken())
	if err != nil {
		return 0, err
	}
	defer gateways.Close()
	var receivedBytes byteCounter
	_, err = gateways.WriteBackup(ctx, &receivedBytes)
	return int64(receivedBytes), err
}

// runPhase repeats the operations of the phase's activities until ctx ends.
func (b *background) runPhase(ctx context.Context, phase Phase) (results []*ActivityResult) {
	var (
		workers sync.WaitGroup
		mutex   sync.Mutex
	)
	for _, activity := range activityNames {
		operations := b.listOperations(activity)
		if len(operations) == 0 || !phase.hasActivity(activity) {
			continue
		}
		result := &ActivityResult{Name: activity}
		results = append(results, result)
		for _, repeated := range operations {
			workers.Go(func() {
				end, _ := ctx.Deadline()
				for start := time.Now(); ; start = time.Now() {
					receivedBytes, err := repeated.run(ctx)
					mutex.Lock()
					result.record(time.Since(start), receivedBytes, err, ctx.Err() != nil)
					mutex.Unlock()
					// No operation starts just before the end, which would count it as unfinished.
					next := start.Add(repeated.interval)
					if end.Sub(next) < repeatInterval/2 || !syncutil.Sleep(ctx, time.Until(next)) || ctx.Err() != nil {
						return
					}
				}
			})
		}
	}
	workers.Wait()
	return results
}

func (r *ActivityResult) record(duration time.Duration, receivedBytes int64, err error, isCancelled bool) {
	r.LongestDuration, r.ReceivedBytes = max(r.LongestDuration, duration), r.ReceivedBytes+receivedBytes
	switch {
	case err == nil:
		r.FinishedCount++
	case isCancelled:
		r.UnfinishedCount++
	default:
		if r.FailedCount++; r.FirstError == "" {
			r.FirstError = err.Error()
		}
	}
}
