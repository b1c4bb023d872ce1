//go:build race

package roster

import _ "github.com/selwyn-commons/holdfast/internal/testutil/singlethread"
