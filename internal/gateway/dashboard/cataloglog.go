package dashboard

import (
	"context"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstatus"
)

// catalogLogPath belongs to the HTTP API. It is served here to share the page's cache.
const catalogLogPath = "/v1/catalog-log"

func (d *Dashboard) loadCatalogLog(ctx context.Context, _ client.CatalogLog) (client.CatalogLog, error) {
	directory := d.config.Cluster.GetDirectory()
	if directory == nil {
		return client.CatalogLog{}, errNoDirectory
	}
	return logstatus.CollectViews(ctx, d.config.GetCoordinator, directory.CoordinatorAddresses).SummarizeWithTolerance(), nil
}

func (d *Dashboard) getCatalogLog(request *http.Request) (any, error) {
	return d.catalogLog.getValue(request.Context())
}
