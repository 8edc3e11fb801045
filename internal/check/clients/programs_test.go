package clients

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

const root = "../../.."

const notForAgents = `printout restoreEdit restoreVersion setRetention revoke liftWall raiseWall erase setBudget reopenComment settle importWord liftLegalHold
	placeLegalHold passages restoreEarlier revert unshare share readSlice readStructure editStructure styles counter setTitle listTurns sendTurn
	receiveReply deleteVersion nameVersion setLimit `

// program has the scene in its environment.
func (s *scene) program(path string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	s.Cleanup(cancel)
	encoded, err := json.Marshal(s.facts)
	s.must(err)
	program := exec.CommandContext(ctx, path, arguments...)
	program.Env = append(os.Environ(), "QUILLMESH_URL="+strings.Join(s.facts.URLs, ","), "QUILLMESH_CREDENTIAL="+s.Token, "SCENE="+string(encoded))
	return program
}

func outcomeOf(program *exec.Cmd) error {
	if said, err := program.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, said)
	}
	return nil
}

// script drives a program that lists its operations if it is given none.
func script(t *testing.T, lacks, interpreter, file string) driver {
	listed, err := exec.Command(interpreter, file).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, listed)
	}
	return driver{has: strings.Fields(string(listed)), lacks: lacks, run: func(s *scene, operations ...string) error {
		return outcomeOf(s.program(interpreter, append([]string{file}, operations...)...))
	}}
}

func typeScript(t *testing.T) driver {
	const lacks = `restoreEdit restoreVersion readClause outline passages reserve release search readStructure styles printout deleteVersion nameVersion`
	return typeScriptFile(t, lacks, "operations.ts")
}

func typeScriptFile(t *testing.T, lacks, file string) driver {
	return script(t, lacks, "node", bundleOf(t, file))
}

func bundleOf(t testing.TB, file string) string {
	bundler, bundle := root+"/web/node_modules/.bin/esbuild", filepath.Join(t.TempDir(), "operations.mjs")
	if _, err := os.Stat(bundler); err != nil {
		t.Skip(`the page's tools are not installed: "make test" installs them`)
	}
	if err := outcomeOf(exec.Command(bundler, root+"/web/test/"+file, "--bundle", "--platform=node", "--format=esm", "--outfile="+bundle)); err != nil {
		t.Fatal(err)
	}
	return bundle
}

func python(t *testing.T) driver {
	return pythonFile(t, notForAgents+"amendComment deleteComment", "operations.py")
}

func pythonFile(t *testing.T, lacks, file string) driver {
	return script(t, lacks, pythonFor(t), root+"/clients/python/tests/"+file)
}

// pythonFor gives an interpreter that finds the client.
func pythonFor(t testing.TB) string {
	if _, err := os.Stat(root + "/.bin/python/installed"); err != nil {
		t.Skip(`Python's tools are not installed: "make test" installs them`)
	}
	t.Setenv("PYTHONPATH", root+"/clients/python/src")
	t.Setenv("PYTHONDONTWRITEBYTECODE", "1")
	return root + "/.bin/python/bin/python"
}

var commands = map[string]string{
	"importWord":     "import $name-new $file",
	"erase":          "erase $name --yes",
	"edit":           "edit $name --base $base --at 4 --new now_",
	"replace":        "edit $name --old 30 --new 60",
	"accept":         "accept $name $listed",
	"reject":         "reject $name $listed",
	"settle":         "settle $name $listed 60 --base $base",
	"restoreEarlier": "earlier $name --restore --base $base -- $first",
	"revert":         "revert $name ann --since 2001-09-09T00:00:00Z",
	"sendTurn":       "send $name $file --as Us --against none",
	"receiveReply":   "receive $name $file",
	"comment":        "comment $name Why? --on Pay",
	"amendComment":   "amend-comment $name root:1 --text How?",
	"deleteComment":  "delete-comment $name root:1",
	"resolve":        "resolve $name root:1",
	"release":        "release $name $reservation",
	"deleteVersion":  "erase $name --named signed --yes",
	"setTitle":       "title $name Lease",
	"setBudget":      "budget $name --limit 500",
	"placeLegalHold": "legal-hold $name --place",
	"liftLegalHold":  "legal-hold $name --lift",
	"setLimit":       "limit 16000000",
	"setRetention":   "retention 1000d",
	"setCap":         "cap matter:$name 500",
	"setPrices":      "price $name --input 3 --output 15",
	"setMatter":      "matter $name --title Lease",
	"refile":         "refile $name $name",
	"share":          "share $name --name ann",
	"unshare":        "share $name --end s",
	"raiseWall":      "wall $name --docs $name --name ann",
	"liftWall":       "wall $name --lift",
	"revoke":         "revoke --name $name",
}

func command(t *testing.T) driver {
	binary := labtest.Binary(t)
	const lacks = "restoreEdit restoreVersion createDocument reopenComment reserve editStructure counter nameVersion setSeen"
	return driver{has: slices.Collect(maps.Keys(commands)), lacks: lacks, forgets: true, run: func(s *scene, operations ...string) error {
		var arguments []string
		for _, word := range strings.Fields(commands[operations[0]]) {
			arguments = append(arguments, s.fill(strings.ReplaceAll(word, "_", " ")))
		}
		return outcomeOf(s.program(binary, slices.Insert(arguments, 1, "--timeout", patience.String())...))
	}}
}

var tools = map[string]string{
	"replace":         `replace "base":"$base","old":"30","new":"60","tokens":7`,
	"comment":         `comment "base":"$base","from":0,"to":3,"text":"Why?"`,
	"amendComment":    `amend_comment "id":"root:1","text":"How?"`,
	"deleteComment":   `amend_comment "id":"root:1","delete":true`,
	"reserve":         `reserve "tokens":7,"ttl_ms":600000`,
	"release":         `release "reservation":"$reservation"`,
	"read":            `read "from":0,"to":9`,
	"outline":         `outline "depth":1`,
	"search":          `search "q":"Pay"`,
	"readClause":      `clause "from":0,"to":3`,
	"listSuggestions": `review "from":0`,
	"listConflicts":   `review "from":0`,
	"listComments":    `review "from":0`,
	"listToCheck":     `to_check "from":0`,
	"listHistory":     `history "from":0,"to":9`,
}

func agentsTools(t *testing.T) driver {
	binary := labtest.Binary(t)
	return driver{has: slices.Collect(maps.Keys(tools)), lacks: notForAgents + "createDocument resolve edit accept reject setMatter refile setSeen setCap setPrices", run: func(s *scene, operations ...string) error {
		session, err := sdk.NewClient(&sdk.Implementation{Name: "agent"}, nil).Connect(s.Context(), &sdk.CommandTransport{Command: s.program(binary, "mcp")}, nil)
		s.must(err)
		defer session.Close()
		for _, operation := range operations {
			name, arguments, _ := strings.Cut(tools[operation], " ")
			result, err := session.CallTool(s.Context(), &sdk.CallToolParams{Name: name, Arguments: json.RawMessage(s.fill(`{"doc":"$name",` + arguments + "}"))})
			if s.must(err); result.IsError {
				return fmt.Errorf("%s: %v", name, result.Content[0])
			}
		}
		return nil
	}}
}
