// Package docs checks that the links between the Markdown files of the repository resolve.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // A target with a colon is an external URL.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readProse returns the Markdown file at name without its fenced code blocks.
func readProse(files fs.FS, name string) (string, error) {
	content, err := fs.ReadFile(files, name)
	return codeBlockPattern.ReplaceAllString(string(content), ""), err
}

// listAnchors returns the anchors that GitHub derives from the headings of prose.
func listAnchors(prose string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		heading := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(heading, " ", "-"))
	}
	return anchors
}

// checkLink returns an error unless link, relative to the file source, names an existing file and anchor.
func checkLink(files fs.FS, source, link string) error {
	relativePath, anchor, hasAnchor := strings.Cut(link, "#")
	target := source
	if relativePath != "" {
		target = path.Join(path.Dir(source), relativePath)
	}
	if !hasAnchor {
		_, err := fs.Stat(files, target)
		return err
	}
	prose, err := readProse(files, target)
	if err == nil && !slices.Contains(listAnchors(prose), anchor) {
		return fmt.Errorf("%s has no heading with anchor=%q", target, anchor)
	}
	return err
}

func TestCheckLink(t *testing.T) {
	files := fstest.MapFS{
		"README.md":     {Data: []byte("# Title\n")},
		"docs/guide.md": {Data: []byte("## 1. Run `tunnel`, then stop\n```sh\n# comment\n```\n")},
	}
	for link, isValid := range map[string]bool{
		"../README.md":            true,
		"../README.md#title":      true,
		"#1-run-tunnel-then-stop": true,
		"README.md":               false,
		"../README.md#absent":     false,
		"absent.md#title":         false,
		"#comment":                false,
	} {
		if err := checkLink(files, "docs/guide.md", link); (err == nil) != isValid {
			t.Errorf("checkLink(%q) = %v, expected isValid=%t", link, err, isValid)
		}
	}
}

func TestLinksResolve(t *testing.T) {
	files := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md"} {
		sources, err := fs.Glob(files, pattern)
		if err != nil || len(sources) == 0 {
			t.Fatalf("pattern=%q matches no file: error=%v", pattern, err)
		}
		for _, source := range sources {
			prose, err := readProse(files, source)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
				if err := checkLink(files, source, match[1]); err != nil {
					t.Errorf("%s has the broken link %q: %v", source, match[1], err)
				}
			}
		}
	}
}
