package store

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func (s *Store) registerMethods(mux *link.Mux) {
	handleMethod(s, mux, logstore.FenceMethod, (*database).raiseBallot)
	handleMethod(s, mux, logstore.AppendMethod, (*database).appendEntries)
	handleMethod(s, mux, logstore.DeleteMethod, (*database).deleteLog)
	handleMethod(s, mux, logstore.ConfirmMethod, (*database).confirmBallots)
	handleMethod(s, mux, logstore.ReportMethod, (*database).reportStates)
	handleMethod(s, mux, logstore.ReadEntriesMethod, (*database).readEntries)
	handleMethodWithPayload(s, mux, logstore.InstallMethod, (*database).receiveChunk)
	handleMethodWithPayload(s, mux, logstore.ReadSnapshotMethod, (*database).readSnapshot)
}

func handleMethod[Request, Response any](
	s *Store, mux *link.Mux, method link.Method[Request, Response], handle func(*database, context.Context, *Request) (*Response, error),
) {
	handleMethodWithPayload(s, mux, method, func(d *database, ctx context.Context, request *Request, _ []byte) (*Response, []byte, error) {
		response, err := handle(d, ctx, request)
		return response, nil, err
	})
}

func handleMethodWithPayload[Request, Response any](
	s *Store, mux *link.Mux, method link.Method[Request, Response], handle func(*database, context.Context, *Request, []byte) (*Response, []byte, error),
) {
	method.HandleWithPayload(mux, func(ctx context.Context, request *Request, payload []byte) (response *Response, responsePayload []byte, err error) {
		err = s.useDatabase(func(d *database) (err error) {
			response, responsePayload, err = handle(d, ctx, request, payload)
			return err
		})
		return response, responsePayload, err
	})
}

func (d *database) raiseBallot(ctx context.Context, request *logstorepb.FenceRequest) (*logstorepb.Result, error) {
	return d.commitDecision(ctx, request.GroupId, func(log logstore.Log) (logstore.Decision, error) {
		return logstore.DecideFence(log.GetState(), request), nil
	})
}

func (d *database) appendEntries(ctx context.Context, request *logstorepb.AppendRequest) (*logstorepb.Result, error) {
	return d.commitDecision(ctx, request.GroupId, func(log logstore.Log) (logstore.Decision, error) {
		return logstore.DecideAppend(log, request)
	})
}

func (d *database) deleteLog(ctx context.Context, request *logstorepb.DeleteRequest) (*logstorepb.Result, error) {
	result, err := d.commitDecision(ctx, request.GroupId, func(log logstore.Log) (logstore.Decision, error) {
		return logstore.DecideDelete(log.GetState(), request)
	})
	if err == nil && result.Outcome == logstore.Accepted {
		d.removeQuarantinedSnapshots(request.GroupId)
	}
	return result, err
}

// confirmBallots waits for no sync: a fence that is being synced has not been answered.
func (d *database) confirmBallots(_ context.Context, batch *logstorepb.ConfirmBatchRequest) (*logstorepb.ConfirmBatchResponse, error) {
	states, response := d.getStates(), &logstorepb.ConfirmBatchResponse{}
	for _, request := range batch.Requests {
		response.Results = append(response.Results, logstore.DecideConfirm(states[request.GroupId], request).GetResult())
	}
	return response, nil
}

func (d *database) reportStates(_ context.Context, request *logstorepb.ReportRequest) (*logstorepb.ReportResponse, error) {
	states := d.getStates()
	if len(request.GroupIds) == 0 {
		return &logstorepb.ReportResponse{States: states}, nil
	}
	response := &logstorepb.ReportResponse{States: statesByGroup{}}
	for _, groupID := range request.GroupIds {
		if state := states[groupID]; state != nil {
			response.States[groupID] = state
		}
	}
	return response, nil
}
