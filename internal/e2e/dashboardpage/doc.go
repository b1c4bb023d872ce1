// Package dashboardpage tests, in a real browser, what the dashboard shows during faults and after a sign-out.
package dashboardpage
