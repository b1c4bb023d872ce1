package wire

// The problems that CheckShard reports. A file has at most one of the first three.
const (
	// ProblemLost means that every holder on record has expired.
	ProblemLost = "lost"
	// ProblemUnreachable means that no holder is online, and one has not expired.
	ProblemUnreachable = "unreachable"
	// ProblemBelowFloor means that fewer copies than the urgent floor are reachable, and routine absences do not explain it.
	ProblemBelowFloor = "below_floor"
	// ProblemFewGroups means that the unexpired holders span fewer than AcknowledgementGroups churn groups.
	ProblemFewGroups = "few_groups"
	// ProblemOverLimit means that the counted copies exceed the copy limit.
	ProblemOverLimit = "over_limit"
	// ProblemBadCopy means that a copy on an online peer is damaged or missing.
	ProblemBadCopy = "bad_copy"
	// ProblemUnreadCopy means that the read of a copy on an online peer did not finish, so nothing is known of that copy.
	ProblemUnreadCopy = "unread_copy"
	// ProblemUnverified means that a file has such a copy, and no verified one.
	ProblemUnverified = "unverified"
)
