// Package siteloss measures a cluster under load while each of its three sites fails in turn.
//
// Each site is a network namespace behind an emulated link, and each server has an address of its own. The peers and the
// clients are outside, half of the round trip from each site. It needs Linux, and root for power losses.
package siteloss

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
)

const (
	siteCount = 3
	// excusedTime follows the start of each fault, and is reported separately.
	excusedTime = 10 * time.Second
	// calmTime precedes the first fault, and follows the last repair.
	calmTime      = 15 * time.Second
	repairTimeout = 3 * time.Minute
	// One peer in departureDivisor leaves during the run, as at the evening's peak.
	departureDivisor = 5
)

// Options describes a run.
type Options struct {
	Directory, Executable string
	// Faults are keys of faultsByName. Each is applied to every site before the next.
	Faults []string
	// Outage is how long each fault lasts.
	Outage, RoundTrip time.Duration
	// ServerCount is the number of coordinators in each site, and of gateways.
	ServerCount, ShardCount, ReplicaCount, PeerCount int
	// OmitsSites starts the servers without --site, for comparison.
	OmitsSites bool
	Load       load.Options
	Logger     *slog.Logger
}

// NewDefaultOptions returns the defaults of the sites command.
func NewDefaultOptions() Options {
	options := Options{
		Faults: []string{faultCutOff, faultPartition, faultPowerLoss, faultEmptyDisks}, Outage: 30 * time.Second, RoundTrip: 30 * time.Millisecond,
		ServerCount: 2, ShardCount: 16, ReplicaCount: 3, PeerCount: 60, Load: load.NewDefaultOptions(),
	}
	options.Load.FileCount, options.Load.MeanFileSize, options.Load.NameShare = 5000, 8<<10, 0.5
	options.Load.HealthInterval, options.Load.MaxInFlight, options.Load.BulkConcurrency = time.Second, 1<<14, 256
	return options
}

// Validate returns an error that names the first option that is out of range.
func (o *Options) Validate() error {
	for _, name := range o.Faults {
		if _, isKnown := faultsByName[name]; !isKnown {
			return fmt.Errorf("faults has %q; expected some of %v", name, NewDefaultOptions().Faults)
		}
	}
	switch {
	case len(o.Faults) == 0:
		return errors.New("faults is empty")
	case o.ServerCount < 1 || o.ServerCount > maxServerCount:
		return fmt.Errorf("servers is %d; expected 1 to %d", o.ServerCount, maxServerCount)
	case o.Outage <= excusedTime:
		return fmt.Errorf("outage is %v; expected more than %v", o.Outage, excusedTime)
	}
	return o.Load.Validate()
}

// Run needs an earlier call of homelink.Isolate.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	cluster, err := startCluster(ctx, options)
	defer func() { err = errors.Join(err, cluster.stop()) }()
	if err != nil {
		return nil, err
	}
	// The generator's hours are then seconds.
	options.Load.TimeScale, options.Load.Duration = time.Hour.Seconds(), 2*time.Hour
	options.Load.Gateways, options.Load.Token, options.Load.Logger = cluster.gatewayURLs, cluster.token, options.Logger
	reads := &readLog{}
	options.Load.OnRead = reads.recordRead
	generator, err := load.NewGenerator(options.Load)
	if err != nil {
		return nil, err
	}
	if _, err := generator.Preload(ctx); err != nil {
		return nil, err
	}
	report = &Report{}
	group, groupContext := errgroup.WithContext(ctx)
	runContext, endRun := context.WithCancel(groupContext)
	group.Go(func() (err error) {
		report.Load, err = generator.Run(runContext)
		return err
	})
	group.Go(func() error { return cluster.stopPeersGradually(runContext) })
	group.Go(func() (err error) {
		defer endRun()
		report.Faults, err = cluster.runFaults(runContext, reads)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if report.Audit, err = generator.Audit(ctx); err != nil {
		return nil, err
	}
	report.Load.Violations = generator.GetViolations()
	report.countRequests(reads)
	return report, nil
}

func (c *cluster) runFaults(ctx context.Context, reads *readLog) (reports []FaultReport, err error) {
	syncutil.Sleep(ctx, calmTime)
	startTime := reads.getStartTime()
	for _, name := range c.options.Faults {
		for _, site := range c.sites {
			// A fault begins shortly before a second ends, so that this second has the requests that were under way.
			syncutil.Sleep(ctx, time.Second-(time.Since(startTime)+100*time.Millisecond)%time.Second)
			report, fault := FaultReport{Fault: name, Site: site.name, StartSeconds: time.Since(startTime).Seconds()}, faultsByName[name]
			c.options.Logger.Info("fault begins", "fault", name, "site", site.name, "second", int(report.StartSeconds))
			if err := fault.begin(c, site); err != nil {
				return nil, err
			}
			syncutil.Sleep(ctx, c.options.Outage)
			if err := fault.end(c, site); err != nil {
				return nil, err
			}
			returnTime := time.Now()
			c.options.Logger.Info("site returns", "site", site.name, "second", int(time.Since(startTime).Seconds()))
			if err := c.waitUntil(ctx, c.checkRepaired); err != nil {
				return nil, err
			}
			report.RepairSeconds = time.Since(returnTime).Seconds()
			reports = append(reports, report)
		}
	}
	syncutil.Sleep(ctx, calmTime)
	return reports, ctx.Err()
}

// stopPeersGradually spreads the departures over the faults. Every second one is silent.
func (c *cluster) stopPeersGradually(ctx context.Context) error {
	leaving := slices.Clone(c.peers[:len(c.peers)/departureDivisor])
	interval := time.Duration(siteCount*len(c.options.Faults)) * c.options.Outage / time.Duration(len(leaving)+1)
	for index, peer := range leaving {
		if !syncutil.Sleep(ctx, interval) {
			break
		}
		stop := peer.Kill
		if index%2 == 1 {
			stop = peer.Pause
		}
		if err := stop(); err != nil {
			return err
		}
	}
	return nil
}
