// Package versions tests retained versions, undelete and purge on clusters of real processes.
package versions
