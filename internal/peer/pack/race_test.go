//go:build race

package pack

import _ "github.com/selwyn-commons/holdfast/internal/base/testutil/singlethread"
