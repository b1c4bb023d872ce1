// Package revocations tests, on real processes, that revocations reach every gateway and every unfinished change.
package revocations
