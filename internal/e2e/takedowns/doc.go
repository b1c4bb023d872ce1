// Package takedowns tests takedowns on clusters of real processes.
package takedowns
