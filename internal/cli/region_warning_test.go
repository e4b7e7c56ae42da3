package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/testcluster"
)

func TestCommandsWarnWithoutSecondRegion(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{ControllerCount: 1})
	c.StartControllers()
	runCommand := func(arguments ...string) string {
		var output bytes.Buffer
		Run(append(arguments, "--identity", c.Files.AdminIdentity), strings.NewReader("kind: Service\nname: wms\n"), &output, &output)
		return output.String()
	}
	add := []string{"cluster", "add", "--member", "added,east,127.0.0.1:1", "--root-key", c.Files.RootKeyFile, "--out", t.TempDir()}
	// The second addition finds the first one committed.
	for _, arguments := range [][]string{{"apply", "-f", "-", "--request-id", "first"}, {"resolve", "first"}, add, add} {
		c.WaitUntil(strings.Join(arguments, " ")+" warns", func() bool { return strings.Contains(runCommand(arguments...), regionWarning) })
	}
	c.WaitUntil("cluster remove warns", func() bool {
		// A removal with an unknown outcome may have applied.
		runCommand(add...)
		return strings.Contains(runCommand("cluster", "remove", "added"), regionWarning)
	})
}
