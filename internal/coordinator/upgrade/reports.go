package upgrade

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// ReportTable keeps the positions in the requests of gateways of catalog version 3, which have no method that returns them.
// So those gateways keep serving reads while the version rises. The zero value is ready, and is safe for concurrent use.
type ReportTable struct {
	// reports maps a reportKey to its latest receivedReport.
	reports sync.Map
}

type reportKey struct {
	shard          uint32
	gatewayAddress string
}

type receivedReport struct {
	report      *wire.PositionReport
	receiveTime time.Time
}

// RecordRequest keeps the report of a refused request, if it has one.
func (t *ReportTable) RecordRequest(request link.Request) {
	fields := &wire.PositionReportFields{}
	if request.Method == wire.OutdatedLeaseMethodID && proto.Unmarshal(request.Header, fields) == nil && fields.Report != nil {
		t.reports.Store(reportKey{fields.Report.Shard, fields.Report.GatewayAddress}, receivedReport{fields.Report, time.Now()})
	}
}

// ListReports implements wire.ListReportedPositions.
func (t *ReportTable) ListReports(_ context.Context, request *wire.ReportedPositionsRequest) (*wire.ReportedPositions, error) {
	response := &wire.ReportedPositions{}
	for _, value := range t.reports.Range {
		if received := value.(receivedReport); received.report.Shard == request.Shard && time.Since(received.receiveTime).Milliseconds() <= request.MaxAgeMs {
			response.Reports = append(response.Reports, received.report)
		}
	}
	return response, nil
}
