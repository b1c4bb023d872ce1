package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ForwardToLeader is served by a group's followers.
var ForwardToLeader = link.Method[ForwardToLeaderRequest, ForwardToLeaderResponse]{ID: 73, Name: "ForwardToLeader"}
