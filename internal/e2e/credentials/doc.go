// Package credentials tests limited credentials, quotas and the operator's jobs by token, on clusters of real processes.
package credentials
