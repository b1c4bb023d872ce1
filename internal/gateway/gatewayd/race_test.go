//go:build race

package gatewayd

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
