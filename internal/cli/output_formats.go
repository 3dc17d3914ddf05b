package cli

import (
	"bytes"
	"errors"
	"io"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/platform/outputfile"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// The formats of the commands' output files. Only its owner may read a report, because it can describe single homes.
var (
	evaluationFormat = outputfile.Format{
		Name: "a JSON report of `evaluate`", Method: outputfile.WriteInPlace,
		Matches: outputfile.MatchPrefix(`^\{\s*"version":\s*\d+,\s*"dataset":`),
	}
	evaluationPageFormat = outputfile.Format{
		Name: "an HTML report of `evaluate`", Method: outputfile.WriteInPlace,
		Matches: outputfile.MatchPrefix(`(?s)^\s*<!doctype html>.*<title>Forecast evaluation: `),
	}
	simulationFormat = outputfile.Format{
		Name: "a report of `simulate`", Method: outputfile.WriteInPlace,
		Matches: outputfile.MatchPrefix(`^\{\s*"name":\s*".*",\s*"violations":`),
	}
	taskFormat = outputfile.Format{
		Name:    "a task file",
		Matches: outputfile.MatchDecodable(func(data []byte) error { return wire.Unmarshal(data, new(policy.Task)) }),
	}
	// pretrainedFormat replaces no backup of a cluster, whose version is never 0.
	pretrainedFormat = outputfile.Format{
		Name: "an output of `train`",
		Matches: outputfile.MatchDecodable(func(data []byte) error {
			var backup control.Backup
			if err := wire.Unmarshal(data, &backup); err != nil || backup.Version == 0 {
				return err
			}
			return errors.New("the file is a backup")
		}),
	}

	// newFileFormat replaces not even an earlier output, which may be the only copy of a key or of another batch.
	newFileFormat = outputfile.Format{}
	// policyFormat replaces no policy, because users edit those.
	policyFormat = outputfile.Format{IsPublic: true}
)

// writeReportFile writes what render produces. It leaves the file unchanged if render fails.
func writeReportFile(format outputfile.Format, path string, render func(io.Writer) error) error {
	var content bytes.Buffer
	if err := render(&content); err != nil {
		return err
	}
	return format.Write(path, content.Bytes())
}

func writeJSONReport(format outputfile.Format, path string, report any) error {
	return writeReportFile(format, path, func(output io.Writer) error { return program.PrintJSON(output, report) })
}
