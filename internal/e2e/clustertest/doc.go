// Package clustertest starts clusters of real processes for the test packages under internal/e2e, and drives them
// through the interfaces of users and operators. A package's TestMain must call Main. It needs Unix signals.
package clustertest
