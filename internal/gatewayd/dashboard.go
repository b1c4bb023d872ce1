package gatewayd

import (
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/dashboard"
	"github.com/selwyn-commons/holdfast/internal/link"
)

func (d *daemon) newDashboard(pool *link.Pool) *dashboard.Dashboard {
	return dashboard.New(dashboard.Config{
		Cluster: d.cluster, GetGateway: func(address string) link.Caller { return pool.Get(address) }, Keyring: d.keyring,
		SamplesPath: filepath.Join(d.config.DataDirectory, "samples.json"), Logger: d.config.Logger,
	})
}
