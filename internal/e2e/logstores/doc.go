// Package logstores tests, on real processes, the faults, choice and removal of log stores.
package logstores
