package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"testing"
)

// The checker has its own decoder, which must follow each change of the policy's format.
func TestDecodePolicyVerifiesTheFirstTaskVector(t *testing.T) {
	var vectors struct {
		AuthorityKey string `json:"authority_key"`
		Cases        []struct{ Task string }
	}
	data, err := os.ReadFile("../../../testdata/vectors/tasks.json")
	if err = errors.Join(err, json.Unmarshal(data, &vectors)); err != nil {
		t.Fatal(err)
	}
	task, taskErr := hex.DecodeString(vectors.Cases[0].Task)
	if authorityKey, err = hex.DecodeString(vectors.AuthorityKey); err != nil || taskErr != nil {
		t.Fatal(errors.Join(err, taskErr))
	}
	if decoded := decodePolicy(task); violationCounts["policy"] > 0 {
		t.Errorf("the signatures are invalid at the offsets of decodePolicy, which returns %+v", decoded)
	}
}
