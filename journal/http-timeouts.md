# Timeouts in the HTTP API and its client

## Problem

One endpoint carries 2 KB thumbnails and 5 GB videos. A stalled client holds a buffer or a spool file, and a paused gateway holds
its client. A gateway also sends no header until the whole response is verified, so a long silence can be legitimate.

## Options

These were compared by reasoning and by the tests in `internal/httpapi/deadlines_test.go` and `client/client_test.go`, not by load tests.

| Side | Option | Outcome |
| --- | --- | --- |
| Server | `ReadTimeout` and `WriteTimeout` for the whole request | Rejected: 5 GB at 20 Mbit/s takes 33 minutes, and a timeout that long protects nothing. |
| Server | A deadline renewed by every read or write | Rejected: one byte per interval holds the resources forever. |
| Server | A minimum rate, 256 KiB per 30 s, counting only time spent waiting for the client | Chosen. A slow disk or slow peers never count against the client. |
| Client | A response header timeout | Rejected: no value fits both a cached thumbnail and an uncached video. |
| Client | Probe `/healthz` after 3 s without progress, and move on if nothing answers | Chosen. A paused gateway costs about 6 to 9 s, and a busy one is awaited. |

A rejected upload sets `Connection: close`, because `net/http` otherwise waits for a small unread body before it sends the rejection.

## Remaining gap

The probe detects a dead gateway, not one stuck request on a live gateway. That case relies on the gateway's own timeouts or the caller's context.
