//go:build race

package dashboard

import _ "github.com/selwyn-commons/holdfast/internal/testutil/singlethread"
