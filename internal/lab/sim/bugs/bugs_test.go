package bugs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const root = "../../../.."

type bug struct {
	name      string
	edits     []edit
	pkg, test string
	simFlags  []string
}

type edit struct{ file, old, new string }

// read returns the bugs of every file.
func read(t *testing.T) []*bug {
	lists, err := filepath.Glob("*.txt")
	if err != nil || len(lists) == 0 {
		t.Fatalf("no lists of bugs: %v", err)
	}
	var bugs []*bug
	for _, list := range lists {
		text, err := os.ReadFile(list)
		if err != nil {
			t.Fatal(err)
		}
		var b *bug
		var next edit
		for line := range strings.Lines(string(text)) {
			key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			switch value = strings.TrimSpace(value); {
			case key == "" || key == "#":
			case key == "bug":
				b, next = &bug{name: value}, edit{}
				bugs = append(bugs, b)
			case b != nil && key == "in":
				next = edit{file: value}
			case next.file != "" && key == "-":
				next.old = value
			case next.old != "" && key == "+":
				b.edits = append(b.edits, edit{next.file, next.old, value})
				next.old = ""
			case b != nil && key == "test":
				b.pkg, b.test, _ = strings.Cut(value, " ")
			case b != nil && key == "sim":
				b.simFlags = strings.Fields(value)
			default:
				t.Fatalf("%s: doc.go's format has no place for: %s", list, line)
			}
		}
	}
	return bugs
}

// apply returns the text of each file that the bug changes.
func (b *bug) apply() (map[string]string, error) {
	if len(b.edits) == 0 {
		return nil, errors.New("it changes nothing")
	}
	files := map[string]string{}
	for _, e := range b.edits {
		if _, ok := files[e.file]; !ok {
			text, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			files[e.file] = string(text)
		}
		if !strings.Contains(files[e.file], e.old) {
			return nil, fmt.Errorf("%s no longer has: %s", e.file, e.old)
		}
		files[e.file] = strings.Replace(files[e.file], e.old, e.new, 1)
	}
	return files, nil
}

// findTest fails unless the package has the test that is to catch the bug.
func (b *bug) findTest() error {
	files, err := filepath.Glob(filepath.Join(root, b.pkg, "*_test.go"))
	if err != nil {
		return err
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil || strings.Contains(string(text), "func "+b.test+"(") {
			return err
		}
	}
	return fmt.Errorf("%s no longer has %s", b.pkg, b.test)
}

func TestEveryBugApplies(t *testing.T) {
	seen := map[string]bool{}
	for _, b := range read(t) {
		if seen[b.name] {
			t.Errorf("two bugs are called %s", b.name)
		}
		seen[b.name] = true
		_, err := b.apply()
		if err == nil && b.test != "" {
			err = b.findTest()
		}
		if err != nil {
			t.Errorf("update the bug %s: %v", b.name, err)
		}
	}
}
